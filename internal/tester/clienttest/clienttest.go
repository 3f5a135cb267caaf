// Package clienttest has helpers for tests that use the SDK against a real cluster.
package clienttest

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// Open returns a client of the cluster file at path, which is closed with the test. Its timeout
// allows for a slow machine.
func Open(tb testing.TB, path string) *client.Client {
	tb.Helper()
	c, err := client.Open(path, client.Config{Timeout: time.Minute, LoopCount: 2})
	if err != nil {
		tb.Fatalf("open client: %v", err)
	}
	tb.Cleanup(c.Close)
	return c
}

// Commit commits operations under a random ID, or fails the test.
func Commit(tb testing.TB, c *client.Client, operations ...kv.Operation) kv.Outcome {
	tb.Helper()
	outcome, err := c.Commit(tb.Context(), rand.Text(), operations...)
	if err != nil || outcome.Status != kv.StatusCommitted {
		tb.Fatalf("commit: outcome %+v, error %v", outcome, err)
	}
	return outcome
}

// RequireCounter fails the test unless key is a counter with the expected value.
func RequireCounter(tb testing.TB, c *client.Client, key string, expected int64) {
	tb.Helper()
	result, err := c.Read(tb.Context(), key)
	if err != nil || result.Rows[0].Kind != kv.RowCounter || result.Rows[0].Counter != expected {
		tb.Fatalf("read %q: rows %+v, error %v; expected the counter %d", key, result.Rows, err, expected)
	}
}
