package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// operationSyntax is one kind of operation on the command line of 'puckett commit'.
type operationSyntax struct {
	// usage is the name followed by one placeholder for each argument.
	usage string
	build func(key string, arguments []string) (kv.Operation, error)
}

func getOperationSyntaxes() []operationSyntax {
	newKeyBuilder := func(build func(string) kv.Operation) func(string, []string) (kv.Operation, error) {
		return func(key string, _ []string) (kv.Operation, error) { return build(key), nil }
	}
	return []operationSyntax{
		{"put KEY VALUE", func(key string, arguments []string) (kv.Operation, error) {
			return kv.Put(key, []byte(arguments[0])), nil
		}},
		{"put_zeros KEY BYTE_COUNT", buildPutZeros},
		{"put_counter KEY VALUE MIN MAX", newBoundedCounterBuilder(kv.PutCounter)},
		{"set_counter KEY VALUE", newIntegerBuilder("VALUE", kv.SetCounter)},
		{"set_bounds KEY MIN MAX", func(key string, arguments []string) (kv.Operation, error) {
			minimum, maximum, err := parseBounds(arguments)
			return kv.SetBounds(key, minimum, maximum), err
		}},
		{"add KEY DELTA", newIntegerBuilder("DELTA", kv.Add)},
		{"add_or_create KEY DELTA MIN MAX", newBoundedCounterBuilder(kv.AddOrCreate)},
		{"add_first KEYS DELTA", buildAddFirst},
		{"claim_bits KEYS UNIT_BITS MASK COUNT GROUP_SIZE", buildClaimBits},
		{"claim_units KEY UNIT_BITS MASK UNITS", newExactBitsBuilder(kv.ClaimUnits)},
		{"release_bits KEY UNIT_BITS MASK UNITS", newExactBitsBuilder(kv.ReleaseBits)},
		{"delete KEY", newKeyBuilder(kv.Delete)},
		{"check_exists KEY", newKeyBuilder(kv.CheckExists)},
		{"check_absent KEY", newKeyBuilder(kv.CheckAbsent)},
		{"check_version KEY VERSION", func(key string, arguments []string) (kv.Operation, error) {
			version, err := parseVersion(arguments[0])
			return kv.CheckVersion(key, version), err
		}},
		{"hold TIMEOUT", func(text string, _ []string) (kv.Operation, error) {
			timeout, err := time.ParseDuration(text)
			return kv.Hold(timeout), err
		}},
		{"extend_hold HOLD_ID TIMEOUT", func(holdID string, arguments []string) (kv.Operation, error) {
			timeout, err := time.ParseDuration(arguments[0])
			return kv.ExtendHold(holdID, timeout), err
		}},
		{"confirm_hold HOLD_ID", newKeyBuilder(kv.ConfirmHold)},
		{"release_hold HOLD_ID", newKeyBuilder(kv.ReleaseHold)},
	}
}

func newBoundedCounterBuilder(build func(key string, number, minimum, maximum int64) kv.Operation) func(string, []string) (kv.Operation, error) {
	return func(key string, arguments []string) (kv.Operation, error) {
		number, numberErr := parseInteger("the number", arguments[0])
		minimum, maximum, boundsErr := parseBounds(arguments[1:])
		return build(key, number, minimum, maximum), cmp.Or(numberErr, boundsErr)
	}
}

func newIntegerBuilder(name string, build func(key string, number int64) kv.Operation) func(string, []string) (kv.Operation, error) {
	return func(key string, arguments []string) (kv.Operation, error) {
		number, err := parseInteger(name, arguments[0])
		return build(key, number), err
	}
}

// parseBounds converts the arguments MIN and MAX.
func parseBounds(arguments []string) (minimum, maximum int64, _ error) {
	minimum, minimumErr := parseInteger("MIN", arguments[0])
	maximum, maximumErr := parseMaximum(arguments[1])
	return minimum, maximum, cmp.Or(minimumErr, maximumErr)
}

// noMaximum is the MAX of a counter without an upper bound.
const noMaximum = "none"

func parseMaximum(text string) (int64, error) {
	if text == noMaximum {
		return math.MaxInt64, nil
	}
	return parseInteger("MAX", text)
}

func newCommitCommand() *cobra.Command {
	command := newWriteCommand("commit OPERATION...", "Apply several operations atomically and in order", cobra.MinimumNArgs(1),
		func(_ *cobra.Command, _ *client.Client, tokens []string) ([]kv.Operation, error) {
			return parseOperations(tokens)
		})
	lines := []string{command.Short + ".\n\nput and put_counter replace a row whole; set_counter keeps a counter's bounds.\nMAX may be 'none'. hold reverses the transaction's additions and claims after TIMEOUT, such as 10m,\nunless another one extends, confirms or releases it by its ID. The operations are:\n"}
	for _, syntax := range getOperationSyntaxes() {
		lines = append(lines, "  "+syntax.usage)
	}
	command.Long = strings.Join(append(lines, selectionHelp), "\n")
	command.Example = "  puckett commit --id order-17 add s/12/3 -2 add w/alice -5000 put 'order/{order-17}' '2 seats'\n" +
		"  puckett commit --id order-19 claim_bits 'coach/{t7}/1,coach/{t7}/2' 16 0b1110 2 4 add w/alice -5000\n" +
		"  puckett commit --id cart-18 add s/12/3 -2 hold 10m\n" +
		"  puckett commit --id order-18 confirm_hold cart-18 add w/alice -5000"
	return command
}

func parseOperations(tokens []string) (operations []kv.Operation, err error) {
	syntaxes := getOperationSyntaxes()
	for len(tokens) > 0 {
		index := slices.IndexFunc(syntaxes, func(syntax operationSyntax) bool { return strings.Fields(syntax.usage)[0] == tokens[0] })
		if index < 0 {
			return nil, fmt.Errorf("operations[%d]: %q is not an operation; see 'puckett commit --help'", len(operations), tokens[0])
		}
		syntax := syntaxes[index]
		tokenCount := len(strings.Fields(syntax.usage))
		if len(tokens) < tokenCount {
			return nil, fmt.Errorf("operations[%d]: %d arguments, expected '%s'", len(operations), len(tokens)-1, syntax.usage)
		}
		operation, err := syntax.build(tokens[1], tokens[2:tokenCount])
		if err == nil {
			tokens, err = parseModifiers(&operation, tokens[tokenCount:])
		}
		if err != nil {
			return nil, fmt.Errorf("operations[%d] (%s): %w", len(operations), syntax.usage, err)
		}
		operations = append(operations, operation)
	}
	return operations, nil
}

func parseInteger(name, text string) (int64, error) {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is %q, expected a 64-bit integer", name, text)
	}
	return number, nil
}

// parseVersion is the inverse of formatVersion.
func parseVersion(text string) (kv.Version, error) {
	rowText, clusterText, _ := strings.Cut(text, "@")
	clusterID, clusterErr := strconv.ParseUint(clusterText, 16, 64)
	timestampText, countText, _ := strings.Cut(rowText, ".")
	timestamp, timestampErr := strconv.ParseUint(timestampText, 10, 64)
	deltaCount, countErr := strconv.ParseUint(countText, 10, 64)
	if cmp.Or(timestampErr, countErr, clusterErr) != nil {
		return kv.Version{}, fmt.Errorf("version is %q, expected TIMESTAMP.DELTA_COUNT@CLUSTER_ID as printed by 'get --json'", text)
	}
	return kv.Version{Timestamp: timestamp, DeltaCount: deltaCount, ClusterID: clusterID}, nil
}
