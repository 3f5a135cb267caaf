// Package workloads embeds the standard workload files, so that an installed binary can run them
// without a checkout.
package workloads

import "embed"

// Files holds the standard workloads under their file names, such as "crush.yaml".
//
//go:embed *.yaml
var Files embed.FS
