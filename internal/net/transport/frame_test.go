package transport

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/puckett-rail/puckett/internal/core/wire"
)

func makeTestFrame() []byte {
	var body, frame buffer
	appendMessage(&body, makeMessage(wire.FirstShardKind, 1))
	appendMessage(&body, makeMessage(wire.FirstShardKind, 2))
	appendFrame(&frame, &frameHeader{source: 1, destination: 2, exit: 3 | relayFlag, sequence: 4, delay: time.Second}, body.data)
	return frame.data
}

func TestNoBitFlipYieldsFrame(t *testing.T) {
	frame := makeTestFrame()
	for bit := range 8 * len(frame) {
		corrupted := bytes.Clone(frame)
		corrupted[bit/8] ^= 1 << (bit % 8)
		if _, size, _ := decodeFrame(corrupted, &frameHeader{}); size != 0 {
			t.Errorf("decoded a frame of %d bytes with bit %d flipped", size, bit)
		}
	}
}

func TestCorruptFrameClosesConnection(t *testing.T) {
	runWithEachConfig(t, func(t *testing.T, config Config) {
		c := newTestCluster(t, 3, config)
		c.connectMember(c.nodes[0], 1)
		frame := makeTestFrame()
		frame[len(frame)-1] ^= 1
		c.nodes[0].getLink(1).peer.current.writeFrames(frame)
		c.waitForDisconnect(c.nodes[1], 0)
		requireNumbers(t, c.nodes[1])
	})
}

func TestTimestampAgeAcrossWraparound(t *testing.T) {
	wrapTime := time.Duration(1<<32) * time.Microsecond
	sendTime := makeTimestamp(wrapTime - time.Millisecond)
	for now, expected := range map[time.Duration]time.Duration{wrapTime + time.Millisecond: 2 * time.Millisecond, wrapTime - time.Second: 0} {
		if age := sendTime.getAge(now); age != expected {
			t.Errorf("age %v at %v, expected %v", age, now, expected)
		}
	}
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(makeTestFrame())
	f.Add(makeTestFrame()[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var header frameHeader
		if body, size, _ := decodeFrame(data, &header); size > 0 && header.delay <= maxInjectedDelay {
			var encoded buffer
			if appendFrame(&encoded, &header, body); !bytes.Equal(encoded.data, data[:size]) {
				t.Errorf("frame %x after a round trip, expected %x", encoded.data, data[:size])
			}
		}
		var member testMember
		messageCount, err := deliverMessages(data, 0, &member)
		if messageCount != uint64(len(member.messages)) || err != nil && !errors.Is(err, errCorruptFrame) {
			t.Errorf("deliverMessages returned %d and %v after delivering %d", messageCount, err, len(member.messages))
		}
	})
}
