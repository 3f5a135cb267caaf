package exchange

import (
	"strings"
	"time"

	"github.com/puckett-rail/puckett/internal/core/keyspace"
	"github.com/puckett-rail/puckett/internal/core/wire"
	"github.com/puckett-rail/puckett/kv"
)

// SlowCommitLog receives the commits that take long.
type SlowCommitLog struct {
	// Threshold is the latency from which a commit is slow. 0 disables the log.
	Threshold time.Duration
	// AllowEntry is called for each slow commit, and WriteEntry if that returns true. outcome has an Explanation.
	AllowEntry func() bool
	WriteEntry func(transactionID, traceparent string, outcome kv.Outcome)
}

// explainCommit precedes the handler of the commit e. Unless that is slow or has Options.Explain, it only compares two times.
func (r *Router) explainCommit(e *exchange, response *wire.Response, wasUnknown bool) {
	log, now := &r.config.SlowCommits, r.config.Clock()
	isRerun := e.RerunsConflicts && response.Outcome.Refusal == kv.RefusalConflict
	isLogged := log.Threshold > 0 && now-e.SubmitTime >= log.Threshold && !isRerun && log.AllowEntry()
	if !isLogged && !e.Explain || r.request.Decode(e.payload) != nil {
		return
	}
	commit, stages, sendTime := r.request.Body.(*wire.CommitRequest), &response.Stages, e.sendTime
	if sendTime < e.SubmitTime || e.unansweredSends == 0 && response.Method == 0 {
		sendTime = now // No request has been sent since the last answer.
	}
	explanation := &kv.Explanation{
		Client: sendTime - e.SubmitTime, Admission: stages.Admission, Lock: stages.Lock, Vote: stages.Vote,
		BlockingKey: findKey(commit, stages.BlockingKeyHash), Coordinator: int(e.Shard),
	}
	// The answer may be that to an earlier copy of the request.
	explanation.Client = max(min(explanation.Client, now-e.SubmitTime-stages.Admission-stages.Lock-stages.Vote), 0)
	explanation.Decision = max(now-e.SubmitTime-explanation.GetTotal(), 0)
	if e.Explain {
		response.Outcome.Explanation = explanation
	}
	if isLogged {
		outcome, _ := DecodeOutcome(response, wasUnknown)
		outcome.Explanation = explanation
		log.WriteEntry(strings.Clone(commit.TransactionID), strings.Clone(commit.Traceparent), outcome)
	}
}

// findKey returns a description of the row of commit with keyHash, or "".
func findKey(commit *wire.CommitRequest, keyHash uint64) string {
	if keyHash == 0 {
		return ""
	}
	for index := range commit.Operations {
		operation := &commit.Operations[index]
		for key := range operation.ListKeys() {
			if operation.Kind.HasField(kv.FieldHoldID) {
				key = keyspace.ActiveHoldPrefix + key
			}
			if wire.HashKey(key) == keyHash {
				return keyspace.DescribeKey(key)
			}
		}
	}
	for index := range commit.Reads {
		if wire.HashKey(commit.Reads[index].Key) == keyHash {
			return strings.Clone(commit.Reads[index].Key)
		}
	}
	if wire.HashKey(keyspace.OutcomePrefix+commit.TransactionID) == keyHash {
		return "transaction " + commit.TransactionID
	}
	return ""
}
