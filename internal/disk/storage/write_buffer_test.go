package storage

import (
	"strconv"
	"testing"

	"github.com/cespare/xxhash/v2"
)

func TestIndexFollowsAnExtensionOnlyWhenItIsNeededOrResident(t *testing.T) {
	const capacityBytes, slotCount = 64 * bufferBytesPerSlot, 64
	buffer := newWriteBuffer(capacityBytes, 8*capacityBytes)
	defer buffer.releaseMemory()
	putKeys := func(keyCount, expectedSlotCount int) {
		t.Helper()
		for number := range keyCount {
			buffer.putRecord(xxhash.Sum64String(strconv.Itoa(number)), strconv.Itoa(number), nil, false)
		}
		for number := range 2 * keyCount {
			if _, found := buffer.findRecord(xxhash.Sum64String(strconv.Itoa(number)), strconv.Itoa(number)); found != (number < keyCount) {
				t.Fatalf("found is %t for key %d of %d", found, number, keyCount)
			}
		}
		if len(buffer.slots) != expectedSlotCount || buffer.keyCount != keyCount {
			t.Fatalf("the index has %d slots and %d keys, expected %d and %d", len(buffer.slots), buffer.keyCount, expectedSlotCount, keyCount)
		}
	}
	buffer.extendCapacity(2 * capacityBytes)
	putKeys(slotCount/2, slotCount)
	putKeys(slotCount, 2*slotCount)
	buffer.removeAllRecords(4 * capacityBytes)
	putKeys(10, 2*slotCount)
	buffer.beginPopulate(0)
	buffer.removeAllRecords(0)
	putKeys(5, 4*slotCount)
	putKeys(8*slotCount, 16*slotCount)
	buffer.removeAllRecords(0)
	putKeys(3, 8*slotCount)
}
