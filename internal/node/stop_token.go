package node

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/fileutil"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// A stop token proves that a copy of a data directory is current while the original is absent. It is a random text that a
// stopping node writes to its data directory and beside its directory history. The next join deletes both files.

// stopTokenFileName is the file of a data directory with its stop token.
const stopTokenFileName = "stop-token"

func getRecordedTokenPath(cluster *clusterfile.Config, holder *clusterfile.Node) string {
	return strings.TrimSuffix(getHistoryPath(cluster, holder), "json") + stopTokenFileName
}

func hasStopToken(cluster *clusterfile.Config, holder *clusterfile.Node, directory string) bool {
	recorded, _ := os.ReadFile(getRecordedTokenPath(cluster, holder)) // An unreadable token proves nothing.
	token, _ := os.ReadFile(filepath.Join(directory, stopTokenFileName))
	return len(recorded) > 0 && bytes.Equal(token, recorded)
}

// saveStopToken keeps a recorded token, so that a start without a join invalidates no copy. It does not
// sync, and only logs a failure, because a missing token can only refuse a start on a copy.
func (n *node) saveStopToken() {
	if !n.hasDirectoryHistory() {
		return
	}
	recordedPath := getRecordedTokenPath(n.Cluster, n.getHolder())
	recorded, _ := os.ReadFile(recordedPath) // An unreadable token is replaced.
	token := []byte(cmp.Or(string(recorded), rand.Text()+"\n"))
	err := os.WriteFile(n.directory.getPath(stopTokenFileName), token, 0o600)
	if err == nil && len(recorded) == 0 {
		err = os.WriteFile(recordedPath, token, 0o600)
	}
	if err != nil {
		n.Logger.Warn("cannot write the stop token; a copy of the data directory can start only beside its original", "error", err)
	}
}

func (n *node) revokeStopToken() error {
	recordedPath := getRecordedTokenPath(n.Cluster, n.getHolder())
	for _, path := range []string{recordedPath, n.directory.getPath(stopTokenFileName)} {
		// A read-only file system refuses even the removal of an absent file.
		if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return fileutil.SyncDirectory(filepath.Dir(recordedPath))
}
