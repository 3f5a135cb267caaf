package server_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/puckett-rail/puckett/api/puckett/v1/puckettv1connect"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
)

// commitOnSchedule sends a purchase each second, b.N times, and measures from the scheduled time.
func commitOnSchedule(b *testing.B, stream *commitStream, startTime time.Time, samples *latencySamples) error {
	for second := range b.N {
		scheduledTime := startTime.Add(time.Duration(second) * time.Second)
		time.Sleep(time.Until(scheduledTime))
		_ = stream.Send(batchShape{1, 3, 96}.newBatch()) // Receive reports a failure.
		response, err := stream.Receive()
		if err != nil {
			return err
		}
		if err := checkCommitted(response); err != nil {
			return err
		}
		samples.addSample(time.Since(scheduledTime))
	}
	return stream.CloseRequest()
}

// BenchmarkManyStreams sends one purchase a second on each of 5,000 streams of one gateway, and fails unless all
// commit. An iteration is a second. With -short the cluster has 2 shards instead of 48.
func BenchmarkManyStreams(b *testing.B) {
	const streamCount = 5000
	shardCount := 48
	if testing.Short() {
		shardCount = 2
	}
	gateway, err := clustertest.Start(b, shardCount).StartGateway(b.Context())
	if err != nil {
		b.Fatal(err)
	}
	defer gateway.Close()
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	for _, connectionCount := range []int{1, 50, streamCount} {
		b.Run(fmt.Sprint("connections=", connectionCount), func(b *testing.B) {
			stores := make([]puckettv1connect.StoreServiceClient, connectionCount)
			for index := range stores {
				httpClient := &http.Client{Transport: &http.Transport{Protocols: &protocols, HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true}}}
				defer httpClient.CloseIdleConnections()
				stores[index] = puckettv1connect.NewStoreServiceClient(httpClient, gateway.Admin.BaseURL, connect.WithGRPC())
			}
			group, ctx := errgroup.WithContext(b.Context())
			streams := make([]*commitStream, streamCount)
			for index := range streams {
				if streams[index], err = openCommitStream(ctx, stores[index%connectionCount]); err != nil {
					b.Fatal(err)
				}
			}
			var samples latencySamples
			startTime, startCPUTime := time.Now(), gateway.GetUsage().CPUTime
			for index, stream := range streams {
				group.Go(func() error {
					return commitOnSchedule(b, stream, startTime.Add(time.Duration(index)*time.Second/streamCount), &samples)
				})
			}
			if err := group.Wait(); err != nil {
				b.Fatal(err)
			}
			samples.reportPercentiles(b, "purchase")
			b.ReportMetric((gateway.GetUsage().CPUTime-startCPUTime).Seconds()/float64(b.N), "gateway-cores")
			b.ReportMetric(float64(gateway.GetUsage().MemoryBytes>>20), "gateway-MiB")
		})
	}
}
