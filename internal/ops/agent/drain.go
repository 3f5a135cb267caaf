package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// A removal names addresses, and another machine can have one of them when the command is repeated. So a call either begins
// the removal of all its hosts, or repeats one and drains none.

const removalsFileName = "removals.json"

// removals is the content of removalsFileName. It has the host ID for each address of the directory's unfinished removals, and
// an empty one for those of the last finished one. The catalog forgets a host that has deleted its data, so only this file
// distinguishes such a host from a misspelled address, or from its successor at that address.
type removals map[string]catalog.HostID

func (d directory) getRemovalsPath() string {
	return d.getPath(cluster.RunDirectoryName, removalsFileName)
}

// loadRemovals returns no entry if the file is absent or unreadable.
func (d directory) loadRemovals() removals {
	var loaded removals
	if content, err := os.ReadFile(d.getRemovalsPath()); err != nil || json.Unmarshal(content, &loaded) != nil || loaded == nil {
		return removals{}
	}
	return loaded
}

// saveRemovals ignores errors, because a removal can be the remedy for a full disk.
func (d directory) saveRemovals(recorded removals) {
	if content, err := json.Marshal(recorded); err == nil {
		_ = writeIfChanged(d.getRemovalsPath(), content)
	}
}

// isRepeatedRemoval reports whether the removal of all hosts at addresses has begun. It fails if that is true of only some.
func (d directory) isRepeatedRemoval(document *catalog.Document, addresses []string, recorded removals) (bool, error) {
	var leaving, members []string
	for _, address := range addresses {
		recordedID, isRecorded := recorded[address]
		switch host, err := document.GetHostByAddress(address); {
		case err != nil && !isRecorded && !slices.ContainsFunc(document.Hosts, func(host catalog.Host) bool { return host.Address == address }):
			return false, err
		case err != nil || host.State == catalog.HostDraining:
			leaving = append(leaving, address)
		case recordedID != "" && recordedID != host.ID:
			return false, fmt.Errorf("an earlier command has removed the host at %s, and another machine has joined at that address; to remove that one too, first delete %s",
				address, d.getRemovalsPath())
		default:
			members = append(members, address)
		}
	}
	if len(leaving) > 0 && len(members) > 0 {
		return false, fmt.Errorf("the removal of %s has already begun, but not that of %s, where another machine may have joined since; name only the hosts of one of these lists",
			strings.Join(leaving, ","), strings.Join(members, ","))
	}
	return len(members) == 0, nil
}

// DrainHosts begins the removal of the hosts at addresses, unless an earlier call has. Each host that the returned document
// has at those addresses is draining or removed.
func (c *Cluster) DrainHosts(ctx context.Context, addresses []string) (*catalog.Document, error) {
	initial, err := c.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	return c.Update(ctx, func(document *catalog.Document) error {
		recorded := c.directory.loadRemovals()
		isRepeated, err := c.directory.isRepeatedRemoval(document, addresses, recorded)
		if err != nil {
			return err
		}
		if !isRepeated {
			// The spares only count for the check. The controller assigns their zones, and returns them after a cancellation.
			checked := document.Clone()
			checked.AssignSpares(addresses, func(spare *catalog.Host) bool {
				return slices.ContainsFunc(initial.Hosts, func(host HostOverview) bool { return host.ID == spare.ID && host.Status != nil })
			})
			if err := checked.DrainHosts(addresses); err != nil {
				return err
			}
			for index, host := range checked.Hosts {
				document.Hosts[index].State = host.State
			}
			maps.DeleteFunc(recorded, func(_ string, id catalog.HostID) bool { return id == "" })
		}
		for _, host := range document.Hosts {
			if slices.Contains(addresses, host.Address) {
				recorded[host.Address] = host.ID
			}
		}
		c.directory.saveRemovals(recorded)
		return nil
	})
}

// FinishRemoval records that the caller of DrainHosts has seen the result, so that a later call may remove new machines at addresses.
func (c *Cluster) FinishRemoval(addresses []string) {
	recorded := c.directory.loadRemovals()
	for _, address := range addresses {
		recorded[address] = ""
	}
	c.directory.saveRemovals(recorded)
}
