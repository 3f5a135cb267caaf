package main

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/node"
)

func newClusterEraseUnusedCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "erase-unused DIR",
		Short: "Delete this machine's leftover rows of replicas that have rejoined on other hosts",
		Args:  requireArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			config, err := clusterfile.Load(arguments[0])
			if err != nil {
				return err
			}
			if err := node.EraseUnusedDirectories(command.Context(), config, slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))); err != nil {
				return fmt.Errorf("erase the unused data directories: %w", err)
			}
			return nil
		},
	}
}
