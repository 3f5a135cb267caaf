package wire

import (
	"math"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/core/keyspace"
)

// No message has an optional field of this file while the cluster's map is keyspace.Map.IsInitial.

// epochFlag is set in the method byte of a request whose header ends with a Request.Epoch above 0.
const epochFlag Method = 0x80

// MapRequest asks any replica for the latest map that it knows, in Response.ShardMap.
type MapRequest struct{}

// GetMethod implements Body.
func (*MapRequest) GetMethod() Method { return MethodMap }

func (*MapRequest) codeFields(*coder) {}

// CutMapRequest asks any replica for the map of an open cut, in Response.ShardMap. Its refusals are those of CutScanRequest.
type CutMapRequest struct{ CutTimestamp uint64 }

// GetMethod implements Body.
func (*CutMapRequest) GetMethod() Method { return MethodCutMap }

// GetCutTimestamp implements CutBody.
func (q *CutMapRequest) GetCutTimestamp() uint64 { return q.CutTimestamp }

func (q *CutMapRequest) codeFields(c *coder) { c.codeUint(&q.CutTimestamp) }

// NeedsEpoch reports whether the request is part of a call on all shards, or on all shards of a feed's partition.
// A shard that knows a later membership epoch than Request.Epoch answers it with CodeWrongShard.
func (q *Request) NeedsEpoch() bool {
	if validation, isValidation := q.Body.(*ValidateRequest); isValidation {
		return len(validation.Reads) == 0
	}
	return q.GetMethod().GetDescriptor().needsEpoch
}

// DecodeShardMap returns the map that keyspace.Map.AppendTo has encoded.
func DecodeShardMap(encoded []byte) (keyspace.Map, error) {
	r := codec.NewReader(encoded)
	return keyspace.ReadMap(&r), r.Finish()
}

// codeOptionalMap codes a flag byte with flag and the presence of shardMap, and then that map.
func (c *coder) codeOptionalMap(flag *bool, shardMap **keyspace.Map) {
	hasMap := *shardMap != nil
	switch c.codeFlags(flag, &hasMap); {
	case hasMap && c.isDecoding:
		*shardMap = new(keyspace.ReadMap(&c.reader))
	case hasMap:
		c.buffer = (*shardMap).AppendTo(c.buffer)
	}
}

// codeOptionalSlots is codeOptionalMap for a set of slots.
func (c *coder) codeOptionalSlots(flag *bool, slots **keyspace.SlotSet) {
	hasSlots := *slots != nil
	switch c.codeFlags(flag, &hasSlots); {
	case hasSlots && c.isDecoding:
		*slots = keyspace.ReadSlotSet(&c.reader)
	case hasSlots:
		c.buffer = (*slots).AppendTo(c.buffer)
	}
}

// codePositive codes an integer that is not 0.
func codePositive[T ~uint32](c *coder, value *T) {
	if !c.isDecoding {
		c.buffer = codec.AppendUint(c.buffer, uint64(*value))
	} else if *value = T(c.reader.ReadBounded(math.MaxUint32)); *value == 0 {
		c.reader.Fail()
	}
}
