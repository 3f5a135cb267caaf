package wire

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/internal/base/pool"
	"github.com/puckett-rail/puckett/internal/core/format"
	"github.com/puckett-rail/puckett/internal/core/lock"
	"github.com/puckett-rail/puckett/kv"
)

// coder either encodes or decodes. A message passes it each field in order, so one function defines both directions.
// Encoding only reads the fields.
type coder struct {
	isDecoding bool
	buffer     []byte
	reader     codec.Reader
	// clusterID is Request.ClusterID.
	clusterID uint64
}

func (c *coder) codeUint(value *uint64) {
	if c.isDecoding {
		*value = c.reader.ReadUint()
	} else {
		c.buffer = codec.AppendUint(c.buffer, *value)
	}
}

func (c *coder) codeInt(value *int64) {
	if c.isDecoding {
		*value = c.reader.ReadInt()
	} else {
		c.buffer = codec.AppendInt(c.buffer, *value)
	}
}

func (c *coder) codeFixed(value *uint64) {
	if c.isDecoding {
		*value = c.reader.ReadFixed()
	} else {
		c.buffer = codec.AppendFixed(c.buffer, *value)
	}
}

// codeBounded codes an integer that is not negative. Decoding fails above limit.
func codeBounded[T ~int | ~uint8 | ~uint16](c *coder, value *T, limit T) {
	if c.isDecoding {
		*value = T(c.reader.ReadBounded(int(limit)))
	} else {
		c.buffer = codec.AppendUint(c.buffer, uint64(*value))
	}
}

// codeFlags codes flags as codec.AppendFlags does.
func (c *coder) codeFlags(flags ...*bool) {
	if c.isDecoding {
		c.reader.ReadFlags(flags...)
		return
	}
	values := make([]bool, 0, 8)
	for _, flag := range flags {
		values = append(values, *flag)
	}
	c.buffer = codec.AppendFlags(c.buffer, values...)
}

// appendTimeout appends a duration of 0 to MaxTimeout, in milliseconds.
func appendTimeout(buffer []byte, timeout time.Duration) []byte {
	return codec.AppendUint(buffer, uint64(min(max(timeout, 0), MaxTimeout).Milliseconds()))
}

func readTimeout(r *codec.Reader) time.Duration {
	return time.Duration(r.ReadBounded(int(MaxTimeout.Milliseconds()))) * time.Millisecond
}

func (c *coder) codeTimeout(timeout *time.Duration) {
	if c.isDecoding {
		*timeout = readTimeout(&c.reader)
	} else {
		c.buffer = appendTimeout(c.buffer, *timeout)
	}
}

func (c *coder) codeString(text *string) {
	if c.isDecoding {
		*text = c.reader.ReadString()
	} else {
		c.buffer = codec.AppendBytes(c.buffer, *text)
	}
}

// codeClonedString is codeString with a result that does not share the input.
func (c *coder) codeClonedString(text *string) {
	if c.codeString(text); c.isDecoding {
		*text = strings.Clone(*text)
	}
}

func (c *coder) codeBytes(data *[]byte) {
	if c.isDecoding {
		*data = c.reader.ReadBytes()
	} else {
		c.buffer = codec.AppendBytes(c.buffer, *data)
	}
}

// codeLength codes the length of list, and returns the list, whose elements the caller codes next. Decoding
// fails above limit, reuses the capacity of list, and zeroes its elements.
func codeLength[T any](c *coder, list *[]T, limit int) []T {
	if c.isDecoding {
		*list = codec.Resize(pool.ResetSlice(*list), c.reader.ReadBounded(limit))
	} else {
		c.buffer = codec.AppendCount(c.buffer, len(*list))
	}
	return *list
}

func (c *coder) codeKeys(keys *[]string) {
	if c.isDecoding {
		*keys = readKeys(&c.reader, *keys)
	} else {
		c.buffer = appendKeys(c.buffer, *keys)
	}
}

func (c *coder) codeOwner(owner *lock.Owner) {
	if c.isDecoding {
		*owner = format.ReadOwner(&c.reader)
	} else {
		c.buffer = format.AppendOwner(c.buffer, *owner)
	}
}

func (c *coder) codeToken(token *lock.ReadSetToken) {
	if c.isDecoding {
		*token = format.ReadReadSetToken(&c.reader)
	} else {
		c.buffer = format.AppendReadSetToken(c.buffer, *token)
	}
}

func (c *coder) codeReads(reads *[]lock.ReadStamp) {
	if c.isDecoding {
		*reads = readReads(&c.reader, *reads)
	} else {
		c.buffer = codec.AppendList(c.buffer, *reads, format.AppendReadStamp)
	}
}

func (c *coder) codeRow(row *kv.Row) {
	if c.isDecoding {
		format.ReadRow(&c.reader, row)
	} else {
		c.buffer = format.AppendRow(c.buffer, row)
	}
}

func (c *coder) codeFeed(feed *format.Feed) {
	if c.isDecoding {
		*feed = format.ReadFeed(&c.reader)
	} else {
		c.buffer = format.AppendFeed(c.buffer, feed)
	}
}
