package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/internal/tester/history"
	"github.com/puckett-rail/puckett/internal/tester/report"
	"github.com/puckett-rail/puckett/internal/tester/runner"
)

func newCheckCommand() *cobra.Command {
	var jsonPath, htmlPath string
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a saved history",
		Long: `Check a history that 'puckett run --history' saved. Several files are merged, as the histories
of load generators that ran against one cluster. The exit status is 0 only for the verdict pass.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := checkHistoryFiles(paths)
			if err != nil {
				return err
			}
			fmt.Fprint(command.OutOrStdout(), result.FormatText())
			if err := result.SaveFiles(jsonPath, htmlPath); err != nil {
				return err
			}
			return result.Err()
		},
	}
	command.Flags().StringVar(&jsonPath, "report", "", "write the report to this JSON `FILE`")
	command.Flags().StringVar(&htmlPath, "html", "", "write the report to this HTML `FILE`")
	return command
}

func checkHistoryFiles(paths []string) (*report.Report, error) {
	var parts []*history.History
	for _, path := range paths {
		part, err := history.Load(path)
		if err != nil {
			return nil, err
		}
		parts = append(parts, part)
	}
	return runner.CheckHistories(parts)
}
