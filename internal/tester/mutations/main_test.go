package main

import (
	"go/parser"
	"go/token"
	"testing"
)

func TestEveryMutationApplies(t *testing.T) {
	moduleRoot, err := findModuleRoot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	isNameUsed := map[string]bool{}
	for _, m := range allMutations {
		source, err := m.getMutatedSource(moduleRoot)
		if err == nil {
			_, err = parser.ParseFile(token.NewFileSet(), m.name, source, parser.SkipObjectResolution)
		}
		if err != nil {
			t.Error(err)
		}
		if isNameUsed[m.name] {
			t.Errorf("two mutations are named %s", m.name)
		}
		isNameUsed[m.name] = true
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
		{&simulatorDetector, "seed 7 failed: verdict fail:\npromise 2 (atomicity) violated: a\npromise 2 (atomicity) violated: b\nrepeat with: x\n\nseed 8 failed: panic: x\nrepeat with: x", "seed 7, checker (atomicity)"},
		{&simulatorDetector, "seed 7 failed: at 1s: liveness: x\nrepeat with: x", "seed 7, liveness check"},
		{&simulatorDetector, "seed 7 failed: verdict inconclusive:\nx\nrepeat with: x", ""},
		{&simulatorDetector, "unknown flag: --runs", ""},
		{&scenarioDetector, "--- FAIL: TestRuleB (0s)\n    --- FAIL: TestRuleB/seed_1\n--- FAIL: TestCase04Long (0s)\n", "Case04, RuleB"},
		{&processDetector, "port 7000 is in use", ""},
	}
	for _, c := range cases {
		if actual := c.detector.summarize(c.output); actual != c.expected {
			t.Errorf("%s summarized %q as %q, expected %q", c.detector.name, c.output, actual, c.expected)
		}
	}
}
