package tokens

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/core/wire"
)

// CopyTokens gives a directory without tokens those of another cluster's directory, with its revocations.
func (d Directory) CopyTokens(sourcePath string) error {
	source := Directory{Path: sourcePath}
	// ListEntries reports a list that is unreadable or invalid.
	var sourceList list
	if content, err := os.ReadFile(source.GetListPath()); err == nil && json.Unmarshal(content, &sourceList) == nil {
		source.ClusterID = sourceList.ClusterID
	}
	entries, err := source.ListEntries()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(entries, func(entry Entry) bool { return !entry.IsRevoked }) {
		return fmt.Errorf("%s has no active token, expected read.token, write.token, admin.token or %s", sourcePath, ListFileName)
	}
	for role := wire.RoleRead; role <= wire.RoleAdmin; role++ {
		secret, err := os.ReadFile(source.GetRolePath(role))
		if err == nil {
			err = fileutil.WriteFile(d.GetRolePath(role), secret, secretFileMode)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.editList(func(stored *list) error {
		stored.Tokens = sourceList.Tokens
		return nil
	})
}
