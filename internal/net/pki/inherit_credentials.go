package pki

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
)

// InheritCredentials is CreateCredentials with the CA and the tokens of another cluster, so that its clients and gateways
// need no new ones. sourceDirectory is its credentials directory, or the cluster directory around that.
func (f *Files) InheritCredentials(sourceDirectory string) error {
	if _, err := os.Stat(filepath.Join(sourceDirectory, DefaultDirectoryName)); err == nil {
		sourceDirectory = filepath.Join(sourceDirectory, DefaultDirectoryName)
	}
	if err := os.Mkdir(f.CredentialsDirectory, 0o700); err != nil {
		return fmt.Errorf("create credentials directory: %w", err)
	}
	copyFile := func(name string, mode fs.FileMode) error {
		content, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		if err != nil {
			return fmt.Errorf("the credentials must include %s and %s, which sign the certificate of the new nodes: %w", caCertificateFile, caKeyFile, err)
		}
		return fileutil.WriteFile(f.getCredentialPath(name), content, mode)
	}
	if err := cmp.Or(copyFile(caCertificateFile, publicFileMode), copyFile(caKeyFile, privateFileMode)); err != nil {
		return err
	}
	if err := f.GetTokenDirectory().CopyTokens(sourceDirectory); err != nil {
		return err
	}
	return f.createNodeKeyPair()
}
