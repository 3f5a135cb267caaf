package main

import (
	"strings"
	"testing"
)

func TestBasePortMustBeAPort(t *testing.T) {
	for _, command := range []string{"cluster init", "restore backup"} {
		for _, port := range []string{"0", "-1", "65536"} {
			root := newRootCommand()
			root.SetArgs(append(strings.Fields(command), t.TempDir(), "--base-port", port))
			expected := "--base-port is " + port
			if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%s: error is %v, expected it to contain %q", command, err, expected)
			}
		}
	}
}
