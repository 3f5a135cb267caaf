package simulator

import "testing"

func TestSeedsOfHoldFailuresPass(t *testing.T) {
	for seed, description := range map[uint64]string{
		41151: "the last lookup of a hold is pending",
		98574: "a leader pauses within the iteration that receives a hold",
	} {
		if err := Run(seed, nil).Err; err != nil {
			t.Errorf("seed %d, in which %s: %v", seed, description, err)
		}
	}
}
