package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

func TestReadRoleCannotDelayWriters(t *testing.T) {
	config := clustertest.StartLayout(t, clusterfile.Layout{ShardCount: 1, ForceTLS: true}).GetConfig()
	t.Setenv(pki.TokenFileVariable, config.GetTokenDirectory().GetRolePath(wire.RoleRead))
	c := clienttest.Open(t, config.Path)
	if _, err := c.Read(t.Context(), "key"); err != nil {
		t.Fatal(err)
	}
	if _, _, err := c.Fetch(t.Context(), nil, "key"); !errors.Is(err, client.ErrDenied) {
		t.Errorf("Fetch has error %v, expected %v", err, client.ErrDenied)
	}

	// One read fills this queue.
	small, err := client.Open(config.Path, client.Config{MaxQueuedBytes: 400, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer small.Close()
	// A check that a slow shard does not answer in time lets the timestamp pass, so each attempt has a higher one.
	for attempt := uint64(1); !errors.Is(err, kv.ErrInvalid); attempt++ {
		if _, err = small.WithOptions(client.CallOptions{MinTimestamp: attempt << 30}).Read(t.Context(), "key"); attempt > 20 {
			t.Fatalf("a read with a timestamp from the future has error %v, expected %v", err, kv.ErrInvalid)
		}
	}
}
