package agent

import (
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// SuccessorError is the result of Run if the process must execute the target build, with the same arguments.
type SuccessorError struct{ Executable string }

func (e *SuccessorError) Error() string { return "the agent must continue as " + e.Executable }

func (a *agent) openBuildStore() (err error) {
	a.builds.directory, a.builds.installedPath = a.directory.getPath(buildDirectoryName), a.InstalledExecutable
	a.builds.builds.Running, err = ComputeDigest(a.NodeOptions.Executable)
	return err
}

// reapInheritedNodes waits for the nodes that this process has started before it executed the present build.
func (a *agent) reapInheritedNodes() {
	for _, clusterDirectory := range ListClusterDirectories(string(a.directory)) {
		for _, name := range cluster.ListRunningInstances(clusterDirectory) {
			if pid := cluster.GetInstancePID(clusterDirectory, name); pid > 0 {
				go func() { _, _ = syscall.Wait4(pid, nil, 0, nil) }() // It fails at once for another process's child.
			}
		}
	}
}

// selectNodeOptions uses the installed binary if the host lacks the target build. A node refuses that if it lacks the active format.
func (a *agent) selectNodeOptions(release catalog.Release) cluster.Options {
	options, path := a.NodeOptions, a.builds.getPath(release.TargetBuild)
	options.Executable = a.InstalledExecutable
	if _, err := os.Stat(path); release.TargetBuild != "" && err == nil {
		options.Executable = path
	}
	return options
}

// followRelease ends the agent with a SuccessorError once all nodes of the host serve with the target build. So a build whose
// nodes fail leaves an agent that can roll them back.
func (a *agent) followRelease(ctx context.Context) {
	current, release := a.current.Load(), catalog.Release{}
	if current != nil {
		release = current.Release
	}
	// Until the first upgrade, only the nodes' processes show the build of a rollback.
	var pids []int
	if current != nil && release.TargetBuild == "" {
		for _, process := range current.listRunningInstances() {
			pids = append(pids, cluster.GetInstancePID(process.key.clusterDirectory, process.key.name))
		}
	}
	a.builds.recordNodeBuilds(pids)
	err := a.builds.updateBuilds(ctx, release)
	builds, target := a.builds.getBuilds(), release.TargetBuild
	if err == nil && target != "" && builds.FindBuild(target) == nil {
		err = fmt.Errorf("the host lacks the target build %s; install it as %s", target, a.InstalledExecutable)
	}
	a.problems.recordResult("store the builds", err)
	if target == builds.Running || builds.FindBuild(target) == nil || len(a.listOutdatedInstances(current)) > 0 {
		return
	}
	for _, instance := range current.listActiveInstances() {
		if current.monitors[instance.Group].CheckServing(ctx, instance.Address) != nil {
			return
		}
	}
	a.Logger.Info("executing the target build", "build", target)
	a.stop(&SuccessorError{a.builds.getPath(target)})
}
