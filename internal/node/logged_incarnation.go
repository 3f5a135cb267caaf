package node

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// joinEventPattern matches the entries that formats 1 to 3 logged at a start, after a handshake and for a new leader.
var joinEventPattern = regexp.MustCompile(` level=INFO msg="(?:node started".* cluster=(\w+)|handshake complete".* incarnation=(\d+)|leader elected")`)

// readLoggedIncarnationNumber returns the last incarnation in which holder has known a leader according to the output
// that 'cluster up' has saved, or 0. Formats 1 to 3 left no other durable evidence outside the data directory.
func readLoggedIncarnationNumber(cluster *clusterfile.Config, holder *clusterfile.Node) (number uint64) {
	var isOwnCluster bool
	var proposedNumber uint64
	for _, suffix := range []string{".log.3", ".log.2", ".log.1", ".log"} {
		output, _ := os.ReadFile(filepath.Join(cluster.GetDirectory(), "logs", holder.GetName()+suffix)) // An unreadable file is no evidence.
		for _, match := range joinEventPattern.FindAllSubmatch(output, -1) {
			switch clusterID, incarnation := match[1], match[2]; {
			case clusterID != nil:
				isOwnCluster, proposedNumber = string(clusterID) == cluster.ClusterID.String(), 0
			case incarnation != nil:
				proposedNumber, _ = strconv.ParseUint(string(incarnation), 10, 64) // The pattern admits only digits.
			case isOwnCluster && proposedNumber > 0:
				// A handshake is logged before its sync, but no leader is elected until two replicas have synced theirs.
				number = proposedNumber
			}
		}
	}
	return number
}
