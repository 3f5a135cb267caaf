package api

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/internal/node/admission"
	"github.com/puckett-rail/puckett/internal/node/apiwire"
	"github.com/puckett-rail/puckett/kv"
)

// boundsBytes is the memory of the result for one key.
const boundsBytes = 256

var boundsKind = itemKind{streamClass: admission.ClassBoundsBatch, estimateBytes: estimateBoundsBytes, startRequest: startBoundsRead, buildMessage: buildBoundsMessage}

func estimateBoundsBytes(request []byte) (requestBytes, selectionBytes int) {
	return itemOverheadBytes + 2*len(request) + boundsBytes*apiwire.CountKeys(request), 0
}

func startBoundsRead(submitter *itemSubmitter, item batchItem, encoded []byte) {
	var request apiwire.BoundsRequest
	err := request.Decode(bytes.Clone(encoded))
	queue, keys := submitter.queue, request.Keys
	if err != nil {
		queue.addResult(&itemResult{batchItem: item, err: err})
		return
	}
	submitter.store.GetBoundsAsync(submitter.getOptions(request.MinTimestamp), keys, func(bounds []kv.Bounds, err error) {
		queue.addResult(&itemResult{batchItem: item, keys: keys, bounds: slices.Clone(bounds), err: err})
	})
}

func buildBoundsMessage(result *itemResult, _ *commitScratch) (_ proto.Message, label string) {
	message := &puckettv1.GetBoundsResult{Index: result.index}
	if result.err != nil {
		message.Error = encodeItemError(result.err)
		return message, message.Error.Code
	}
	message.Bounds = encodeAllBounds(result.keys, result.bounds)
	return message, resultOK
}
