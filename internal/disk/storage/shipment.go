package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/puckett-rail/puckett/internal/core/rowstore"
)

// TakeShipment implements rowstore.Shipper.
func (s *DiskStore) TakeShipment(isLeader bool) *rowstore.Shipment {
	if s.isShipping.Store(isLeader); s.checkpointJob != nil {
		return nil
	}
	return s.shipment.Swap(nil)
}

// keepShipment reads the staged tables of a checkpoint, before its record is written.
func (s *DiskStore) keepShipment(tables *tableWriter, checkpoint rowstore.Checkpoint, baseIndex uint64) error {
	if err := tables.closeTable(); err != nil {
		return err
	}
	shipment := &rowstore.Shipment{BaseIndex: baseIndex, Checkpoint: checkpoint}
	for _, path := range tables.paths {
		file, err := tables.fs.Open(path)
		if err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil {
			content := make([]byte, info.Size())
			_, err = io.ReadFull(file, content)
			shipment.Tables = append(shipment.Tables, content)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	s.shipment.Store(shipment)
	return nil
}

// BeginShipmentInstall implements rowstore.Shipper.
func (s *DiskStore) BeginShipmentInstall(shipment *rowstore.Shipment, onDone func()) {
	const chunkDelay = 20 * time.Millisecond
	previous := s.checkpoint
	s.install = &stateTransferInstall{checkpoint: shipment.Checkpoint, callbacks: []func(){onDone}, isShipment: true}
	s.install.job = s.startJob("install shipment", func(ctx context.Context) error {
		tables := s.newTableWriter(s.newWritebackPacer(ctx))
		tables.pacer.maxDelay = chunkDelay
		for index, content := range shipment.Tables {
			path := fmt.Sprintf("%s-%d.sst", tables.pathPrefix, index)
			file, err := tables.fs.Create(path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			file, tables.paths = tables.pacer.wrapFile(file), append(tables.paths, path)
			_, err = file.Write(content)
			if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
				return err
			}
		}
		if err := tables.writeCheckpoint(s.config.Identity, shipment.Checkpoint, previous); err != nil {
			return err
		}
		return s.database.Ingest(ctx, tables.paths)
	})
}
