package runner

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/tester/apiclient"
)

const (
	// maxLinkCount limits the connections, or for HTTP/1.1 the connection pools, of one generator.
	maxLinkCount = 64
	// httpRatePerProcessor sets the processors of a generator that uses HTTP/1.1.
	httpRatePerProcessor = 12_000
)

// apiRates are the request rates that a gateway, one of its cores and one link of the client are given.
// See journal/api-streams.md.
type apiRates struct{ perGateway, perCore, perLink float64 }

func getAPIRates(protocol apiclient.Protocol) apiRates {
	if protocol == apiclient.ProtocolGRPCStream {
		return apiRates{perGateway: 1_000_000, perCore: 50_000, perLink: 150_000}
	}
	return apiRates{perGateway: 40_000, perCore: 5_000, perLink: 2_500}
}

// gatewayGroup is the gateways that a run has started.
type gatewayGroup []*cluster.Gateway

// startGateways returns none unless the run sends to gateways.
func (r *run) startGateways(ctx context.Context) (gateways gatewayGroup, err error) {
	if r.Protocol == "" || r.APINodeCount > 0 {
		return nil, nil
	}
	rate, rates := computePeakRate(r.plan, r.Generator.Count), getAPIRates(r.Protocol)
	gatewayCount := min(countUnits(rate, rates.perGateway), runtime.GOMAXPROCS(0))
	coreCount := 1 + countUnits(rate/float64(gatewayCount), rates.perCore)
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for range gatewayCount {
		gateway, err := r.supervisor.StartGateway(ctx, "--cores", strconv.Itoa(coreCount))
		if err != nil {
			return nil, errors.Join(err, gateways.closeGateways())
		}
		gateways = append(gateways, gateway)
		r.logger.Printf("started a gateway at %s", gateway.Address)
	}
	return gateways, nil
}

// closeGateways fails if a gateway has exited by itself.
func (g gatewayGroup) closeGateways() (err error) {
	for _, gateway := range g {
		err = errors.Join(err, gateway.CheckRunning(), gateway.Close())
	}
	return err
}

func (g gatewayGroup) measureCPUTime() (total time.Duration) {
	for _, gateway := range g {
		total += gateway.GetUsage().CPUTime
	}
	return total
}

// openAPIClient makes shared send the requests that r.Protocol covers through the API.
func (r *run) openAPIClient(ctx context.Context, shared *load) (closeClient func(), err error) {
	config := apiclient.Config{Cluster: r.supervisor.GetConfig(), Protocol: r.Protocol}
	// The hop to the API has the latency that the nodes inject, if they do.
	if status, err := r.supervisor.GetStatus(ctx, 0); r.ClusterFile == "" || err == nil && status.Faults.Network.RoundTrip+status.Faults.Network.Jitter > 0 {
		config.Network = r.plan.Network
	}
	r.apiNodes, config.Addresses = apiclient.SelectNodes(config.Cluster, r.APINodeCount), apiclient.SelectNodeAddresses(config.Cluster, r.APINodeCount)
	for _, gateway := range shared.gateways {
		config.Addresses = append(config.Addresses, gateway.Address)
	}
	rate := computePeakRate(r.plan, r.Generator.Count)
	linkCount := min(countUnits(rate, getAPIRates(r.Protocol).perLink), maxLinkCount)
	config.Addresses = slices.Repeat(config.Addresses, max(linkCount/len(config.Addresses), 1))
	if shared.apiWatcher, err = apiclient.NewWatcher(config); err != nil {
		return nil, err
	}
	apiClient, err := apiclient.New(config)
	if shared.committer = apiClient; r.Protocol == apiclient.ProtocolGRPCStream {
		shared.boundsReader = apiClient
	}
	if err != nil || r.Protocol != apiclient.ProtocolHTTP {
		return apiClient.Close, err
	}
	// Each response makes a goroutine runnable, for which the runtime wakes any idle processor.
	processorCount := runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), r.WorkerCount+1+countUnits(rate, httpRatePerProcessor)))
	return func() {
		apiClient.Close()
		runtime.GOMAXPROCS(processorCount)
	}, nil
}

// countUnits returns how many workers, gateways or streams of unitRate carry rate.
func countUnits(rate, unitRate float64) int { return max(1, int(math.Ceil(rate/unitRate))) }

// reportGateways adds cpuTime, which the gateways used while the streams ran, to the report's totals.
func (r *run) reportGateways(cpuTime time.Duration, workers []*worker) {
	r.report.GatewayCPUSeconds = cpuTime.Seconds()
	if !r.report.IsNodeCPUTimeUnknown {
		r.report.CPUSeconds += cpuTime.Seconds()
	}
	if costs := r.report.Costs; costs != nil {
		var commitCount int64
		for _, current := range workers {
			commitCount += current.statistics.commitCount
		}
		costs.GatewayCPUMicroseconds = computeRatio(float64(cpuTime.Microseconds()), float64(commitCount))
		costs.BusyCores += cpuTime.Seconds() / r.report.RunSeconds
	}
}
