package node

import (
	"bytes"
	"errors"
	"os"
	"strings"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// The token log, beside the directory history, proves that a copy of a data directory is outdated. Each line is a tokenEvent
// and a stop token. A line is appended only after its event is durable, so no power loss makes the original contradict the log.

type tokenEvent string

const (
	// tokenSynced means that the data directory has the token for as long as it is the recorded one.
	tokenSynced tokenEvent = "synced "
	// tokenRevoked means that the data directory no longer has the token.
	tokenRevoked tokenEvent = "revoked "
)

func getTokenLogPath(cluster *clusterfile.Config, instance *clusterfile.Node) string {
	return strings.TrimSuffix(getHistoryPath(cluster, instance), "json") + "token-log"
}

func isCompleteToken(token []byte) bool { return bytes.HasSuffix(token, []byte("\n")) }

// appendTokenEvent does not sync, and only logs a failure, so that a full disk prevents no start.
func (n *node) appendTokenEvent(event tokenEvent, token []byte) {
	if !isCompleteToken(token) || !n.hasDirectoryHistory() {
		return
	}
	file, err := os.OpenFile(getTokenLogPath(n.Cluster, n.getInstance()), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_, err = file.Write(append([]byte(event), token...))
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		n.Logger.Warn("cannot append to the token log; an outdated copy at the same mount point may pass a start", "error", err)
	}
}

// contradictsTokenLog reports whether the data directory of instance has a revoked token, or lacks a synced one that is still recorded.
func contradictsTokenLog(cluster *clusterfile.Config, instance *clusterfile.Node) bool {
	// The log is read before the tokens, because the node may be running.
	events, _ := os.ReadFile(getTokenLogPath(cluster, instance)) // An unreadable log proves nothing.
	hasEvent := func(event tokenEvent, token []byte) bool {
		return isCompleteToken(token) && bytes.Contains(events, append([]byte(event), token...))
	}
	token, recorded := readStopTokens(cluster, instance, instance.DataDirectory)
	return !bytes.Equal(token, recorded) && (hasEvent(tokenRevoked, token) || hasEvent(tokenSynced, recorded))
}
