package api

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/puckett-rail/puckett/internal/base/codec"
	"github.com/puckett-rail/puckett/kv"
)

// scanIdentity is what a page token must have in common with the request that uses it.
type scanIdentity struct {
	clusterID uint64
	prefix    string
	// snapshotID is empty for a scan of the current rows.
	snapshotID string
	isReverse  bool
}

// encodePageToken returns the token that continues the scan after lastKey, which begins with the
// prefix. The token is empty if lastKey is.
func (s scanIdentity) encodePageToken(lastKey string) string {
	if lastKey == "" {
		return ""
	}
	token := codec.AppendBytes(codec.AppendFixed(nil, s.clusterID), s.prefix)
	token = codec.AppendFlags(codec.AppendBytes(token, s.snapshotID), s.isReverse)
	return base64.RawURLEncoding.EncodeToString(codec.AppendBytes(token, strings.TrimPrefix(lastKey, s.prefix)))
}

// decodePageToken is the inverse of encodePageToken.
func (s scanIdentity) decodePageToken(token string) (lastKey string, err error) {
	if token == "" {
		return "", nil
	}
	data, err := base64.RawURLEncoding.DecodeString(token)
	r := codec.NewReader(data)
	clusterID, prefix, snapshotID, isReverse := r.ReadFixed(), r.ReadString(), r.ReadString(), false
	r.ReadFlags(&isReverse)
	switch suffix := r.ReadString(); {
	case err != nil || r.Finish() != nil:
		return "", fmt.Errorf("%w: page_token is malformed, expected the next_page_token of the previous page", kv.ErrInvalid)
	case clusterID != s.clusterID:
		return "", fmt.Errorf("%w: page_token is from another cluster (%016x, expected %016x); start the scan again", kv.ErrInvalid, clusterID, s.clusterID)
	case prefix != s.prefix:
		return "", fmt.Errorf("%w: page_token belongs to a scan of the prefix %.40q, but prefix is %.40q", kv.ErrInvalid, prefix, s.prefix)
	case snapshotID != s.snapshotID:
		return "", fmt.Errorf("%w: page_token belongs to a scan with the snapshot %.40q, but snapshot is %.40q", kv.ErrInvalid, snapshotID, s.snapshotID)
	case isReverse != s.isReverse:
		return "", fmt.Errorf("%w: page_token belongs to a scan with reverse = %t, but reverse is %t", kv.ErrInvalid, isReverse, s.isReverse)
	default:
		return prefix + suffix, nil
	}
}
