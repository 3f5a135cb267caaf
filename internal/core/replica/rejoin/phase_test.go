package rejoin

import "testing"

func TestNoEventLeavesRetirementOrSkipsTheCatchUp(t *testing.T) {
	if count := len(transitions[PhaseRetired]); count > 0 {
		t.Errorf("%d events leave PhaseRetired, expected none", count)
	}
	for phase, events := range transitions {
		for event, next := range events {
			if next == PhaseJoined && phase != PhaseCatchingUp || next.RunsRaft() && !phase.RunsRaft() && event != EventDiskAccepted {
				t.Errorf("event %q leads from %q to %q, expected an accepted disk and a catch-up first", event, phase, next)
			}
		}
	}
}

func TestImpossibleEventPanics(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a replica caught up during its handshake, expected a panic")
		}
	}()
	phase := PhaseHandshaking
	phase.HandleEvent(EventCaughtUp)
}
