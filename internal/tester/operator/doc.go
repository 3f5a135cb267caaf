// Package operator has a randomized test of the operator's commands, on real processes under load.
//
// Each run has its own user, network, mount and PID namespaces. A host is an address that is not loopback and a tmpfs
// with its cluster directory, so commands must reach it as they reach another machine, and its disk can really be full.
// The test is skipped on a machine that permits no user namespace. A seed selects the steps.
// The timing of the processes is not repeatable.
//
//	go test ./internal/tester/operator -v -timeout 2h -seed 100 -seeds 10 -steps 40 -artifacts-directory /tmp/failures
package operator
