package api

import (
	"context"

	"google.golang.org/protobuf/types/known/timestamppb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
)

func serveOpenSnapshot(ctx context.Context, store *client.Client, _ *puckettv1.OpenSnapshotRequest) (*puckettv1.OpenSnapshotResponse, error) {
	snapshot, err := store.OpenSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return &puckettv1.OpenSnapshotResponse{Snapshot: snapshot.GetID(), Timestamp: snapshot.GetTimestamp()}, nil
}

func serveCloseSnapshot(ctx context.Context, store *client.Client, request *puckettv1.CloseSnapshotRequest) (*puckettv1.CloseSnapshotResponse, error) {
	snapshot, err := store.AttachSnapshot(request.Snapshot)
	if err == nil {
		err = snapshot.CloseContext(ctx)
	}
	return &puckettv1.CloseSnapshotResponse{}, err
}

// reversalMessageBytes is the size with which a reversal counts in a response, whose encoding may be a tenth of its memory.
const reversalMessageBytes = 64

func serveScanHolds(ctx context.Context, store *client.Client, request *puckettv1.ScanHoldsRequest) (*puckettv1.ScanHoldsResponse, error) {
	snapshot, err := store.AttachSnapshot(request.Snapshot)
	if err != nil {
		return nil, err
	}
	scan := scanIdentity{clusterID: store.GetClusterID(), snapshotID: request.Snapshot + "/holds"}
	startAfter, err := scan.decodePageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	page, err := snapshot.ScanHolds(ctx, startAfter)
	if err != nil {
		return nil, err
	}
	reversalCount := 0
	for _, hold := range page.Holds {
		reversalCount += len(hold.Reversal)
	}
	if err = admission.GetCall(ctx).ReserveResponse(reversalCount * reversalMessageBytes); err != nil {
		return nil, err
	}
	response := &puckettv1.ScanHoldsResponse{}
	for _, hold := range page.Holds {
		message := &puckettv1.ActiveHold{TransactionId: hold.TransactionID, Deadline: timestamppb.New(hold.Deadline)}
		for index := range hold.Reversal {
			operation, err := apiwire.NewOperationMessage(&hold.Reversal[index])
			if err != nil {
				return nil, err
			}
			if addition := operation.GetAdd(); addition != nil {
				message.Reversal = append(message.Reversal, addition)
			} else {
				message.OtherReversals = append(message.OtherReversals, operation)
			}
		}
		response.Holds = append(response.Holds, message)
	}
	response.Holds, startAfter = truncatePage(response.Holds, page.NextStartAfter, (*puckettv1.ActiveHold).GetTransactionId)
	response.NextPageToken = scan.encodePageToken(startAfter)
	return response, nil
}
