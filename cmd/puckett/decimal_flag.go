package main

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"

	"github.com/spf13/pflag"
)

// integerTypePattern matches the integer types of pflag. Other values with an integer Type have parsers of their own.
var integerTypePattern = regexp.MustCompile(`^\*pflag\.u?int\d*Value$`)

// decimalValue is an integer flag in base 10. pflag takes the base from the prefix, and so reads 0100 as 64.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	const base = 10
	number, isValid := new(big.Int).SetString(text, base)
	if !isValid {
		return errors.New("expected a decimal integer")
	}
	return v.Value.Set(number.String())
}

// requireDecimalInteger converts flag if it is an integer.
func requireDecimalInteger(flag *pflag.Flag) {
	if integerTypePattern.MatchString(fmt.Sprintf("%T", flag.Value)) {
		flag.Value = decimalValue{flag.Value}
	}
}
