package server

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// boundsBytes is the memory of the result for one key.
const boundsBytes = 256

var boundsKind = itemKind{
	acquireItem: func() batchItem { return new(boundsItem) },
	estimateBytes: func(request []byte) int {
		return itemOverheadBytes + 2*len(request) + boundsBytes*apiwire.CountKeys(request)
	},
}

// boundsItem runs one GetBounds request.
type boundsItem struct {
	itemState
	request apiwire.BoundsRequest
	bounds  []kv.Bounds
}

func (b *boundsItem) startRequest(submitter *itemSubmitter, encoded []byte) {
	if err := b.request.Decode(bytes.Clone(encoded)); err != nil {
		b.handleBounds(nil, err)
		return
	}
	submitter.store.GetBoundsAsync(submitter.getOptions(b.request.MinTimestamp), b.request.Keys, b.handleBounds)
}

func (b *boundsItem) handleBounds(bounds []kv.Bounds, err error) {
	b.bounds, b.err = slices.Clone(bounds), err
	b.queue.addItem(b)
}

func (b *boundsItem) buildResult(*commitScratch) (_ proto.Message, label string) {
	result := &puckettv1.GetBoundsResult{Index: b.index}
	if b.err != nil {
		result.Error = encodeItemError(b.err)
		return result, result.Error.Code
	}
	result.Bounds = encodeAllBounds(b.request.Keys, b.bounds)
	return result, resultOK
}

func (*boundsItem) releaseItem() {}
