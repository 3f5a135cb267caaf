// Package strictyaml decodes the YAML files that users write, and ignores no part of them.
package strictyaml

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Decode sets the fields of target that content names. It fails unless content is exactly one
// document without unknown or repeated fields, and without a number that a leading zero would make octal.
func Decode[T any](content []byte, target *T) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); errors.Is(err, io.EOF) {
		return errors.New("the file is empty")
	} else if err != nil {
		return err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return errors.New("the file has more than one YAML document")
	}
	var root yaml.Node
	if err := yaml.Unmarshal(content, &root); err != nil {
		return err
	}
	return checkNoOctalNumber[T](&root, &root)
}

// octalPattern matches the integers whose value the decoder changes because of a leading zero.
var octalPattern = regexp.MustCompile(`^[-+]?0+[1-7][0-7]+$`)

// checkNoOctalNumber checks element and its descendants. root is a valid T.
func checkNoOctalNumber[T any](root, element *yaml.Node) error {
	if element.Kind == yaml.ScalarNode && octalPattern.MatchString(strings.ReplaceAll(element.Value, "_", "")) {
		// A text field, such as a directory name, keeps the zeros. Only such a field accepts a string.
		element.SetString(element.Value)
		if root.Decode(new(T)) != nil {
			return fmt.Errorf("line %d: the number %s has a leading zero, which would make it octal: remove the zero", element.Line, element.Value)
		}
	}
	for _, child := range element.Content {
		if err := checkNoOctalNumber[T](root, child); err != nil {
			return err
		}
	}
	return nil
}
