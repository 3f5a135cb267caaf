package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/base/logfile"
	"github.com/puckett-rail/puckett/internal/ops/agent"
)

func newAgentCommand() *cobra.Command {
	var config agent.Config
	var logOptions logfile.Options
	var attachesNodes bool
	var invitationPath string
	command := &cobra.Command{
		Use:   "agent DIR",
		Short: "Keep this host's nodes running, and let the cluster repair itself",
		Long: `Run the agent of one host in the foreground, and log to standard error.

It starts, restarts and deletes this host's nodes as the cluster's catalog says. The nodes keep
running when it exits. Before 'cluster adopt' it only reports its files.`,
		Example: "  puckett agent /var/lib/puckett",
		Args:    requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			config.Directory, config.NodeOptions.IsDetached = arguments[0], !attachesNodes
			// The nodes would inherit the variable, and one that has lost its disk would take it for a new cluster's.
			config.InitializesDirectories = os.Getenv(initializeVariable) == "true"
			if err := os.Unsetenv(initializeVariable); err != nil {
				return err
			}
			if content, err := os.ReadFile(invitationPath); err == nil {
				config.Invitation = string(content)
			} else if !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("read --join-file: %w", err)
			}
			return runAgent(command.Context(), config, logOptions)
		},
	}
	addSupervisorFlags(command, &config.NodeOptions)
	flags := command.Flags()
	flags.StringVar(&config.Host, "host", os.Getenv("PUCKETT_HOST"), "this machine's `HOST` in the cluster; needed unless exactly one is its own address (default $PUCKETT_HOST)")
	flags.StringVar(&config.Invitation, "join", os.Getenv("PUCKETT_JOIN"), "the `INVITATION` of 'cluster invite', for an empty DIR; ignored once it has joined (default $PUCKETT_JOIN)")
	// The help must not print the secret.
	flags.Lookup("join").DefValue = ""
	flags.StringVar(&invitationPath, "join-file", "", "`FILE` with the invitation, if it exists")
	flags.StringVar(&config.SeedDirectory, "seed", "", "until the adoption, copy cluster.yaml and credentials/ from `DIR`, and start this host's nodes; $"+initializeVariable+" applies to those")
	flags.BoolVar(&config.StopsNodes, "stop-nodes", false, "stop the nodes on SIGTERM, as the first process of a container must")
	flags.BoolVar(&attachesNodes, "attach-nodes", false, "kill the nodes that the agent has started when it ends (test clusters only)")
	flags.StringToStringVar(&config.NodeOptions.TestOptions, "test-option", nil, "that of 'puckett node', for every node (test clusters only)")
	flags.StringVar(&logOptions.Path, "log-file", "", "append standard error to `FILE` and the audit log to FILE.audit*, and rotate them")
	flags.BoolVar(&logOptions.IsJSON, "log-json", false, logJSONUsage)
	return command
}

// initializeVariable is the default of 'puckett node --initialize'.
const initializeVariable = "PUCKETT_INITIALIZE"

// installedExecutableVariable carries agent.Config.InstalledExecutable to the build that an agent executes.
const installedExecutableVariable = "PUCKETT_INSTALLED_EXECUTABLE"

// requestsRestartVariable, which the systemd unit sets, makes an agent that a signal has ended exit with restartExitCode.
// Only the agent of a removed host then exits with 0.
const (
	requestsRestartVariable = "PUCKETT_RESTART_AFTER_SIGNAL"
	restartExitCode         = 75
)

var errRestartRequested = errors.New("a signal has ended the agent")

func runAgent(ctx context.Context, config agent.Config, logOptions logfile.Options) error {
	var successor *agent.SuccessorError
	err := runWithLog(logOptions, func(logger *slog.Logger) (err error) {
		if config.NodeOptions.Executable, err = os.Executable(); err != nil {
			return fmt.Errorf("locate the puckett binary: %w", err)
		}
		config.Logger, config.InstalledExecutable = logger, cmp.Or(os.Getenv(installedExecutableVariable), findInstalledExecutable(config.NodeOptions.Executable))
		if err := agent.Run(ctx, config); !errors.As(err, &successor) {
			return err
		}
		return os.Setenv(installedExecutableVariable, config.InstalledExecutable)
	})
	if err == nil && ctx.Err() != nil && os.Getenv(requestsRestartVariable) == "true" {
		return loggedError{errRestartRequested}
	}
	if err != nil || successor == nil || ctx.Err() != nil {
		return err
	}
	return fmt.Errorf("execute %s: %w", successor.Executable, syscall.Exec(successor.Executable, os.Args, os.Environ()))
}

// findInstalledExecutable prefers the path in the command line to runningPath, which has no symbolic link, because an installation may replace one.
func findInstalledExecutable(runningPath string) string {
	path, lookupErr := exec.LookPath(os.Args[0])
	path, pathErr := filepath.Abs(path)
	if target, err := filepath.EvalSymlinks(path); errors.Join(lookupErr, pathErr, err) != nil || target != runningPath {
		return runningPath
	}
	return path
}
