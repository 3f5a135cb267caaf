package main

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/ops/cluster"
)

// addShrinkRecovery repeats a command that has refused its cluster file, if cluster.Supervisor.FollowShrink can update that.
func addShrinkRecovery(command *cobra.Command, credentials cluster.CredentialsKind) *cobra.Command {
	runCommand := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		initial, loadErr := clusterfile.Load(arguments[0])
		refusal := runCommand(command, arguments)
		// A command that has changed the sharding has lost against a concurrent one, whose result a repetition would undo.
		if loadErr != nil || !errors.Is(refusal, clusterfile.ErrOutdated) || !reflect.DeepEqual(initial.Reload().GetSharding(), initial.GetSharding()) {
			return refusal
		}
		supervisor, err := openSupervisor(arguments[0], cluster.Options{Credentials: credentials})
		if err != nil {
			return errors.Join(refusal, err)
		}
		followed, err := supervisor.FollowShrink(command.Context())
		if supervisor.CloseConnections(); followed == nil {
			return errors.Join(refusal, err)
		}
		fmt.Fprintf(command.ErrOrStderr(), "Updated %s, which lacked a removal of shards.\n", followed.Path)
		printCopyInstruction(command.ErrOrStderr(), followed, arguments[0])
		return runCommand(command, arguments)
	}
	return command
}
