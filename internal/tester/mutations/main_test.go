package main

import (
	"testing"
)

func TestMutationsMatchTheirPoints(t *testing.T) {
	moduleRoot, err := findModuleRoot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	points, err := findMutationPoints(moduleRoot)
	if err != nil {
		t.Fatal(err)
	}
	isNameUsed := map[string]bool{}
	for _, m := range allMutations {
		if !points[m.name] {
			t.Errorf("the source has no point of the mutation %s", m.name)
		}
		if isNameUsed[m.name] {
			t.Errorf("two mutations are named %s", m.name)
		}
		isNameUsed[m.name] = true
	}
	for name := range points {
		if !isNameUsed[name] {
			t.Errorf("the source has the mutation %s, which no list defines", name)
		}
	}
}

func TestUnknownNameIsAnError(t *testing.T) {
	if selected, err := selectMutations([]string{"skip-validation", "misspelled"}); err == nil {
		t.Errorf("selected %d mutations, expected an error", len(selected))
	}
}

func TestOnlyVerdictsCountAsDetections(t *testing.T) {
	cases := []struct {
		detector         *detector
		output, expected string
	}{
		{simulatorDetector, "seed 7 failed: verdict fail:\npromise 2 (atomicity) violated: a\npromise 2 (atomicity) violated: b\nrepeat with: x\n\nseed 8 failed: panic: x\nrepeat with: x", "seed 7, checker (atomicity)"},
		{simulatorDetector, "seed 7 failed: at 1s: liveness: x\nrepeat with: x", "seed 7, liveness check"},
		{simulatorDetector, "seed 7 failed: verdict inconclusive:\nx\nrepeat with: x", ""},
		{simulatorDetector, "unknown flag: --runs", ""},
		{scenarioDetector, "--- FAIL: TestRuleB (0s)\n    --- FAIL: TestRuleB/seed_1\n--- FAIL: TestCase04Long (0s)\n", "Case04, RuleB"},
		{processDetector, "port 7000 is in use", ""},
	}
	for _, c := range cases {
		if actual := c.detector.summarize(c.output); actual != c.expected {
			t.Errorf("%s summarized %q as %q, expected %q", c.detector.name, c.output, actual, c.expected)
		}
	}
}
