package api

import (
	"runtime"
	"sync"
	"weak"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	puckettv1 "github.com/puckett-rail/puckett/api/puckett/v1"
	"github.com/puckett-rail/puckett/client"
)

// sharedMessage is a response that many calls send. Each encoding is made once, and must not be modified.
type sharedMessage struct{ encodeBinary, encodeJSON func() ([]byte, error) }

// updateCache has the message of each update that a reader can still get.
type updateCache struct {
	// messages maps a weak.Pointer[client.WatchUpdate] to a *sharedMessage.
	messages sync.Map
}

func (c *updateCache) getMessage(update *client.WatchUpdate) *sharedMessage {
	key := weak.Make(update)
	message, found := c.messages.Load(key)
	if !found {
		// The message has a copy, because a reference would keep update alive.
		if message, found = c.messages.LoadOrStore(key, newSharedUpdate(*update)); !found {
			runtime.AddCleanup(update, c.messages.Delete, any(key))
		}
	}
	return message.(*sharedMessage)
}

func newSharedUpdate(update client.WatchUpdate) *sharedMessage {
	return &sharedMessage{
		encodeBinary: sync.OnceValues(func() ([]byte, error) { return proto.Marshal(encodeWatchUpdate(&update)) }),
		encodeJSON:   sync.OnceValues(func() ([]byte, error) { return jsonOutput.Marshal(encodeWatchUpdate(&update)) }),
	}
}

func encodeWatchUpdate(update *client.WatchUpdate) *puckettv1.WatchUpdate {
	message := &puckettv1.WatchUpdate{
		Reset_: update.IsReset, Rows: make([]*puckettv1.Row, len(update.Entries)), Position: update.Position, Staleness: durationpb.New(update.Staleness),
	}
	for index := range update.Entries {
		message.Rows[index] = encodeRow(update.Entries[index].Key, &update.Entries[index].Row)
	}
	return message
}

// MarshalAppend extends the codec to a sharedMessage. Connect prefers it to Marshal.
func (c boundedProtoCodec) MarshalAppend(output []byte, value any) ([]byte, error) {
	if shared, isShared := value.(*sharedMessage); isShared {
		encoded, err := shared.encodeBinary()
		return append(output, encoded...), err
	}
	return c.Codec.MarshalAppend(output, value)
}
