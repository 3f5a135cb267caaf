package agent

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// drainedHostsFileName has the addresses and host IDs of the directory's last accepted removal, one on each line. The catalog forgets a
// host that has deleted its data, so only this file distinguishes the repetition of a removal from a misspelled address.
const drainedHostsFileName = "drained-hosts"

// DrainHosts begins the removal of the hosts at addresses, and returns the changed document. It ignores a host that an earlier call has removed.
func (c *Cluster) DrainHosts(ctx context.Context, addresses []string) (*catalog.Document, error) {
	initial, err := c.GetOverview(ctx)
	if err != nil {
		return nil, err
	}
	path := c.directory.getPath(cluster.RunDirectoryName, drainedHostsFileName)
	return c.Update(ctx, func(document *catalog.Document) error {
		content, _ := os.ReadFile(path) // Without the file, an address that the document lacks is refused.
		recorded := strings.Fields(string(content))
		remaining := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
			wasListed := slices.Contains(recorded, address) ||
				slices.ContainsFunc(document.Hosts, func(host catalog.Host) bool { return host.Address == address })
			return wasListed && !slices.Contains(document.ListAddresses(), address)
		})
		if len(remaining) == 0 {
			return nil
		}
		lines := slices.Clone(addresses)
		for _, host := range document.Hosts {
			if host.State == catalog.HostRemoved || !slices.Contains(remaining, host.Address) {
				continue
			}
			if len(remaining) < len(addresses) && slices.Contains(recorded, host.Address) && !slices.Contains(recorded, string(host.ID)) {
				return fmt.Errorf("the last removal has finished for %s, and another machine has joined at that address; to remove that one, name no host that has left", host.Address)
			}
			lines = append(lines, string(host.ID))
		}
		// The spares only count for the check. The controller assigns their zones, and returns them after a cancellation.
		checked := document.Clone()
		checked.AssignSpares(remaining, func(spare *catalog.Host) bool {
			return slices.ContainsFunc(initial.Hosts, func(host HostOverview) bool { return host.ID == spare.ID && host.Status != nil })
		})
		if err := checked.DrainHosts(remaining); err != nil {
			return err
		}
		for index, host := range checked.Hosts {
			document.Hosts[index].State = host.State
		}
		// A removal can be the remedy for a full disk, so it does not need the file.
		_ = writeIfChanged(path, []byte(strings.Join(lines, "\n")+"\n"))
		return nil
	})
}
