package runner

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/puckett-rail/puckett/internal/ops/cluster"
	"github.com/puckett-rail/puckett/internal/tester/apiclient"
)

// The request rates that one gateway and one stream are given. See journal/api-streams.md.
const (
	streamRatePerGateway = 500_000
	callRatePerGateway   = 20_000
	ratePerStream        = 150_000
)

// gatewayGroup is the gateways that a run has started.
type gatewayGroup []*cluster.Gateway

// startGateways returns none unless the run sends to gateways.
func (r *run) startGateways(ctx context.Context) (gateways gatewayGroup, err error) {
	if r.Protocol == "" || r.APINodeCount > 0 {
		return nil, nil
	}
	gatewayRate := float64(callRatePerGateway)
	if r.Protocol == apiclient.ProtocolGRPCStream {
		gatewayRate = streamRatePerGateway
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for range countUnits(computePeakRate(r.plan, r.Generator.Count), gatewayRate) {
		gateway, err := r.supervisor.StartGateway(ctx)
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
func (r *run) openAPIClient(shared *load) (closeClient func(), err error) {
	config := apiclient.Config{Cluster: r.supervisor.GetConfig(), Network: r.plan.Network}
	config.Addresses = apiclient.SelectNodeAddresses(config.Cluster, r.APINodeCount)
	for _, gateway := range shared.gateways {
		config.Addresses = append(config.Addresses, gateway.Address)
	}
	if r.Protocol != apiclient.ProtocolGRPCStream {
		unaryClient, err := apiclient.New(config, r.Protocol)
		shared.committer = unaryClient
		return unaryClient.Close, err
	}
	addressRate := computePeakRate(r.plan, r.Generator.Count) / float64(len(config.Addresses))
	config.Addresses = slices.Repeat(config.Addresses, countUnits(addressRate, ratePerStream))
	streamClient, err := apiclient.NewStreamClient(config)
	shared.committer, shared.boundsReader = streamClient, streamClient
	return streamClient.Close, err
}

// countUnits returns how many workers, gateways or streams of unitRate carry rate.
func countUnits(rate, unitRate float64) int { return max(1, int(math.Ceil(rate/unitRate))) }

// reportGateways adds cpuTime, which the gateways used while the streams ran, to the report's totals.
func (r *run) reportGateways(cpuTime time.Duration, workers []*worker) {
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
