package main

const forwardingPath = "internal/core/replica/forwarding.go"

// forwardingMutations remove the conditions under which a follower sends its leader's votes.
var forwardingMutations = []mutation{
	{
		name: "forward-before-leader-sync", promise: 1, path: forwardingPath, needsRejoinTests: true,
		original:    "index <= r.writer.syncedIndex",
		replacement: "index <= r.log.getLastIndex()",
	},
	{
		name: "forward-before-follower-sync", promise: 1, path: forwardingPath, needsRejoinTests: true,
		original:    "if !r.writer.deferUntilSynced(deferred) {",
		replacement: "if deferred.payload != nil {",
	},
	{
		name: "forward-without-entry", promise: 1, path: forwardingPath, needsRejoinTests: true,
		original:    " || !r.hasEntryOfCurrentTerm(entry)",
		replacement: " || entry.index == 0",
	},
	{
		name: "forward-replaced-entry", promise: 1, path: forwardingPath, needsRejoinTests: true,
		original:    " && entry.term == r.state.term && r.log.getPosition(entry.index) == entry",
		replacement: "",
	},
	{
		name: "forward-through-excluded-replica", promise: 1, path: forwardingPath, needsRejoinTests: true,
		original:    " || r.exclusion.isFenced(to)",
		replacement: "",
	},
	{
		name: "forward-votes-of-next-batch", promise: 1, path: forwardingPath, needsRejoinTests: true,
		original:    "int(index-appliedIndex-1)",
		replacement: "int(r.log.getLastIndex()-appliedIndex-1)",
	},
}
