package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

// managementTimeout is the wait for another agent on behalf of a dashboard, which waits half as long again. It is
// also the time for which the result is reused, however many dashboards are open.
const managementTimeout = time.Second

// managementCache has the last response of serveManagement.
type managementCache struct {
	mutex      sync.Mutex
	content    []byte
	updateTime time.Time
}

func (a *agent) serveManagement(ctx context.Context, _ []byte) (_ []byte, err error) {
	current, cache := a.current.Load(), &a.management
	if current == nil {
		return nil, errNotAdopted
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.updateTime) > managementTimeout {
		// The result is shared, so one caller's cancellation must not end the requests.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), managementTimeout)
		defer cancel()
		cache.content, err = json.Marshal(newOverview(current.Document, a.peers.queryStatuses(ctx, current.Document)).Summarize())
		cache.updateTime = time.Now()
	}
	return cache.content, err
}

// Summarize returns what an operator sees of o.
func (o *Overview) Summarize() *admin.Management {
	summary, isUp := &admin.Management{}, map[catalog.HostID]bool{}
	for _, host := range o.Hosts {
		row := admin.ManagedHost{Address: host.Address, Zone: strconv.Itoa(host.Zone), State: string(host.State), NodeCount: host.NodeCount}
		if host.Zone == catalog.NoZone {
			row.Zone = "none"
		}
		if host.Status != nil {
			isUp[host.ID] = true
			row.IsAgentUp, row.AgentBuild, row.InstalledBuild = true, string(host.Status.Builds.Running), string(host.Status.Builds.Installed)
			for _, problem := range host.Status.Problems {
				summary.Warnings = append(summary.Warnings, fmt.Sprintf("the agent of %s %s", host.Address, problem))
			}
		} else if host.State == catalog.HostActive {
			summary.Warnings = append(summary.Warnings, fmt.Sprintf("the agent of %s does not answer; start it, or run 'cluster remove-hosts' if that machine is gone", host.Address))
		}
		summary.Hosts = append(summary.Hosts, row)
	}
	for _, voters := range o.Document.ListVoterSets() {
		if isMember := func(host *catalog.Host) bool { return isUp[host.ID] }; len(voters) > 0 && !catalog.HasQuorum(voters, isMember) {
			summary.Warnings = append(summary.Warnings, fmt.Sprintf("no change of the catalog is confirmed, because %v", newQuorumError(voters, isMember)))
			break
		}
	}
	if o.Report == nil {
		summary.Warnings = append(summary.Warnings, "no controller is running, so nothing is replaced or moved; it needs the catalog's leader, and the agent beside one of its nodes")
	} else {
		summary.Warnings = append(summary.Warnings, o.Report.Alerts...)
		if progress := o.Report.Resharding; progress != nil {
			summary.Operations = append(summary.Operations, admin.Operation{Node: "all", Phase: progress.Goal, Reason: progress.String()})
		}
		for _, progress := range o.Report.Progress {
			summary.Operations = append(summary.Operations, admin.Operation{Node: progress.Replica.String(), Phase: cmp.Or(string(progress.Phase), "waiting"), Reason: progress.Reason})
		}
	}
	if o.Document.Settings.IsPaused {
		summary.Warnings = append(summary.Warnings, "is_paused is set, so nothing is replaced, moved or restarted")
	}
	hasWriter := slices.ContainsFunc(o.Hosts, func(host HostOverview) bool { return host.Status != nil && host.Status.Backup != nil })
	if location := o.Document.Settings.Backup.Location; location != "" && !hasWriter {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf("no agent writes the backup in %s; one of the catalog's hosts takes over within seconds if it can", location))
	}
	return summary
}
