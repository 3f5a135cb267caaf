package node

import (
	"strings"
	"testing"
)

func TestDescriptorBudgetFitsTheLimit(t *testing.T) {
	for _, nodeCount := range []int{3, 144, 768} {
		reservedCount := fixedDescriptorCount + descriptorsPerNode*nodeCount
		for limit := 0; limit < 40_000; limit += 7 {
			budget, err := computeDescriptorBudget(limit, nodeCount)
			if err != nil {
				if limit > reservedCount+200 || !strings.Contains(err.Error(), "ulimit -n") {
					t.Fatalf("limit %d and %d nodes: unexpected error %v", limit, nodeCount, err)
				}
				continue
			}
			total := reservedCount + budget.tableCount + budget.httpConnectionCount + budget.clientCount + budget.handshakeCount
			if total > limit || min(budget.tableCount, budget.httpConnectionCount, budget.clientCount, budget.handshakeCount) < 1 {
				t.Fatalf("limit %d and %d nodes: budget %+v needs %d descriptors, or has an empty share", limit, nodeCount, budget, total)
			}
		}
	}
}
