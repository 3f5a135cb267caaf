//go:build !nextformat

package batchlog

import (
	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/txn/protocol"
)

// NextFormatState is empty without the build tag nextformat, which format.VersionOffset describes.
type NextFormatState struct{}

func (*NextFormatState) applyRecord(_ protocol.RecordKind, r *codec.Reader) { r.Fail() }

func (*NextFormatState) appendMetadata(buffer []byte) []byte { return buffer }

func (*Log) appendNextFormatRecord(batch []byte) []byte { return batch }
