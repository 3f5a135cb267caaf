package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// allowsEmptyAnnotation marks a flag for which the empty string is a valid value.
const allowsEmptyAnnotation = "allows-empty"

// nonEmptyValue refuses the empty string, to which an unset shell variable expands. A command would treat it as an omitted flag.
type nonEmptyValue struct{ pflag.Value }

func (v nonEmptyValue) Set(text string) error {
	if text == "" {
		return errors.New("expected a non-empty value")
	}
	return v.Value.Set(text)
}

// allowEmptyValues exempts the flags of command with flagNames from requireNonEmptyValue.
func allowEmptyValues(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		cobra.CheckErr(command.Flags().SetAnnotation(name, allowsEmptyAnnotation, nil))
	}
}

// requireNonEmptyValue converts flag if it is a string or a comma-separated list of strings.
func requireNonEmptyValue(flag *pflag.Flag) {
	_, allowsEmpty := flag.Annotations[allowsEmptyAnnotation]
	if valueType := flag.Value.Type(); allowsEmpty || valueType != "string" && valueType != "stringSlice" {
		return
	}
	flag.Value = nonEmptyValue{flag.Value}
	// The help omits the default "[]" only for the types of pflag.
	if flag.DefValue == "[]" {
		flag.DefValue = ""
	}
}
