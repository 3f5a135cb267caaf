package main

import (
	"context"
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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
		PersistentPreRunE: func(command *cobra.Command, arguments []string) error {
			// newClientCommand parses its flags later.
			if command.DisableFlagParsing {
				return nil
			}
			return checkLocalPaths(command, arguments)
		},
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(
		newClusterCommand(),
		newAgentCommand(),
		newDescribeBuildCommand(),
		newNodeCommand(),
		newGatewayCommand(),
		newGetCommand(),
		newPutCommand(),
		newAddCommand(),
		newSetBoundsCommand(),
		newDeleteCommand(),
		newDeletePrefixCommand(),
		newScanCommand(),
		newWatchCommand(),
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
	visitFlags(root, requireDecimalInteger)
	visitFlags(root, requireNonEmptyValue)
	return root
}

// visitFlags calls visit for each flag of command and of all its subcommands.
func visitFlags(command *cobra.Command, visit func(*pflag.Flag)) {
	command.LocalFlags().VisitAll(visit)
	for _, subcommand := range command.Commands() {
		visitFlags(subcommand, visit)
	}
}

// separatorHint ends the error for a flag that may have been meant as an argument.
const separatorHint = "an argument that begins with '-' must follow '--'"

// executeCommand runs the command that tokens select. Unlike cobra, it fails if one of the arguments is ignored.
func executeCommand(ctx context.Context, root *cobra.Command, tokens []string) error {
	if command, commandTokens, err := root.Find(tokens); err == nil {
		if err := checkNoGoTestFlag(command, commandTokens); err != nil {
			return err
		}
	}
	root.SetArgs(tokens)
	command, err := root.ExecuteContextC(ctx)
	if err != nil {
		return err
	}
	arguments := command.Flags().Args()
	if isHelpRequested(command) {
		return checkHelpArguments(command, arguments)
	}
	if !command.Runnable() && len(arguments) > 0 {
		return fmt.Errorf("unexpected argument %q, expected a subcommand of '%s'", arguments[0], command.CommandPath())
	}
	return nil
}

// checkNoGoTestFlag fails for a flag with the prefix of those of 'go test', which pflag skips without an error.
func checkNoGoTestFlag(command *cobra.Command, tokens []string) error {
	for index := 0; index < len(tokens) && tokens[index] != "--"; index++ {
		if strings.HasPrefix(tokens[index], "-test.") {
			return fmt.Errorf("unknown flag %q; %s", tokens[index], separatorHint)
		}
		if isFlagWithValue(command, tokens[index]) {
			index++
		}
	}
	return nil
}

// isFlagWithValue reports whether token is a flag of command whose value is the next token.
func isFlagWithValue(command *cobra.Command, token string) bool {
	name, isLongFlag := strings.CutPrefix(token, "--")
	flag := command.Flags().Lookup(name)
	return isLongFlag && flag != nil && flag.NoOptDefVal == ""
}

func isHelpRequested(command *cobra.Command) bool {
	isHelp, err := command.Flags().GetBool("help")
	return err == nil && isHelp
}

// checkHelpArguments fails if the help flag accompanies arguments. It may then be a value, and exit status 0 would report a write.
func checkHelpArguments(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 || command.HasSubCommands() {
		return nil
	}
	return fmt.Errorf("'%s' did not run, because -h or --help is given; %s", command.CommandPath(), separatorHint)
}

// getVersion returns the release version, or else the module version that the Go tool recorded.
func getVersion() string {
	if info, found := debug.ReadBuildInfo(); found && releaseVersion == "" {
		return info.Main.Version
	}
	return releaseVersion
}
