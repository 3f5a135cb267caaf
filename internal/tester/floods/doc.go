// Package floods tests that no valid request, alone or in a flood, ends a node or stops a shard. It sends the largest request of
// every operation kind and API method to real processes with a memory limit. A kind or method without such a request fails the test.
package floods
