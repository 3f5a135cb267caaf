package main

import "testing"

func TestSmallScenariosHaveNoViolation(t *testing.T) {
	for _, c := range scenarios {
		if c.isLarge {
			continue
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			report, err := checkScenario(c)
			if t.Log(report); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestEveryMutationIsDetected(t *testing.T) {
	for mutation := noMutation + 1; mutation < mutationCount; mutation++ {
		t.Run(mutations[mutation].name, func(t *testing.T) {
			t.Parallel()
			report, err := detectMutation(mutation, false)
			if t.Log(report); err != nil {
				t.Error(err)
			}
		})
	}
}
