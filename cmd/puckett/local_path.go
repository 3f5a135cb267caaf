package main

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var (
	// pathPlaceholderPattern matches the placeholders of a command's Use, and of a flag's usage, that stand for a local path.
	pathPlaceholderPattern = regexp.MustCompile(`^\[?(\w*DIR|FILE|HISTORY|WORKLOAD)\b`)
	// remotePathPattern matches a URL, and the HOST:/PATH of rsync. As a local path, either would name a directory such as "s3:".
	remotePathPattern = regexp.MustCompile(`^[^/]+:/`)
)

// checkLocalPaths fails if an argument or a flag of command that names a file or a directory has a remote location.
func checkLocalPaths(command *cobra.Command, arguments []string) (err error) {
	if placeholders := strings.Fields(command.Use)[1:]; len(placeholders) > 0 {
		for index, argument := range arguments {
			// The last placeholder may repeat.
			placeholder := placeholders[min(index, len(placeholders)-1)]
			err = cmp.Or(err, checkLocalPath(strings.Trim(placeholder, "[]."), placeholder, argument))
		}
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		placeholder, _ := pflag.UnquoteUsage(flag)
		err = cmp.Or(err, checkLocalPath("--"+flag.Name, placeholder, flag.Value.String()))
	})
	return err
}

func checkLocalPath(parameterName, placeholder, value string) error {
	if !pathPlaceholderPattern.MatchString(placeholder) || !remotePathPattern.MatchString(value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected a local path: URLs and remote locations are not supported; a local path of this form must begin with ./", parameterName, value)
}
