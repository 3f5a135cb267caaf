package main

import (
	"fmt"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by the linker in a release archive.
var releaseVersion string

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "puckett",
		Short:         "A sharded, replicated store with strictly serializable transactions",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(
		newClusterCommand(),
		newNodeCommand(),
		newGatewayCommand(),
		newGetCommand(),
		newPutCommand(),
		newAddCommand(),
		newSetBoundsCommand(),
		newDeleteCommand(),
		newDeletePrefixCommand(),
		newScanCommand(),
		newSnapshotCommand(),
		newCommitCommand(),
		newOutcomeCommand(),
		newIDCommand(),
		newImportCommand(),
		newExportCommand(),
		newFeedCommand(),
		newBackupCommand(),
		newRestoreCommand(),
		newCheckCommand(),
		newDemoCommand(),
		newRunCommand(),
		newSimulateCommand(),
	)
	requireDecimalIntegers(root)
	return root
}

// getVersion returns the release version, or else the module version that the Go tool recorded.
func getVersion() string {
	if info, found := debug.ReadBuildInfo(); found && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}
