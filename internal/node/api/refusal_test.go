package api_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/base/retry"
	"github.com/puckett-rail/puckett/internal/core/session"
	"github.com/puckett-rail/puckett/internal/node/api"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

func TestCommitsThatTheAPIRefusesAreReported(t *testing.T) {
	testCluster := clustertest.Start(t, 1)
	batch, err := proto.Marshal(&puckettv1.CommitBatchRequest{Requests: []*puckettv1.CommitRequest{{}, {}}})
	if err != nil {
		t.Fatal(err)
	}
	closeService, err := api.RefuseCommits(t.Context(), testCluster.Monitor, batch)
	defer closeService()
	if !errors.Is(err, session.ErrOverloaded) {
		t.Fatalf("error of the batch is %v, expected %v", err, session.ErrOverloaded)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for refusedCount := uint64(0); refusedCount != 3; {
		if retry.Sleep(ctx, 50*time.Millisecond) != nil {
			t.Fatalf("the nodes have counted %d refusals, expected 3", refusedCount)
		}
		refusedCount = 0
		for _, node := range testCluster.GetConfig().GetAllNodes() {
			status, _ := testCluster.GetStatus(ctx, node) // A failure leaves the count too low.
			for _, calls := range status.Calls {
				refusedCount += calls.RefusedCount
			}
		}
	}
}
