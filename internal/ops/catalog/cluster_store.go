package catalog

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/puckett-rail/puckett/client"
	"github.com/puckett-rail/puckett/kv"
)

// documentKey is the row with the document, as gzip of the result of Encode.
const documentKey = "catalog"

// ClusterStore is the Store of a managed cluster. Client is a client of the catalog's own cluster.
type ClusterStore struct{ Client *client.Client }

// Load implements Store.
func (s ClusterStore) Load(ctx context.Context) (*Document, error) {
	document, _, err := s.readRow(ctx)
	return document, err
}

func (s ClusterStore) readRow(ctx context.Context) (*Document, kv.Version, error) {
	result, err := s.Client.Read(ctx, documentKey)
	if err != nil {
		return nil, kv.Version{}, fmt.Errorf("read the catalog: %w", err)
	}
	row := result.Rows[0]
	if !row.Exists() {
		return nil, kv.Version{}, ErrNotFound
	}
	var content []byte
	reader, err := gzip.NewReader(bytes.NewReader(row.Value))
	if err == nil {
		content, err = io.ReadAll(io.LimitReader(reader, MaxEncodedBytes))
	}
	if err != nil {
		return nil, kv.Version{}, fmt.Errorf("decompress the catalog: %w", err)
	}
	document, err := Decode(content)
	return document, row.Version, err
}

// CompareAndSwap implements Store.
func (s ClusterStore) CompareAndSwap(ctx context.Context, next *Document) error {
	return s.SwapOnce(ctx, client.NewTransactionID(), next)
}

// SwapOnce is CompareAndSwap as the transaction with transactionID. After an unknown outcome, a call with the same
// arguments on any client returns that of the first, or makes the change.
func (s ClusterStore) SwapOnce(ctx context.Context, transactionID string, next *Document) error {
	current, rowVersion, err := s.readRow(ctx)
	if err != nil {
		return err
	}
	stored, err := prepareSwap(current, next)
	if errors.Is(err, ErrConflict) {
		err = s.ResolveConflict(ctx, transactionID)
	} else if err == nil {
		err = s.writeRow(ctx, transactionID, kv.CheckVersion(documentKey, rowVersion), stored)
	}
	if err == nil {
		next.Version.Revision++
	}
	return err
}

// ResolveConflict is for a caller that has read a later version than that from which the change with transactionID started. It
// returns nil if that change was stored, and otherwise ErrConflict: a delayed attempt would fail its version check.
func (s ClusterStore) ResolveConflict(ctx context.Context, transactionID string) error {
	outcome, err := s.Client.GetOutcome(ctx, transactionID)
	if err != nil {
		return fmt.Errorf("read the outcome of a change of the catalog: %w", err)
	} else if outcome.Status != kv.StatusCommitted {
		return ErrConflict
	}
	return nil
}

// Create stores the first document. It fails with ErrConflict if there is one.
func (s ClusterStore) Create(ctx context.Context, initial *Document) error {
	if err := initial.Validate(); err != nil {
		return err
	}
	return s.writeRow(ctx, client.NewTransactionID(), kv.CheckAbsent(documentKey), initial)
}

func compressDocument(document *Document) ([]byte, error) {
	content, err := document.Encode()
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, writeErr := writer.Write(content)
	err = errors.Join(err, writeErr, writer.Close())
	return compressed.Bytes(), err
}

func (s ClusterStore) writeRow(ctx context.Context, transactionID string, guard kv.Operation, document *Document) error {
	value, err := compressDocument(document)
	if err != nil {
		return err
	}
	switch outcome, err := s.Client.Commit(ctx, transactionID, guard, kv.Put(documentKey, value)); {
	case err != nil:
		return fmt.Errorf("write the catalog: %w", err)
	case outcome.Status == kv.StatusRejected:
		return ErrConflict
	case outcome.Status != kv.StatusCommitted:
		return fmt.Errorf("write the catalog: the status is %v", outcome.Status)
	}
	return nil
}
