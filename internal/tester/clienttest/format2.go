package clienttest

import (
	"errors"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// RequireFormat2Content checks the rows, outcomes, holds and expired IDs that internal/node/testdata/write-format-2.sh
// wrote. It releases the active holds.
func RequireFormat2Content(tb testing.TB, c *client.Client) {
	tb.Helper()
	for _, suffix := range []string{"-1", "-2"} {
		releaseFormat2Hold(tb, c, "active"+suffix)
		requireFormat2Outcomes(tb, c, suffix)
		result, err := c.Read(tb.Context(), "seats"+suffix, "wallet"+suffix, "note"+suffix, "deleted"+suffix)
		for index := range result.Rows {
			result.Rows[index].Version, result.Rows[index].CreationTimestamp = kv.Version{}, 0
		}
		expected := []kv.Row{
			{Kind: kv.RowCounter, Counter: 95, Max: 200},
			{Kind: kv.RowCounter, Counter: 470, Min: -50, Max: math.MaxInt64},
			{Kind: kv.RowBytes, Value: []byte("text")},
			{},
		}
		if err != nil || !reflect.DeepEqual(result.Rows, expected) {
			tb.Errorf("rows with suffix %s are %+v with error %v, expected %+v", suffix, result.Rows, err, expected)
		}
	}
	const idOf2020 = "016f5e66-e800-7000-8000-000000000000"
	if outcome, err := c.Commit(tb.Context(), idOf2020, kv.Put("late", nil)); !errors.Is(err, client.ErrIDExpired) {
		tb.Errorf("an expired ID has outcome %+v and error %v, expected ErrIDExpired", outcome, err)
	}
}

// releaseFormat2Hold accepts an expiry after the deadline, since no hold lasts as long as the test data.
func releaseFormat2Hold(tb testing.TB, c *client.Client, holdID string) {
	tb.Helper()
	_, releaseErr := c.Commit(tb.Context(), "end-"+holdID, kv.ReleaseHold(holdID))
	outcome, err := c.GetOutcome(tb.Context(), holdID)
	if err = errors.Join(releaseErr, err); err != nil || outcome.Hold == nil {
		tb.Fatalf("hold %s has outcome %+v and error %v", holdID, outcome, err)
	}
	if hold := outcome.Hold; hold.State != kv.HoldReleased && (hold.State != kv.HoldExpired || time.Now().Before(hold.Deadline)) {
		tb.Errorf("hold %s has status %+v, expected that it was released, or expired after its deadline", holdID, hold)
	}
}

func requireFormat2Outcomes(tb testing.TB, c *client.Client, suffix string) {
	tb.Helper()
	for name, expected := range map[string]kv.HoldState{"confirmed": kv.HoldConfirmed, "released": kv.HoldReleased, "expired": kv.HoldExpired} {
		if outcome, err := c.GetOutcome(tb.Context(), name+suffix); err != nil || outcome.Hold == nil || outcome.Hold.State != expected {
			tb.Errorf("hold %s has outcome %+v and error %v, expected %v", name+suffix, outcome, err, expected)
		}
	}
	// A duplicate proves that the request hash is unchanged too.
	seats, wallet := "seats"+suffix, "wallet"+suffix
	for name, operations := range map[string][]kv.Operation{
		"buy":      {kv.Add(seats, -1), kv.Add(wallet, -30), kv.Delete("deleted" + suffix)},
		"oversell": {kv.Add(seats, -100)},
		"active":   {kv.Add(seats, -2), kv.Add(wallet, -60), kv.Hold(720 * time.Hour)},
		"confirm":  {kv.ConfirmHold("confirmed" + suffix)},
		"release":  {kv.ReleaseHold("released" + suffix)},
	} {
		outcome, err := c.Commit(tb.Context(), name+suffix, operations...)
		if err != nil || !outcome.IsDuplicate || (outcome.Status == kv.StatusCommitted) == (name == "oversell") {
			tb.Errorf("transaction %s has outcome %+v and error %v, expected its recorded outcome", name+suffix, outcome, err)
		}
	}
}
