package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/google/uuid"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// runDeletion records one verify.Deletion. Its rows are outside recorder.prefix, and so in no other check.
func (a *actor) runDeletion(ctx context.Context) {
	deletion := verify.Deletion{Prefix: fmt.Sprint(a.name, "-deletion/", uuid.New(), "/"), RowCount: int(a.drawAmount(20))}
	err := a.writeDeletionRows(ctx, &deletion)
	requests := []*api.DeletePrefixRequest{{Prefix: deletion.Prefix}}
	for err == nil {
		var page *api.DeletePrefixResponse
		if page, err = callUntilSuccess(ctx, a.nodes, storeClient.DeletePrefix, requests[len(requests)-1]); page.GetNextPageToken() == "" {
			break
		}
		requests = append(requests, &api.DeletePrefixRequest{Prefix: deletion.Prefix, PageToken: page.GetNextPageToken()})
	}
	remaining, remainingErr := callUntilSuccess(ctx, a.nodes, storeClient.Scan, &api.ScanRequest{Prefix: deletion.Prefix})
	err = errors.Join(err, remainingErr, a.writeDeletionRows(ctx, &deletion))
	for _, request := range requests {
		_, _ = callNode(ctx, a.nodes, storeClient.DeletePrefix, request) // A repetition may fail.
	}
	rewritten, rewrittenErr := callUntilSuccess(ctx, a.nodes, storeClient.Scan, &api.ScanRequest{Prefix: deletion.Prefix})
	if errors.Join(err, rewrittenErr) == nil && rewritten.GetNextPageToken() == "" {
		deletion.RemainingCount, deletion.RewrittenCount = len(remaining.GetRows()), len(rewritten.GetRows())
		a.record.Deletions = append(a.record.Deletions, deletion)
	}
}

func (a *actor) writeDeletionRows(ctx context.Context, deletion *verify.Deletion) error {
	request := &api.CommitRequest{TransactionId: uuid.Must(uuid.NewV7()).String()}
	for index := range deletion.RowCount {
		put := &api.Put{Key: fmt.Sprint(deletion.Prefix, index), Content: &api.Put_Value{Value: request.TransactionId}}
		request.Operations = append(request.Operations, &api.Operation{Kind: &api.Operation_Put{Put: put}})
	}
	return retryStep(ctx, func() error {
		outcome, err := callNode(ctx, a.nodes, storeClient.Commit, request)
		if err == nil && outcome.GetStatus() != api.Status_committed {
			return fmt.Errorf("status is %v", outcome.GetStatus())
		}
		return err
	})
}
