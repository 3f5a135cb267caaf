package txn

import "github.com/puckett-rail/puckett/internal/core/wire"

var messageNames = map[wire.Kind]string{
	kindPing: "shard-ping", kindPong: "shard-pong", kindPrepare: "prepare", kindVote: "vote", kindDecision: "decision",
	kindAbort: "abort", kindAcknowledge: "acknowledge", kindQuery: "query", kindWound: "wound", kindInquiry: "inquiry",
	kindOffer: "offer", wire.KindForwarded: "forwarded-vote",
}

// GetMessageName names a message between shards, for traces and scripted tests.
func GetMessageName(payload []byte) string { return messageNames[wire.Kind(payload[0])] }
