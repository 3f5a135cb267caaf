package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

func newIDCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "id [PARENT_ID LABEL]",
		Short: "Print a new transaction ID, or the ID of the step LABEL of PARENT_ID",
		Args:  cobra.MaximumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			transactionID, err := buildTransactionID(arguments)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), transactionID)
			}
			return err
		},
	}
}

func buildTransactionID(arguments []string) (string, error) {
	if len(arguments) == 0 {
		return client.NewTransactionID(), nil
	}
	if len(arguments) == 1 || arguments[1] == "" {
		return "", errors.New("PARENT_ID requires a LABEL that is not empty")
	}
	parentID := arguments[0]
	derivedID := client.DeriveTransactionID(parentID, arguments[1])
	return derivedID, cmp.Or(kv.ValidateTransactionID(parentID), kv.ValidateUnusedTransactionID(parentID), kv.ValidateTransactionID(derivedID))
}
