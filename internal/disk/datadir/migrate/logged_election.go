package migrate

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/puckett-rail/puckett/internal/core/replica/rejoin"
	"github.com/puckett-rail/puckett/internal/disk/datadir"
)

// joinEventPattern matches the entries that formats 1 to 3 logged at a start, after a handshake and for a new leader.
var joinEventPattern = regexp.MustCompile(` level=INFO msg="(?:node started".* cluster=(\w+)|handshake complete".* incarnation=(\d+)|leader elected".* term=(\d+))`)

// readLoggedElection returns the term and the incarnation in which instance last knew a leader according to the output
// that 'cluster up' has saved, or zeros. Formats 1 to 3 left no other durable evidence outside the data directory.
//
// Both are logged before their sync, but no leader is elected until two replicas have synced theirs. So a crash makes at
// most one current disk of a shard look outdated, and that replica catches up.
func readLoggedElection(machine *datadir.Machine, instance *datadir.Instance) (election rejoin.LogWrite) {
	var isOwnCluster bool
	var proposedNumber uint64
	for _, suffix := range []string{".log.3", ".log.2", ".log.1", ".log"} {
		output, _ := os.ReadFile(filepath.Join(filepath.Dir(machine.ClusterFilePath), "logs", instance.Name+suffix)) // An unreadable file is no evidence.
		for _, match := range joinEventPattern.FindAllSubmatch(output, -1) {
			switch clusterID, incarnationText, termText := match[1], match[2], match[3]; {
			case clusterID != nil:
				isOwnCluster, proposedNumber = string(clusterID) == machine.ClusterID, election.IncarnationNumber
			case incarnationText != nil:
				proposedNumber, _ = strconv.ParseUint(string(incarnationText), 10, 64) // The pattern admits only digits.
			case isOwnCluster:
				election.Term, _ = strconv.ParseUint(string(termText), 10, 64)
				election.IncarnationNumber = proposedNumber
			}
		}
	}
	return election
}
