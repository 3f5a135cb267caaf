package migration

import (
	"time"

	"github.com/puckett-rail/puckett/internal/base/mutation"
	"github.com/puckett-rail/puckett/internal/core/rowstore"
	"github.com/puckett-rail/puckett/internal/core/txn/env"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// viewIdleTimeout releases the files of a view whose target has stopped, or pulls from another replica.
const viewIdleTimeout = 10 * time.Second

// copyView has the rows of a replica as of the first pull that it served. A copy of the current rows would follow those that
// are appended, and might never end. Any state after the export record is correct, because the outbox has all later changes.
type copyView struct {
	// rows is nil unless the view is open.
	rows              rowstore.View
	migration         protocol.Migration
	openTime, useTime time.Duration
}

// getCopiedRows requires that the replica is the source of a migration.
func (s *PullServer) getCopiedRows() rowstore.Scanner {
	if mutation.IsActive("copy-follows-appended-rows") {
		return s.rows
	}
	if s.CloseExpiredView(); s.view.rows == nil {
		s.view = copyView{rows: s.rows.OpenView(), migration: s.state.Migration, openTime: s.Now}
	}
	s.view.useTime = s.Now
	return s.view.rows
}

// CloseExpiredView returns the time of its next call. A view also keeps the deleted values of other slots, so Options.ErasureTime limits its age.
func (s *PullServer) CloseExpiredView() time.Duration {
	if s.view.rows == nil {
		return env.Never
	}
	expiryTime := s.view.useTime + viewIdleTimeout
	if s.Options.ErasureTime > 0 {
		expiryTime = min(expiryTime, s.view.openTime+s.Options.ErasureTime/copyAgeDivisor)
	}
	isCurrent := s.state.isSourceOf(&protocol.SlotPull{ID: s.view.migration.ID, SourceEpoch: s.view.migration.SourceEpoch})
	if s.Now < expiryTime && (isCurrent || mutation.IsActive("copy-view-outlives-its-export")) {
		return expiryTime
	}
	s.CloseView()
	return env.Never
}

// CloseView must follow a replacement of the store.
func (s *PullServer) CloseView() {
	if s.view.rows != nil {
		s.view.rows.Close()
		s.view = copyView{}
	}
}
