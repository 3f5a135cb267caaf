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

// The request rates that the parts of the API's path are given. See journal/api-streams.md.
const (
	streamRatePerGatewayCore = 50_000
	ratePerStream            = 150_000
	callRatePerGateway       = 8_000
	// callGatewayCoreCount is the size of a gateway for unary calls.
	callGatewayCoreCount = 3
)

// gatewayGroup is the gateways that a run has started.
type gatewayGroup []*cluster.Gateway

// startGateways returns none unless the run sends to gateways.
func (r *run) startGateways(ctx context.Context) (gateways gatewayGroup, err error) {
	if r.Protocol == "" || r.APINodeCount > 0 {
		return nil, nil
	}
	rate := computePeakRate(r.plan, r.Generator.Count)
	gatewayCount, coreCount := countUnits(rate, callRatePerGateway), callGatewayCoreCount
	if r.Protocol == apiclient.ProtocolGRPCStream {
		gatewayCount, coreCount = 1, 1+countUnits(rate, streamRatePerGatewayCore)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for range min(gatewayCount, runtime.GOMAXPROCS(0)) {
		gateway, err := r.supervisor.StartGateway(ctx, "--cores", strconv.Itoa(min(coreCount, runtime.GOMAXPROCS(0))))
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
	config.Addresses = apiclient.SelectNodeAddresses(config.Cluster, r.APINodeCount)
	for _, gateway := range shared.gateways {
		config.Addresses = append(config.Addresses, gateway.Address)
	}
	isStream := r.Protocol == apiclient.ProtocolGRPCStream
	if isStream {
		addressRate := computePeakRate(r.plan, r.Generator.Count) / float64(len(config.Addresses))
		config.Addresses = slices.Repeat(config.Addresses, countUnits(addressRate, ratePerStream))
	}
	apiClient, err := apiclient.New(config)
	if shared.committer = apiClient; isStream {
		shared.boundsReader = apiClient
	}
	return apiClient.Close, err
}

// countUnits returns how many workers, gateways or streams of unitRate carry rate.
func countUnits(rate, unitRate float64) int { return max(1, int(math.Ceil(rate/unitRate))) }

// reportGateways adds cpuTime, which the gateways used while the streams ran, to the report's totals.
func (r *run) reportGateways(cpuTime time.Duration, workers []*worker) {
	r.report.GatewayCPUSeconds = cpuTime.Seconds()
	r.report.CPUSeconds += cpuTime.Seconds()
	if costs := r.report.Costs; costs != nil {
		var commitCount int64
		for _, current := range workers {
			commitCount += current.statistics.commitCount
		}
		costs.GatewayCPUMicroseconds = computeRatio(float64(cpuTime.Microseconds()), float64(commitCount))
		costs.BusyCores += cpuTime.Seconds() / r.report.RunSeconds
	}
}
