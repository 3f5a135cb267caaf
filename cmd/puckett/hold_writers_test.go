package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/internal/ops/cluster/clustertest"
	"github.com/puckett-rail/puckett/internal/tester/clienttest"
	"github.com/puckett-rail/puckett/kv"
)

// heldRowType is the kind of row that a hold has changed.
type heldRowType int

const (
	heldCounter heldRowType = iota
	heldCoach
	heldPut
)

// holdKind is one reversible operation. create is nil if the hold needs an absent row.
type holdKind struct {
	name         string
	rowType      heldRowType
	create, take func(key string) kv.Operation
}

func listHoldKinds() []holdKind {
	createCounter := func(key string) kv.Operation { return kv.PutCounter(key, 10, 0, 100) }
	createCoach := func(key string) kv.Operation { return kv.Put(key, []byte("0000")) }
	return []holdKind{
		{"add", heldCounter, createCounter, func(key string) kv.Operation { return kv.Add(key, -4) }},
		{"add_or_create", heldCounter, nil, func(key string) kv.Operation { return kv.AddOrCreate(key, 6, 0, 100) }},
		{"add_first", heldCounter, createCounter, func(key string) kv.Operation { return kv.AddFirst([]string{key}, -4) }},
		{"claim_bits", heldCoach, createCoach, func(key string) kv.Operation { return kv.ClaimBits([]string{key}, 8, 1, 1, 0) }},
		{"claim_units", heldCoach, createCoach, func(key string) kv.Operation { return kv.ClaimUnits(key, 8, 1, []int{0}) }},
		{"held_put", heldPut, nil, func(key string) kv.Operation { return kv.PutHeld(key, []byte("1000")) }},
	}
}

// heldRow is a row with an active hold. Each writer stores the value that the row has, on which the reversal would fit.
type heldRow struct {
	*testing.T
	client           *client.Client
	clusterPath, key string
	row              kv.Row
}

func (r *heldRow) buildPut() kv.Operation {
	if r.row.Kind == kv.RowCounter {
		return kv.PutCounter(r.key, r.row.Counter, r.row.Min, r.row.Max)
	}
	return kv.Put(r.key, r.row.Value)
}

// buildSet is buildPut, except that it keeps the bounds of a counter.
func (r *heldRow) buildSet() kv.Operation {
	if r.row.Kind == kv.RowCounter {
		return kv.SetCounter(r.key, r.row.Counter)
	}
	return r.buildPut()
}

func (r *heldRow) commitOperations(operations ...kv.Operation) error {
	clienttest.Commit(r.T, r.client, operations...)
	return nil
}

func (r *heldRow) runCommand(input string, arguments ...string) error {
	root := newRootCommand()
	root.SetIn(strings.NewReader(input))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return executeCommand(r.Context(), root, append(arguments, "--cluster", r.clusterPath))
}

func (r *heldRow) runPut(flags ...string) error {
	if r.row.Kind == kv.RowCounter {
		return r.runCommand("", append([]string{"put", r.key, fmt.Sprint(r.row.Counter), "--counter"}, flags...)...)
	}
	return r.runCommand("", append([]string{"put", r.key, string(r.row.Value)}, flags...)...)
}

func (r *heldRow) runImport(flags ...string) error {
	input := fmt.Sprintf("key,value\n%s,%s\n", r.key, r.row.Value)
	if r.row.Kind == kv.RowCounter {
		input = fmt.Sprintf("key,counter\n%s,%d\n", r.key, r.row.Counter)
	}
	return r.runCommand(input, append([]string{"import", "-", "--format", "csv"}, flags...)...)
}

// runTransaction writes before, reads the row, which must have its value, and writes after.
func (r *heldRow) runTransaction(read func(*client.Txn, ...string) ([]kv.Row, error), before, after []kv.Operation) error {
	outcome, err := r.client.Transact(r.Context(), client.NewTransactionID(), func(txn *client.Txn) error {
		txn.Write(before...)
		rows, err := read(txn, r.key)
		if err == nil && (rows[0].Counter != r.row.Counter || rows[0].Max != r.row.Max || string(rows[0].Value) != string(r.row.Value)) {
			r.Errorf("the transaction read %+v, expected %+v", rows[0], r.row)
		}
		txn.Write(after...)
		return err
	})
	if err == nil && outcome.Status != kv.StatusCommitted {
		r.Errorf("the transaction has outcome %+v, expected a commit", outcome)
	}
	return err
}

// holdEffect is what a writer does to a hold.
type holdEffect string

const (
	holdKept     holdEffect = "kept"
	rowReplaced  holdEffect = "replaced"
	rowDeleted   holdEffect = "deleted"
	writeRefused holdEffect = "refused"
)

// rowWriter has its effect for each heldRowType. The effect is empty where the writer does not apply.
type rowWriter struct {
	name     string
	expected [3]holdEffect
	write    func(*heldRow) error
}

func listRowWriters() []rowWriter {
	replaces, deletes := [3]holdEffect{rowReplaced, rowReplaced, rowReplaced}, [3]holdEffect{rowDeleted, rowDeleted, rowDeleted}
	keeps, refuses := [3]holdEffect{holdKept, holdKept, holdKept}, [3]holdEffect{writeRefused, writeRefused, writeRefused}
	// The reversal of a held put deletes only the version that the hold wrote.
	updates := [3]holdEffect{holdKept, holdKept, rowReplaced}
	get, getCommitted := (*client.Txn).GetMany, (*client.Txn).GetCommittedRows
	list := func(operations ...kv.Operation) []kv.Operation { return operations }
	return []rowWriter{
		{"put", replaces, func(r *heldRow) error { return r.commitOperations(r.buildPut()) }},
		{"set_counter", replaces, func(r *heldRow) error { return r.commitOperations(r.buildSet()) }},
		{"check_exists, put", replaces, func(r *heldRow) error { return r.commitOperations(kv.CheckExists(r.key), r.buildPut()) }},
		{"check_version, put", updates, func(r *heldRow) error { return r.commitOperations(kv.CheckVersion(r.key, r.row.Version), r.buildPut()) }},
		{"check_version, delete, put", replaces, func(r *heldRow) error {
			return r.commitOperations(kv.CheckVersion(r.key, r.row.Version), kv.Delete(r.key), r.buildPut())
		}},
		{"delete", deletes, func(r *heldRow) error { return r.commitOperations(kv.Delete(r.key)) }},
		{"delete, add_or_create", [3]holdEffect{heldCounter: rowReplaced}, func(r *heldRow) error {
			return r.commitOperations(kv.Delete(r.key), kv.AddOrCreate(r.key, r.row.Counter, 0, 100))
		}},
		{"delete, held put", [3]holdEffect{heldCoach: rowReplaced, heldPut: rowReplaced}, func(r *heldRow) error {
			clienttest.Commit(r.T, r.client, kv.Delete(r.key))
			return r.commitOperations(kv.PutHeld(r.key, r.row.Value), kv.Hold(time.Hour))
		}},
		{"add", [3]holdEffect{heldCounter: holdKept}, func(r *heldRow) error { return r.commitOperations(kv.Add(r.key, 1)) }},
		{"add_first", [3]holdEffect{heldCounter: holdKept}, func(r *heldRow) error { return r.commitOperations(kv.AddFirst([]string{r.key}, 1)) }},
		{"set_bounds", [3]holdEffect{heldCounter: holdKept}, func(r *heldRow) error { return r.commitOperations(kv.SetMax(r.key, 50)) }},
		{"claim_bits", [3]holdEffect{heldCoach: holdKept, heldPut: rowReplaced}, func(r *heldRow) error {
			return r.commitOperations(kv.ClaimBits([]string{r.key}, 8, 1, 1, 0))
		}},
		{"release_bits of other bits", [3]holdEffect{heldCoach: holdKept, heldPut: rowReplaced}, func(r *heldRow) error {
			return r.commitOperations(kv.ReleaseBits(r.key, 8, 0x10, []int{1}))
		}},

		{"Transact: put", replaces, func(r *heldRow) error {
			_, err := r.client.Transact(r.Context(), client.NewTransactionID(), func(txn *client.Txn) error {
				txn.Write(r.buildPut())
				return nil
			})
			return err
		}},
		{"Transact: get, put", updates, func(r *heldRow) error { return r.runTransaction(get, nil, list(r.buildPut())) }},
		{"Transact: get, set_counter", updates, func(r *heldRow) error { return r.runTransaction(get, nil, list(r.buildSet())) }},
		{"Transact: put, get", replaces, func(r *heldRow) error { return r.runTransaction(get, list(r.buildPut()), nil) }},
		{"Transact: put, get, put", replaces, func(r *heldRow) error { return r.runTransaction(get, list(r.buildPut()), list(r.buildPut())) }},
		{"Transact: put, set_counter, get", replaces, func(r *heldRow) error { return r.runTransaction(get, list(r.buildPut(), r.buildSet()), nil) }},
		{"Transact: set_counter, get", [3]holdEffect{heldCounter: writeRefused}, func(r *heldRow) error { return r.runTransaction(get, list(r.buildSet()), nil) }},
		{"Transact: check_version, set_counter, get", updates, func(r *heldRow) error {
			return r.runTransaction(get, list(kv.CheckVersion(r.key, r.row.Version), r.buildSet()), nil)
		}},
		{"Transact: set_counter, committed row", updates, func(r *heldRow) error { return r.runTransaction(getCommitted, list(r.buildSet()), nil) }},

		{"puckett put", replaces, func(r *heldRow) error { return r.runPut() }},
		{"puckett put --redefine", replaces, func(r *heldRow) error { return r.runPut("--redefine") }},
		{"puckett put --if-absent", refuses, func(r *heldRow) error { return r.runPut("--if-absent") }},
		{"puckett put --if-version", updates, func(r *heldRow) error {
			version := r.row.Version
			return r.runPut("--if-version", fmt.Sprintf("%d.%d@%016x", version.Timestamp, version.DeltaCount, version.ClusterID))
		}},
		{"puckett add", [3]holdEffect{heldCounter: holdKept}, func(r *heldRow) error { return r.runCommand("", "add", r.key, "1", "--create") }},
		{"puckett set-bounds", [3]holdEffect{heldCounter: holdKept}, func(r *heldRow) error { return r.runCommand("", "set-bounds", r.key, "--max", "50") }},
		{"puckett delete", deletes, func(r *heldRow) error { return r.runCommand("", "delete", r.key) }},
		{"puckett delete-prefix", deletes, func(r *heldRow) error { return r.runCommand("", "delete-prefix", r.key, "--yes") }},
		{"puckett import", keeps, func(r *heldRow) error { return r.runImport() }},
		{"puckett import --overwrite", refuses, func(r *heldRow) error { return r.runImport("--overwrite") }},
		{"puckett import --overwrite --redefine", refuses, func(r *heldRow) error { return r.runImport("--overwrite", "--redefine") }},
		{"puckett import --overwrite --id", replaces, func(r *heldRow) error { return r.runImport("--overwrite", "--id", "reset") }},
		{"puckett import --overwrite --redefine --id", replaces, func(r *heldRow) error { return r.runImport("--overwrite", "--redefine", "--id", "reset") }},
	}
}

func TestEffectOfEveryWriterOnEveryKindOfHold(t *testing.T) {
	path := clustertest.Start(t, 1).GetConfig().Path
	c := clienttest.Open(t, path)
	for writerIndex, writer := range listRowWriters() {
		for _, kind := range listHoldKinds() {
			if expected := writer.expected[kind.rowType]; expected != "" {
				t.Run(writer.name+"/"+kind.name, func(t *testing.T) {
					t.Parallel()
					key := fmt.Sprintf("%d/%s/row", writerIndex, kind.name)
					if actual, err := measureHoldEffect(&heldRow{T: t, client: c, clusterPath: path, key: key}, kind, writer); actual != expected {
						t.Errorf("the effect is %q with the writer's error %v, expected %q", actual, err, expected)
					}
				})
			}
		}
	}
}

// measureHoldEffect commits a hold whose ID is the row's key, runs writer, and releases the hold. It also returns the error of writer.
func measureHoldEffect(r *heldRow, kind holdKind, writer rowWriter) (holdEffect, error) {
	if kind.create != nil {
		clienttest.Commit(r.T, r.client, kind.create(r.key))
	}
	hold, err := r.client.Commit(r.Context(), r.key, kind.take(r.key), kv.Hold(time.Hour))
	result, readErr := r.client.Read(r.Context(), r.key)
	if hold.Status != kv.StatusCommitted || readErr != nil {
		r.Fatalf("the hold has outcome %+v and error %v, and the read has error %v", hold, err, readErr)
	}
	r.row = result.Rows[0]
	writeErr := writer.write(r)
	release, err := r.client.Commit(r.Context(), client.NewTransactionID(), kv.ReleaseHold(r.key))
	switch reason := release.Failure.Reason; {
	case release.Status == kv.StatusCommitted && writeErr != nil:
		return writeRefused, writeErr
	case release.Status == kv.StatusCommitted:
		return holdKept, nil
	case writeErr == nil && (reason == kv.FailureCounterReplaced || reason == kv.FailureRowReplaced):
		return rowReplaced, nil
	case writeErr == nil && reason == kv.FailureRowAbsent:
		return rowDeleted, nil
	default:
		return holdEffect(fmt.Sprintf("release with outcome %+v and error %v", release, err)), writeErr
	}
}
