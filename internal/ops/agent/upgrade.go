package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/node/monitor"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// Upgrade makes digest the target build, which begins a rolling restart. It is idempotent.
func (c *Cluster) Upgrade(ctx context.Context, digest catalog.BuildDigest) (*catalog.Document, error) {
	if err := digest.Validate(); err != nil {
		return nil, err
	}
	return c.Update(ctx, func(document *catalog.Document) error {
		statuses, release := c.queryAnsweringAgents(ctx, document), &document.Release
		// The target of an upgrade that has paused is no build to return to.
		isRestarting := slices.ContainsFunc(statuses, func(status *Status) bool { return len(status.OutdatedInstances) > 0 })
		if previous := findCommonBuild(release, statuses, digest); previous != digest && (!isRestarting || release.PreviousBuild == "") {
			release.PreviousBuild = previous
		}
		return c.setTargetBuild(ctx, document, statuses, digest)
	})
}

// findCommonBuild returns the target build or, without one, the only build besides next that nodes run, or else that
// agents run, or else that they have stored. The result is empty if there are several or none.
func findCommonBuild(release *catalog.Release, statuses []*Status, next catalog.BuildDigest) catalog.BuildDigest {
	if release.TargetBuild != "" {
		return release.TargetBuild
	}
	var nodeBuilds, agentBuilds, storedBuilds []catalog.BuildDigest
	for _, status := range statuses {
		nodeBuilds, agentBuilds = append(nodeBuilds, status.Builds.Nodes...), append(agentBuilds, status.Builds.Running)
		for _, build := range status.Builds.Stored {
			storedBuilds = append(storedBuilds, build.Digest)
		}
	}
	for _, builds := range [][]catalog.BuildDigest{nodeBuilds, agentBuilds, storedBuilds} {
		if builds = slices.Compact(slices.DeleteFunc(builds, func(build catalog.BuildDigest) bool { return build == next })); len(builds) == 1 {
			return builds[0]
		}
	}
	return ""
}

// RollBack is Upgrade to the previous build. That remains the previous one, so a repeated call changes nothing.
func (c *Cluster) RollBack(ctx context.Context) (*catalog.Document, error) {
	return c.Update(ctx, func(document *catalog.Document) error {
		if document.Release.PreviousBuild == "" {
			return errors.New("no previous build is known; install the earlier release on each host, and upgrade to that")
		}
		return c.setTargetBuild(ctx, document, c.queryAnsweringAgents(ctx, document), document.Release.PreviousBuild)
	})
}

func (c *Cluster) queryAnsweringAgents(ctx context.Context, document *catalog.Document) []*Status {
	return slices.DeleteFunc(c.client.queryStatuses(ctx, document), func(status *Status) bool { return status == nil })
}

func (c *Cluster) setTargetBuild(ctx context.Context, document *catalog.Document, statuses []*Status, digest catalog.BuildDigest) error {
	if document.Release.TargetBuild == digest {
		return nil
	}
	var build *Build
	for _, status := range statuses {
		if build = status.Builds.FindBuild(digest); build == nil {
			return fmt.Errorf("host %s lacks the build %s, and has %s installed; install it there, and wait until 'cluster status' shows it", status.Address, digest, status.Builds.Installed)
		}
	}
	if build == nil {
		return errors.New("no agent answers")
	}
	if document.Release.ActiveFormat > build.MaxFormat {
		return fmt.Errorf("format %d is finalized, but build %s supports at most format %d", document.Release.ActiveFormat, digest, build.MaxFormat)
	}
	err := c.callWithMonitors(document, func(groups []*monitor.Monitor) error { return checkCanReplaceNodes(ctx, build, groups) })
	if err == nil {
		document.Release.TargetBuild = digest
		document.RequestRestart()
	}
	return err
}

// checkCanReplaceNodes omits a node that does not answer, because a rollback must be possible after the target build has failed to start.
func checkCanReplaceNodes(ctx context.Context, build *Build, groups []*monitor.Monitor) error {
	return cluster.VisitAllNodes(groups, func(group *monitor.Monitor, node wire.Address) error {
		switch status, _ := group.GetStatus(ctx, node); {
		case !status.HasOpenedFiles:
		case status.ActiveFormat < build.MinFormat || status.ActiveFormat > build.MaxFormat:
			return fmt.Errorf("it has the active format %d, but build %s needs %d to %d", status.ActiveFormat, build.Digest, build.MinFormat, build.MaxFormat)
		case status.ProtocolVersions.Max < build.NodeProtocols.Min || status.ProtocolVersions.Min > build.NodeProtocols.Max:
			return fmt.Errorf("it supports protocol %v, but build %s supports %v", status.ProtocolVersions, build.Digest, build.NodeProtocols)
		}
		return nil
	})
}

// FinalizeFormat is cluster.FinalizeFormat for the nodes of the data and of the catalog. It commits version to the
// catalog first, which excludes a concurrent rollback, and reaches the hosts that are down or join later.
func (c *Cluster) FinalizeFormat(ctx context.Context, version format.Version) error {
	document, err := c.Update(ctx, func(document *catalog.Document) error {
		err := c.callWithMonitors(document, func(groups []*monitor.Monitor) error { return cluster.CheckCanFinalize(ctx, version, groups...) })
		if err != nil {
			return err
		}
		for _, status := range c.queryAnsweringAgents(ctx, document) {
			builds := &status.Builds
			if build := cmp.Or(builds.FindBuild(document.Release.TargetBuild), builds.FindBuild(builds.Installed)); build == nil || build.MaxFormat < version {
				return fmt.Errorf("nothing was changed: host %s would start its nodes with a build without format %d", status.Address, version)
			}
			// Such an agent could not decode the documents of that format.
			if build := builds.FindBuild(builds.Running); build == nil || build.MaxFormat < version {
				return fmt.Errorf("nothing was changed: the agent of %s runs a build without format %d; run 'cluster upgrade' first", status.Address, version)
			}
		}
		document.Release.ActiveFormat = max(document.Release.ActiveFormat, version)
		return nil
	})
	if err != nil {
		return err
	}
	return c.callWithMonitors(document, func(groups []*monitor.Monitor) error { return cluster.ActivateFormat(ctx, version, groups...) })
}

// callWithMonitors passes action a monitor of each group of document.
func (c *Cluster) callWithMonitors(document *catalog.Document, action func([]*monitor.Monitor) error) error {
	var groups []*monitor.Monitor
	for _, group := range document.ListGroups() {
		nodes, err := c.newMonitor(document, group)
		if err != nil {
			return err
		}
		defer nodes.CloseConnections()
		groups = append(groups, nodes)
	}
	return action(groups)
}
