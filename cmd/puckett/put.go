package main

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/kv"
)

func newPutCommand() *cobra.Command {
	var counter counterFlags
	var guards guardFlags
	var redefines bool
	command := newWriteCommand("put KEY VALUE", "Store a value or a counter; VALUE - reads standard input", cobra.ExactArgs(2),
		func(command *cobra.Command, c *client.Client, arguments []string) ([]kv.Operation, error) {
			if counter.hasUnusedBounds(command) {
				return nil, errors.New("--min and --max need --counter")
			}
			put, err := buildPut(command.InOrStdin(), arguments[0], arguments[1], counter)
			if err == nil && !redefines && !guards.requiresAbsent {
				err = keepDefinition(command, c, &put)
			}
			if err != nil {
				return nil, err
			}
			return guards.guardOperation(command, put)
		})
	command.Long = command.Short + ".\n\nAn existing row keeps its kind, and a counter keeps each bound that is not given."
	counter.addFlags(command, "counter", "store VALUE as a counter")
	guards.addVersionFlag(command)
	command.Flags().BoolVar(&guards.requiresAbsent, "if-absent", false, "reject if the row exists")
	command.Flags().BoolVar(&redefines, "redefine", false, "replace the kind and the bounds of an existing row too")
	return command
}

func buildPut(input io.Reader, key, text string, counter counterFlags) (kv.Operation, error) {
	switch {
	case counter.isEnabled:
		value, err := parseInteger("VALUE", text)
		return kv.PutCounter(key, value, counter.minimum, int64(counter.maximum)), err
	case text == "-":
		value, err := io.ReadAll(io.LimitReader(input, kv.MaxValueBytes+1))
		if len(value) > kv.MaxValueBytes {
			err = fmt.Errorf("standard input exceeds the value limit of %d bytes", kv.MaxValueBytes)
		}
		return kv.Put(key, value), err
	default:
		return kv.Put(key, []byte(text)), nil
	}
}

// keepDefinition makes put keep the bounds that the flags omit, and fails if it does not fit the
// existing row. It reads before the commit, not in client.Transact, whose reruns cannot be told from
// a reuse of --id with another value.
func keepDefinition(command *cobra.Command, c *client.Client, put *kv.Operation) error {
	if put.Kind == kv.OperationPutCounter {
		put.KeepsMin, put.KeepsMax = !command.Flags().Changed("min"), !command.Flags().Changed("max")
	}
	result, err := c.Read(command.Context(), put.Key)
	if err != nil {
		return err
	}
	if err = bulk.CheckRedefinition(&result.Rows[0], put); err == nil {
		return nil
	}
	// The row may have changed since an earlier request with this ID. Its commit reports the outcome.
	if transactionID := command.Flags().Lookup("id"); transactionID.Changed {
		if outcome, outcomeErr := c.GetOutcome(command.Context(), transactionID.Value.String()); outcome.Status.IsFinal() || outcomeErr != nil {
			return outcomeErr
		}
	}
	return fmt.Errorf("%w: check --counter, --min and --max, or pass --redefine to replace its kind and bounds", err)
}
