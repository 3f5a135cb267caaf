package cluster

import (
	"os/exec"
	"strings"
	"testing"
)

func TestChildInheritsTheTimerSlack(t *testing.T) {
	var output strings.Builder
	command := exec.Command("cat", "/proc/self/timerslack_ns")
	command.Stdout = &output
	process, err := startChild(command, nodeTimerSlack)
	if err != nil {
		t.Fatal(err)
	}
	if <-process.exited; !process.state.Success() {
		t.Skip("this kernel has no timerslack_ns")
	}
	if actual := strings.TrimSpace(output.String()); actual != "500000" {
		t.Errorf("the child has a timer slack of %s ns, expected 500000", actual)
	}
}
