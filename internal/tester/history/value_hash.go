package history

import "hash/crc32"

// The hash of a value is two CRCs, so that the checker can extend it with the selections that a put stores.
const emptyValueHash = 1

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func extendValueHash(hash uint64, content []byte) uint64 {
	return uint64(crc32.Update(uint32(hash>>32), castagnoliTable, content))<<32 | uint64(crc32.Update(uint32(hash), crc32.IEEETable, content))
}

// Append returns the Value of the content of v and then suffix.
func (v Value) Append(suffix []byte) Value {
	if v.HasContent() && v.Hash == 0 {
		return Value{Length: v.Length + len(suffix), Content: v.Content + Content(suffix)}
	}
	return Value{Length: v.Length + len(suffix), Hash: extendValueHash(v.Hash, suffix)}
}
