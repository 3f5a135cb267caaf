package server_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// batchShape is the size of the messages of one benchmark.
type batchShape struct{ requestCount, additionCount, valueBytes int }

var nextRequestNumber atomic.Int64

// newRandomValue returns bytes that the log's compression cannot remove.
func newRandomValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.Read(value) // It never fails.
	return value
}

func (s batchShape) newBatch() *puckettv1.CommitBatchRequest {
	batch := new(puckettv1.CommitBatchRequest)
	for range s.requestCount {
		number := int(nextRequestNumber.Add(1))
		put := &puckettv1.Put{Key: fmt.Sprint("order/", number), Content: &puckettv1.Put_BinaryValue{BinaryValue: newRandomValue(s.valueBytes)}}
		request := &puckettv1.CommitRequest{TransactionId: fmt.Sprintf("%016x", number), Operations: []*puckettv1.Operation{{Kind: &puckettv1.Operation_Put{Put: put}}}}
		for index := range s.additionCount {
			request.Operations = append(request.Operations, newIncrement("", fmt.Sprint("stock/", index, "/", number%100)).Operations...)
		}
		batch.Requests = append(batch.Requests, request)
	}
	return batch
}

func checkCommitted(response *puckettv1.CommitBatchResponse) error {
	for _, result := range response.GetResults() {
		if result.Outcome.GetStatus() != puckettv1.Status_committed {
			return fmt.Errorf("result %v, expected a commit", result)
		}
	}
	return nil
}

// maxPendingMessageCount limits the messages in progress, unless two hold more than maxPendingRequestCount requests.
const maxPendingMessageCount, maxPendingRequestCount = 256, 2048

func (s batchShape) getPendingMessageCount() int {
	return min(max(maxPendingRequestCount/s.requestCount, 2), maxPendingMessageCount)
}

func sendOnStream(b *testing.B, store puckettv1connect.StoreServiceClient, shape batchShape) error {
	group, ctx := errgroup.WithContext(b.Context())
	stream, err := store.CommitStream(ctx)
	if err != nil {
		return err
	}
	window := semaphore.NewWeighted(int64(shape.getPendingMessageCount() * shape.requestCount))
	group.Go(func() (err error) {
		for index := 0; index < b.N && err == nil; index++ {
			if err = window.Acquire(ctx, int64(shape.requestCount)); err == nil {
				err = stream.Send(shape.newBatch())
			}
		}
		return errors.Join(err, stream.CloseRequest())
	})
	group.Go(func() error {
		for {
			response, err := stream.Receive()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err = errors.Join(err, checkCommitted(response)); err != nil {
				return err
			}
			window.Release(int64(len(response.Results)))
		}
	})
	return group.Wait()
}

func sendBatches(b *testing.B, store puckettv1connect.StoreServiceClient, shape batchShape) error {
	var group errgroup.Group
	group.SetLimit(shape.getPendingMessageCount())
	for range b.N {
		group.Go(func() error {
			response, err := store.CommitBatch(b.Context(), shape.newBatch())
			return errors.Join(err, checkCommitted(response))
		})
	}
	return group.Wait()
}

// BenchmarkGatewayBatches reports a gateway's CPU time for each request, by method and message size.
func BenchmarkGatewayBatches(b *testing.B) {
	gateway, err := clustertest.Start(b, 2).StartGateway(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	defer gateway.Close()
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols}}
	for _, method := range []struct {
		name     string
		protocol connect.ClientOption
		send     func(*testing.B, puckettv1connect.StoreServiceClient, batchShape) error
	}{{"stream", connect.WithGRPC(), sendOnStream}, {"batch", connect.WithGRPC(), sendBatches}, {"json-batch", connect.WithProtoJSON(), sendBatches}} {
		store := puckettv1connect.NewStoreServiceClient(httpClient, gateway.Admin.BaseURL, method.protocol)
		for _, shape := range []batchShape{{1, 4, 40}, {10, 4, 40}, {100, 4, 40}, {4096, 4, 40}, {20, 100, 40}, {20, 0, 8 << 10}} {
			b.Run(fmt.Sprintf("%s/requests=%d/additions=%d/value=%d", method.name, shape.requestCount, shape.additionCount, shape.valueBytes), func(b *testing.B) {
				startCPUTime := gateway.GetUsage().CPUTime
				if err := method.send(b, store, shape); err != nil {
					b.Fatal(err)
				}
				requestCount := float64(b.N * shape.requestCount)
				b.ReportMetric(float64((gateway.GetUsage().CPUTime-startCPUTime).Microseconds())/requestCount, "gateway-us/request")
				b.ReportMetric(requestCount/b.Elapsed().Seconds(), "requests/s")
			})
		}
	}
}
