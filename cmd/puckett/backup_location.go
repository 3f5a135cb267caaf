package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/objectstore"
)

const keyFileFlagName, noEncryptionFlagName = "encryption-key-file", "no-encryption"

// locationFlags select the encryption of a backup.
type locationFlags struct {
	keyPath              string
	isEncryptionDeclined bool
}

func (f *locationFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.keyPath, keyFileFlagName, "", "the backup is encrypted with the key in this `FILE`, which has the output of 'openssl rand -hex 32'")
	command.Flags().BoolVar(&f.isEncryptionDeclined, noEncryptionFlagName, false, "the backup is not encrypted, although it is in object storage")
	command.MarkFlagsMutuallyExclusive(keyFileFlagName, noEncryptionFlagName)
}

// parseLocation reads the key. Only a command that writes to object storage has to choose an encryption.
func (f *locationFlags) parseLocation(command *cobra.Command, path string, isWritten bool) (location backup.Location, err error) {
	location.Path = path
	switch isRemote := objectstore.IsRemote(path); {
	case !isRemote && remotePathPattern.MatchString(path):
		return location, fmt.Errorf("LOCATION is %q, expected a local path or s3://BUCKET/PREFIX; a local path of this form must begin with ./", path)
	case command.Flags().Changed(keyFileFlagName):
		// An empty value, as from an unset variable, must not disable the encryption.
		if location.Key, err = backup.ReadKey(f.keyPath); err != nil {
			return location, fmt.Errorf("--%s: %w", keyFileFlagName, err)
		}
	case isRemote && isWritten && !f.isEncryptionDeclined:
		return location, fmt.Errorf("a backup in object storage needs --%s with the output of 'openssl rand -hex 32', or else --%s", keyFileFlagName, noEncryptionFlagName)
	}
	return location, nil
}
