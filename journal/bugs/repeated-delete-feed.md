# A repeated DeleteFeed deleted a newer feed

**Found by** a review of the documented limits.

**Symptom.** A request with only a name, repeated after the feed had been created again, deleted the new feed and its undelivered transactions.

**Cause.** `id` was optional. Without it, a repeat has the same bytes as a new request.

**Fix and cost.** The API requires `id`. The Go SDK, the commands and the Node.js and Python clients already look it up once for each call. Direct callers of the API must add a `ListFeeds`.

**Test.** `TestFeedThroughNodeAndGateway` in `internal/node/server/feed_test.go`.
