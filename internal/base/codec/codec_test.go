package codec

import (
	"encoding/binary"
	"testing"
)

func FuzzReadUintAgreesWithUvarint(f *testing.F) {
	for shift := range 64 {
		for _, value := range []uint64{1<<shift - 1, 1 << shift, 0xa5c3_96f0_5a3c_690f >> shift} {
			encoded := binary.AppendUvarint(nil, value)
			f.Add(encoded)
			f.Add(encoded[:len(encoded)-1])
			f.Add(append(encoded, "\xff\x01\x80\x00\x7f\xff\x03\x04"...))
		}
	}
	f.Add([]byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02"))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, size := binary.Uvarint(data)
		r := NewReader(data)
		value, restLength := r.ReadUint(), len(r.ReadRest())
		if err := r.Finish(); value != expected || (err == nil) != (size > 0) || size > 0 && restLength != len(data)-size {
			t.Fatalf("read %d from %x with %d bytes left and error %v, expected %d of size %d", value, data, restLength, err, expected, size)
		}
	})
}

func TestEveryFlagSurvivesARoundTrip(t *testing.T) {
	for setIndex := range maxFlagCount {
		var expected, actual [maxFlagCount]bool
		var targets []*bool
		for index := range actual {
			targets = append(targets, &actual[index])
		}
		expected[setIndex] = true
		encoded := AppendFlags(nil, expected[:]...)
		r := NewReader(encoded)
		r.ReadFlags(targets...)
		if err := r.Finish(); err != nil || actual != expected || (len(encoded) == 1) != (setIndex < 7) {
			t.Errorf("flag %d is encoded as %x, and decoded as %v with error %v", setIndex, encoded, actual, err)
		}
	}
}
