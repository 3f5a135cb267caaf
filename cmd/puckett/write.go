package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// operationBuilder converts the arguments of a write command.
type operationBuilder func(command *cobra.Command, c *client.Client, arguments []string) ([]kv.Operation, error)

// transactionRunner runs the transaction of a write command. The outcome is zero if it has sent no commit.
type transactionRunner func(command *cobra.Command, c *client.Client, arguments []string, transactionID string) (kv.Outcome, error)

// newWriteCommand is newTransactionCommand for one commit of the operations of build.
func newWriteCommand(use, summary string, checkArguments cobra.PositionalArgs, build operationBuilder) *cobra.Command {
	return newTransactionCommand(use, summary, checkArguments, func(command *cobra.Command, c *client.Client, arguments []string, transactionID string) (kv.Outcome, error) {
		operations, err := build(command, c, arguments)
		if err != nil {
			return kv.Outcome{}, err
		}
		return c.Commit(command.Context(), transactionID, operations...)
	})
}

// newTransactionCommand returns a command that runs one transaction, and fails unless it is committed.
func newTransactionCommand(use, summary string, checkArguments cobra.PositionalArgs, run transactionRunner) *cobra.Command {
	var flags clientFlags
	var transactionID string
	var options client.CallOptions
	command := newClientCommand(use, summary, checkArguments, &flags, func(command *cobra.Command, c *client.Client, arguments []string) error {
		if !command.Flags().Changed("id") {
			transactionID = client.NewTransactionID()
		}
		outcome, err := run(command, c.WithOptions(options), arguments, transactionID)
		if outcome.Status != 0 {
			err = cmp.Or(printOutcome(command.OutOrStdout(), transactionID, outcome, flags.isJSON), err)
		}
		return cmp.Or(err, getOutcomeError(transactionID, outcome))
	})
	command.Flags().StringVar(&transactionID, "id", "", "transaction ID, which commits at most once (default: random)")
	command.Flags().BoolVar(&options.Explain, "explain", false, "print the duration of each stage of the commit, and the key that it waited for")
	return command
}

func getOutcomeError(transactionID string, outcome kv.Outcome) error {
	switch outcome.Status {
	case kv.StatusCommitted:
		return nil
	case kv.StatusRefused:
		return fmt.Errorf("this request had no effect (%s), but an earlier one with its ID may have committed: %s", describeRefusal(outcome.Refusal, outcome.RetryAfter), describeRetry(transactionID))
	case kv.StatusUnknown:
		return fmt.Errorf("the transaction may still commit: %s", describeRetry(transactionID))
	default:
		return fmt.Errorf("the transaction was %v, and changed nothing", outcome.Status)
	}
}

func describeRetry(transactionID string) string {
	return fmt.Sprintf("repeat it with --id %[1]s, or run 'puckett outcome --resolve %[1]s'", quoteIfNeeded(transactionID))
}

// maximumFlag is the value of --max.
type maximumFlag int64

func (f *maximumFlag) Set(text string) error {
	maximum, err := parseMaximum(text)
	*f = maximumFlag(maximum)
	return err
}

func (f *maximumFlag) String() string {
	if *f == math.MaxInt64 {
		return noMaximum
	}
	return strconv.FormatInt(int64(*f), 10)
}

func (*maximumFlag) Type() string { return "int" }

// boundFlags are --min and --max.
type boundFlags struct {
	minimum int64
	maximum maximumFlag
}

func (f *boundFlags) addFlags(command *cobra.Command, usagePrefix string) {
	f.maximum = math.MaxInt64
	command.Flags().Int64Var(&f.minimum, "min", 0, usagePrefix+"lowest value of the counter")
	command.Flags().Var(&f.maximum, "max", usagePrefix+"highest value of the counter, or "+noMaximum)
	// The default depends on the row.
	command.Flags().Lookup("max").DefValue = ""
}

// counterFlags are the bounds of a counter that a command creates if its flag isEnabled is set.
type counterFlags struct {
	boundFlags
	isEnabled bool
}

func (f *counterFlags) addFlags(command *cobra.Command, name, usage string) {
	command.Flags().BoolVar(&f.isEnabled, name, false, usage)
	f.boundFlags.addFlags(command, "with --"+name+": ")
}

func (f *counterFlags) hasUnusedBounds(command *cobra.Command) bool {
	return !f.isEnabled && (command.Flags().Changed("min") || command.Flags().Changed("max"))
}

func newAddCommand() *cobra.Command {
	var counter counterFlags
	command := newWriteCommand("add KEY DELTA", "Add to a counter, unless the result is outside its bounds", cobra.ExactArgs(2),
		func(command *cobra.Command, _ *client.Client, arguments []string) ([]kv.Operation, error) {
			if counter.hasUnusedBounds(command) {
				return nil, errors.New("--min and --max need --create")
			}
			delta, err := parseInteger("DELTA", arguments[1])
			if counter.isEnabled {
				return []kv.Operation{kv.AddOrCreate(arguments[0], delta, counter.minimum, int64(counter.maximum))}, err
			}
			return []kv.Operation{kv.Add(arguments[0], delta)}, err
		})
	counter.addFlags(command, "create", "start an absent counter from 0")
	return command
}

func newSetBoundsCommand() *cobra.Command {
	var bounds boundFlags
	var guards guardFlags
	command := newWriteCommand("set-bounds KEY", "Change --min or --max of a counter, and keep its value", cobra.ExactArgs(1),
		func(command *cobra.Command, _ *client.Client, arguments []string) ([]kv.Operation, error) {
			operation := kv.SetBounds(arguments[0], bounds.minimum, int64(bounds.maximum))
			operation.KeepsMin, operation.KeepsMax = !command.Flags().Changed("min"), !command.Flags().Changed("max")
			return guards.guardOperation(command, operation)
		})
	bounds.addFlags(command, "new ")
	guards.addVersionFlag(command)
	return command
}

func newDeleteCommand() *cobra.Command {
	var guards guardFlags
	command := newWriteCommand("delete KEY", "Delete a row", cobra.ExactArgs(1),
		func(command *cobra.Command, _ *client.Client, arguments []string) ([]kv.Operation, error) {
			return guards.guardOperation(command, kv.Delete(arguments[0]))
		})
	guards.addVersionFlag(command)
	return command
}

// guardFlags are the conditions of a put or delete.
type guardFlags struct {
	requiresAbsent bool
	version        string
}

func (f *guardFlags) addVersionFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.version, "if-version", "", "reject unless the row has this version, as printed by 'get --json'")
}

// guardOperation returns the checks of the flags, followed by operation.
func (f *guardFlags) guardOperation(command *cobra.Command, operation kv.Operation) (operations []kv.Operation, err error) {
	if f.requiresAbsent {
		operations = append(operations, kv.CheckAbsent(operation.Key))
	}
	if command.Flags().Changed("if-version") {
		var version kv.Version
		version, err = parseVersion(f.version)
		operations = append(operations, kv.CheckVersion(operation.Key, version))
	}
	return append(operations, operation), err
}
