package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
)

// clientFlags are the flags of every command that calls a cluster.
type clientFlags struct {
	clusterPath string
	isJSON      bool
	timeout     time.Duration
	loopCount   int
}

func (f *clientFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.clusterPath, "cluster", "", "cluster `FILE` or its directory (default $"+clusterfile.PathVariable+")")
	flags.BoolVar(&f.isJSON, "json", false, "print JSON, one object per line")
}

func (f *clientFlags) getClusterPath() (string, error) {
	if path := cmp.Or(f.clusterPath, os.Getenv(clusterfile.PathVariable)); path != "" {
		return path, nil
	}
	return "", fmt.Errorf("no cluster is given: pass --cluster FILE or set %s", clusterfile.PathVariable)
}

// clientAction is the body of a client command.
type clientAction func(command *cobra.Command, c *client.Client, arguments []string) error

// newClientCommand returns a command that opens a client for action. Unlike cobra, it takes a
// negative number for an argument, not for a flag.
func newClientCommand(use, summary string, checkArguments cobra.PositionalArgs, flags *clientFlags, action clientAction) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, DisableFlagParsing: true}
	command.RunE = func(command *cobra.Command, tokens []string) error {
		arguments, err := parseFlags(command, tokens)
		if err != nil {
			return command.FlagErrorFunc()(command, err)
		}
		if isHelpRequested(command) {
			return cmp.Or(command.Help(), checkHelpArguments(command, arguments))
		}
		if checkArguments(command, arguments) != nil {
			return fmt.Errorf("%d arguments, expected '%s %s'", len(arguments), command.Parent().CommandPath(), use)
		}
		if err := checkLocalPaths(command, arguments); err != nil {
			return err
		}
		c, err := flags.openClient()
		if err != nil {
			return err
		}
		defer c.Close()
		return explainRefusal(action(command, c, arguments))
	}
	flags.addFlags(command)
	command.Flags().DurationVar(&flags.timeout, "timeout", client.DefaultTimeout, "longest wait for one request, including retries")
	return command
}

func (f *clientFlags) openClient() (*client.Client, error) {
	if f.timeout <= 0 {
		return nil, fmt.Errorf("--timeout is %v, expected a positive duration", f.timeout)
	}
	path, err := f.getClusterPath()
	if err != nil {
		return nil, err
	}
	return client.Open(path, client.Config{Timeout: f.timeout, LoopCount: f.loopCount})
}

// parseFlags sets the command's flags from tokens, and returns the other tokens.
func parseFlags(command *cobra.Command, tokens []string) (arguments []string, err error) {
	for len(tokens) > 0 && err == nil {
		token, tokenCount := tokens[0], 1
		_, numberErr := strconv.ParseFloat(token, 64)
		switch {
		case token == "--":
			return append(arguments, tokens[1:]...), nil
		case token == "-" || !strings.HasPrefix(token, "-") || numberErr == nil:
			arguments = append(arguments, token)
		default:
			if isFlagWithValue(command, token) {
				tokenCount = min(2, len(tokens))
			}
			err = command.Flags().Parse(tokens[:tokenCount])
		}
		tokens = tokens[tokenCount:]
	}
	return arguments, err
}

func explainRefusal(err error) error {
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		return fmt.Errorf("%w (%s)", err, describeRefusal(refused.Reason, refused.RetryAfter))
	}
	return err
}
