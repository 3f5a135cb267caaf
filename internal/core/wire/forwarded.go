package wire

import "github.com/puckett-rail/puckett/internal/core/keyspace"

// AppendForwarded appends a KindForwarded message. origin is the replica of the sender's shard that produced payload.
func AppendForwarded(buffer []byte, origin int, payload []byte) []byte {
	return append(append(buffer, byte(KindForwarded), byte(origin)), payload...)
}

// DecodeForwarded returns the origin and the payload of a KindForwarded message from sender. The
// payload is empty if the message is malformed.
func DecodeForwarded(sender Address, message []byte) (origin Address, payload []byte) {
	if len(message) < 2 || int(message[1]) >= keyspace.ReplicaCount {
		return sender, nil
	}
	return GetNodeAddress(sender.GetShard(), int(message[1])), message[2:]
}
