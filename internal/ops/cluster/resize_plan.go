package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

// PlanResize returns a copy of config with the moves that perform resize. It writes nothing.
//
// An added host joins the zone that has the fewest. The ports of a destination count up from basePort or, if that is
// 0, from the lowest in the file.
func PlanResize(config *clusterfile.Config, resize clusterfile.Resize, basePort int) (*clusterfile.Config, error) {
	if err := validateResize(config, resize); err != nil {
		return nil, err
	}
	document := catalog.NewDocument(config)
	basePort = cmp.Or(basePort, slices.MinFunc(document.Hosts, func(a, b catalog.Host) int { return a.BasePort - b.BasePort }).BasePort)
	for _, address := range resize.AddedHosts {
		if err := document.AddHost(catalog.Host{ID: catalog.HostID(address), Address: address, Zone: document.FindSmallestZone()}); err != nil {
			return nil, err
		}
	}
	if err := document.DrainHosts(resize.RemovedHosts); err != nil {
		return nil, err
	}
	for zone, hostCount := range document.CountZoneHosts() {
		if hostCount > config.ShardCount {
			return nil, fmt.Errorf("zone %d would have %d hosts, expected 1 to %d, because it has one replica of each shard", zone, hostCount, config.ShardCount)
		}
	}
	for index := range document.Hosts {
		document.Hosts[index].BasePort = basePort
	}
	controller.PlanMoves(document)
	return document.BuildUnmanagedConfig(config, resize)
}

func validateResize(config *clusterfile.Config, resize clusterfile.Resize) error {
	named := slices.Concat(resize.AddedHosts, resize.RemovedHosts)
	switch {
	case len(named) == 0:
		return errors.New("no hosts are given")
	case len(config.Incoming) > 0:
		return fmt.Errorf("%d moves of '%v' are pending", len(config.Incoming), config.GetResize())
	}
	for index, host := range named {
		if slices.Contains(named[:index], host) {
			return fmt.Errorf("host %q is given twice", host)
		}
	}
	return nil
}
