package main

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"

	api "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/tester/blackbox/verify"
)

// newObservation returns an observation that starts now, in which keys are absent until addRow.
func (r *recorder) newObservation(kind verify.Kind, keys ...string) *verify.Observation {
	o := &verify.Observation{Kind: kind, Interval: verify.Interval{Start: r.getElapsed()}, Counters: map[string]int64{}}
	for _, key := range keys {
		o.Counters[key] = 0
	}
	return o
}

func (r *recorder) addRow(o *verify.Observation, row *api.Row) {
	switch key := row.GetKey(); {
	case strings.HasPrefix(key, r.prefix+orderPrefix):
		id, selections, hasSelections := strings.Cut(row.GetValue(), "\n")
		if o.Orders[id] = true; hasSelections {
			o.OrderSelections[id] = selections
		}
	case strings.HasPrefix(key, r.prefix+cartPrefix):
		o.Counters[key] = 1
	case strings.Contains(key, "}/"+coachInfix):
		// Its bytes are ASCII.
		verify.SetCoachCounters(o.Counters, key, []byte(row.GetValue()))
	default:
		o.Counters[key] = row.GetCounter().GetValue()
	}
}

// readCounters returns nil if the call fails.
func (r *recorder) readCounters(ctx context.Context, keys ...string) *api.ReadResponse {
	o := r.newObservation(verify.KindRead, keys...)
	response, err := callNode(ctx, r.nodes, storeClient.Read, &api.ReadRequest{Keys: keys})
	if err == nil {
		o.End, o.Timestamp = r.getElapsed(), response.GetTimestamp()
		for _, row := range response.GetRows() {
			r.addRow(o, row)
		}
		r.addObservation(o)
	}
	return response
}

func (r *recorder) readBounds(ctx context.Context, keys ...string) {
	o := r.newObservation(verify.KindBounds)
	if r.loadBounds(ctx, o, keys) == nil {
		o.End = r.getElapsed()
		r.addObservation(o)
	}
}

// loadBounds replaces the bounds of o by those of keys, unless the call fails.
func (r *recorder) loadBounds(ctx context.Context, o *verify.Observation, keys []string) error {
	response, err := callNode(ctx, r.nodes, storeClient.GetBounds, &api.GetBoundsRequest{Keys: keys})
	if err != nil {
		return err
	}
	o.Bounds, o.MissingKeys = map[string]verify.Range{}, nil
	for _, bounds := range response.GetBounds() {
		o.Bounds[bounds.GetKey()] = verify.Range{Lowest: bounds.GetLowest(), Highest: bounds.GetHighest()}
		if bounds.GetMayBeMissing() {
			o.MissingKeys = append(o.MissingKeys, bounds.GetKey())
		}
	}
	return nil
}

// scanner fills an observation from nodes, with each page from another one. Its snapshot may be empty.
type scanner struct {
	*verify.Observation
	recorder *recorder
	nodes    *nodePool
	snapshot string
}

func (r *recorder) newScanner(nodes *nodePool, kind verify.Kind) *scanner {
	s := &scanner{Observation: r.newObservation(kind, r.listKeys(ampleStock, scarceStock, wallets, registers)...), recorder: r, nodes: nodes}
	s.Orders, s.OrderSelections = map[string]bool{}, map[string]string{}
	return s
}

func (s *scanner) scanRows(ctx context.Context, prefix string) error {
	request, previousKey := &api.ScanRequest{Prefix: s.recorder.prefix + prefix, Snapshot: s.snapshot, Reverse: rand.IntN(2) == 0}, ""
	if prefix != "" {
		request.Limit = 100
	}
	for {
		page, err := callUntilSuccess(ctx, s.nodes, storeClient.Scan, request)
		for _, row := range page.GetRows() {
			isInOrder := previousKey == "" || row.GetKey() != previousKey && row.GetKey() < previousKey == request.Reverse
			if !isInOrder || !strings.HasPrefix(row.GetKey(), request.Prefix) {
				s.recorder.addMalformedAnswer("a scan of %q returned %q after %q", request.Prefix, row.GetKey(), previousKey)
			}
			s.recorder.addRow(s.Observation, row)
			previousKey = row.GetKey()
		}
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return err
		}
	}
}

func (s *scanner) scanHolds(ctx context.Context) error {
	request := &api.ScanHoldsRequest{Snapshot: s.snapshot}
	s.ActiveHolds = map[string]map[string]int64{}
	for {
		page, err := callUntilSuccess(ctx, s.nodes, storeClient.ScanHolds, request)
		for _, hold := range page.GetHolds() {
			reversal := map[string]int64{}
			for _, operation := range hold.GetOtherReversals() {
				addReturnDeltas(reversal, operation)
			}
			for _, addition := range hold.GetReversal() {
				if reversal[addition.GetKey()] = addition.GetDelta(); strings.HasPrefix(addition.GetKey(), s.recorder.prefix) {
					s.ActiveHolds[hold.GetTransactionId()] = reversal
				}
			}
		}
		if request.PageToken = page.GetNextPageToken(); request.PageToken == "" {
			return err
		}
	}
}

// readSnapshot opens a snapshot, calls read, and scans the active holds.
func (s *scanner) readSnapshot(ctx context.Context, read func() error) error {
	opened, err := callUntilSuccess(ctx, s.nodes, storeClient.OpenSnapshot, &api.OpenSnapshotRequest{})
	if err != nil {
		return err
	}
	s.End, s.Timestamp, s.snapshot = s.recorder.getElapsed(), opened.GetTimestamp(), opened.GetSnapshot()
	err = errors.Join(read(), s.scanHolds(ctx))
	// Only four snapshots can be open, so this outlasts ctx.
	_, closeErr := callUntilSuccess(context.WithoutCancel(ctx), s.nodes, storeClient.CloseSnapshot, &api.CloseSnapshotRequest{Snapshot: s.snapshot})
	return errors.Join(err, closeErr)
}

// readAllRows returns a snapshot of the run's rows and holds in the cluster of nodes.
func (r *recorder) readAllRows(ctx context.Context, nodes *nodePool, kind verify.Kind) (*verify.Observation, error) {
	s := r.newScanner(nodes, kind)
	return s.Observation, s.readSnapshot(ctx, func() error { return s.scanRows(ctx, "") })
}
