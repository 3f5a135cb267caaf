package operator

import (
	"errors"
	"fmt"
	"strings"

	"github.com/puckett-rail/puckett/client"
)

// tokens has the secrets of the tokens that a fixture has added.
type tokens struct {
	activeName, activeSecret string
	revokedSecrets           []string
}

// rotateToken adds a token, and revokes the previous one. Without agents, the first copy is the one that changes tokens.
func (f *fixture) rotateToken(directory, name string) {
	f.Helper()
	if !f.hasAgents {
		directory = f.copies[0]
	}
	// A name cannot be used again, so each attempt has its own.
	var addition *process
	f.repeatUntilSuccess(func() error {
		name += "a"
		addition = f.startCommand("cluster", "token", "add", directory, name, "--role", "read")
		return f.updateCopyAfterFailure(directory, addition.waitForExit())
	})
	if f.activeName != "" {
		f.repeatUntilSuccess(func() error {
			f.distributeTokens()
			return f.updateCopyAfterFailure(directory, f.runCommand("cluster", "token", "revoke", directory, f.activeName))
		})
		f.revokedSecrets = append(f.revokedSecrets, f.activeSecret)
	}
	f.distributeTokens()
	for line := range strings.Lines(addition.output) {
		if words := strings.Fields(line); len(words) == 1 {
			f.activeName, f.activeSecret = name, words[0]
		}
	}
	if f.activeName != name {
		f.Fatalf("`token add` printed %q, expected a line with only the secret", addition.output)
	}
}

func (f *fixture) updateCopyAfterFailure(directory string, err error) error {
	if err != nil {
		f.updateCopy(directory)
	}
	return err
}

// distributeTokens also covers the other copies, from which new machines get their credentials.
func (f *fixture) distributeTokens() {
	if f.hasAgents {
		return
	}
	for _, directory := range f.copies[1:] {
		requireNoError(f.T, copyFile(f.copies[0], directory, tokensPath))
	}
	requireNoError(f.T, f.runOnMachines(func(m *machine) error { return copyFile(f.copies[0], m.getDirectory(), tokensPath) }))
}

// verifyTokens requires that the cluster refuses each revoked token, and accepts the active one.
func (f *fixture) verifyTokens() {
	f.Helper()
	for index, secret := range f.revokedSecrets {
		f.waitUntil(func() error {
			err := f.readWithToken(secret)
			if err == nil {
				f.Fatalf("a read with revoked token number %d has succeeded", index+1)
			} else if errors.Is(err, client.ErrDenied) {
				return nil
			}
			return fmt.Errorf("a read with revoked token number %d has failed without a denial: %w", index+1, err)
		})
	}
	if f.activeSecret != "" {
		f.waitUntil(func() error { return f.readWithToken(f.activeSecret) })
	}
}

func (f *fixture) readWithToken(secret string) error {
	store, err := client.Open(f.currentCopy, client.Config{Token: secret})
	if err != nil {
		return err
	}
	defer store.Close()
	_, err = store.Read(f.Context(), formatAccountKey(0))
	return err
}
