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

func getRecordedTokenPath(cluster *clusterfile.Config, instance *clusterfile.Node) string {
	return strings.TrimSuffix(getHistoryPath(cluster, instance), "json") + stopTokenFileName
}

func readStopTokens(cluster *clusterfile.Config, instance *clusterfile.Node, directory string) (token, recorded []byte) {
	token, _ = os.ReadFile(filepath.Join(directory, stopTokenFileName)) // An unreadable token counts as absent.
	recorded, _ = os.ReadFile(getRecordedTokenPath(cluster, instance))
	return token, recorded
}

func hasStopToken(cluster *clusterfile.Config, instance *clusterfile.Node, directory string) bool {
	token, recorded := readStopTokens(cluster, instance, directory)
	return len(recorded) > 0 && bytes.Equal(token, recorded)
}

func (d dataDirectory) readStopToken() []byte {
	token, _ := d.root.ReadFile(stopTokenFileName) // An unreadable token counts as absent.
	return token
}

// saveStopToken keeps a recorded token, so that a start without a join invalidates no copy. It does not
// sync, and only logs a failure, because a missing token can only refuse a start on a copy.
func (n *node) saveStopToken() {
	if !n.hasDirectoryHistory() {
		return
	}
	recordedPath := getRecordedTokenPath(n.Cluster, n.getInstance())
	recorded, _ := os.ReadFile(recordedPath) // An unreadable token is replaced.
	token := []byte(cmp.Or(string(recorded), rand.Text()+"\n"))
	// A rewrite would truncate a token that the token log lists as synced.
	if bytes.Equal(n.directory.readStopToken(), token) {
		return
	}
	err := n.directory.root.WriteFile(stopTokenFileName, token, 0o600)
	if err == nil && len(recorded) == 0 {
		err = os.WriteFile(recordedPath, token, 0o600)
	}
	if err != nil {
		n.Logger.Warn("cannot write the stop token; a copy of the data directory can start only beside its original", "error", err)
	}
}

// syncStopToken makes the result of saveStopToken durable in the data directory.
func (n *node) syncStopToken() {
	token := n.directory.readStopToken()
	if len(token) == 0 {
		return
	}
	for _, name := range []string{stopTokenFileName, "."} {
		file, err := n.directory.root.Open(name)
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		if err != nil {
			n.Logger.Warn("cannot sync the stop token", "error", err)
			return
		}
	}
	// A token in a directory on which the node has not joined proves nothing about the original and its copies.
	if n.hasLockedLatestDirectory() {
		n.appendTokenEvent(tokenSynced, token)
	}
}

func (n *node) revokeStopToken() error {
	token, _ := readStopTokens(n.Cluster, n.getInstance(), n.directory.getPath())
	// The recorded token is durably removed first, or a power loss could leave a current directory without it.
	for _, path := range []string{getRecordedTokenPath(n.Cluster, n.getInstance()), n.directory.getPath(stopTokenFileName)} {
		// A read-only file system refuses even the removal of an absent file.
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			if err := os.Remove(path); err != nil {
				return err
			}
		}
		if err := fileutil.SyncDirectory(filepath.Dir(path)); err != nil {
			return err
		}
	}
	n.appendTokenEvent(tokenRevoked, token)
	return nil
}
