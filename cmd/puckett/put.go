package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/ops/bulk"
	"github.com/puckett-rail/puckett/kv"
)

func newPutCommand() *cobra.Command {
	var counter counterFlags
	var guards guardFlags
	var redefines bool
	command := newTransactionCommand("put KEY VALUE", "Store a value or a counter; VALUE - reads standard input", cobra.ExactArgs(2),
		func(command *cobra.Command, c *client.Client, arguments []string, transactionID string) (kv.Outcome, error) {
			if counter.hasUnusedBounds(command) {
				return kv.Outcome{}, errors.New("--min and --max need --counter")
			}
			put, err := buildPut(command.InOrStdin(), arguments[0], arguments[1], counter)
			if err != nil {
				return kv.Outcome{}, err
			}
			ctx, keepsDefinition := command.Context(), !redefines && !guards.requiresAbsent
			if keepsDefinition && counter.isEnabled {
				put.KeepsMin, put.KeepsMax = !command.Flags().Changed("min"), !command.Flags().Changed("max")
			}
			if keepsDefinition && !command.Flags().Changed("if-version") {
				return commitWithinDefinition(ctx, c, transactionID, put)
			}
			operations, err := guards.guardOperation(command, put)
			if err == nil && keepsDefinition {
				err = checkVersionedDefinition(ctx, c, transactionID, &put)
			}
			if err != nil {
				return kv.Outcome{}, err
			}
			return c.Commit(ctx, transactionID, operations...)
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

var errExistingCounter = errors.New("the row is an existing counter")

// commitWithinDefinition commits put unless the row has the other kind at the time of the commit.
func commitWithinDefinition(ctx context.Context, c *client.Client, transactionID string, put kv.Operation) (kv.Outcome, error) {
	outcome, err := c.Transact(ctx, transactionID, func(txn *client.Txn) error {
		txn.SetFingerprint(string(format.AppendOperation(nil, &put)))
		rows, err := txn.GetCommittedRows(put.Key)
		if err != nil {
			return err
		}
		row := &rows[0]
		if err := checkDefinition(row, &put); err != nil {
			return err
		}
		// After a read, put would continue the counter instead of replacing it, and holds would return their units to it.
		if row.Kind == kv.RowCounter {
			return errExistingCounter
		}
		bulk.DeleteBitRow(txn, put.Key, row)
		txn.Write(put)
		return nil
	})
	// After a mismatch the ID has an outcome, so a commit has no effect. It finds a duplicate of the guarded put.
	_, isMismatch := errors.AsType[*client.MismatchError](err)
	if errors.Is(err, errExistingCounter) || isMismatch && put.Kind == kv.OperationPutCounter {
		return c.Commit(ctx, transactionID, bulk.BuildCounterGuard(put.Key), put)
	}
	if outcome.Status == kv.StatusNotFound {
		return kv.Outcome{}, err
	}
	return outcome, err
}

// checkVersionedDefinition reads the row before the commit, whose version check detects a later change.
func checkVersionedDefinition(ctx context.Context, c *client.Client, transactionID string, put *kv.Operation) error {
	result, err := c.Read(ctx, put.Key)
	if err != nil {
		return err
	}
	if err = checkDefinition(&result.Rows[0], put); err == nil {
		return nil
	}
	// The row may have changed since an earlier request with this ID. Its commit reports the outcome.
	if outcome, outcomeErr := c.GetOutcome(ctx, transactionID); outcome.Status.IsFinal() || outcomeErr != nil {
		return outcomeErr
	}
	return err
}

func checkDefinition(existing *kv.Row, put *kv.Operation) error {
	if err := bulk.CheckRedefinition(existing, put); err != nil {
		return fmt.Errorf("%w: check --counter, --min and --max, or pass --redefine to replace its kind and bounds", err)
	}
	return nil
}
