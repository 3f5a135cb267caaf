package clusterfile

import (
	"fmt"
	"strconv"
)

// Source is a cluster that has the same transactions as a restored one up to Timestamp.
type Source struct {
	ClusterID ID     `json:"cluster_id" yaml:"cluster_id"`
	Timestamp uint64 `json:"timestamp"  yaml:"timestamp"`
}

// MarshalText returns the digits of String.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads the digits of String.
func (id *ID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if *id = ID(value); err != nil || value == 0 || len(text) != len(id.String()) {
		return fmt.Errorf("cluster_id is %q, expected 16 hexadecimal digits, not all zero", text)
	}
	return nil
}
