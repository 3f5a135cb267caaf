package operator

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// process is a running or finished puckett command.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
	// output has the standard output and error. It and err are valid once exited is closed.
	output string
	err    error
}

// startProcess calls handleLine for each line of the output. The end of ctx kills the process.
func startProcess(ctx context.Context, executable string, arguments []string, handleLine func(line string)) *process {
	p := &process{command: exec.CommandContext(ctx, executable, arguments...), exited: make(chan struct{})}
	pipe, err := p.command.StdoutPipe()
	if err == nil {
		p.command.Stderr = p.command.Stdout
		err = p.command.Start()
	}
	go func() {
		defer close(p.exited)
		var output strings.Builder
		if err == nil {
			for reader := bufio.NewReader(pipe); err == nil; {
				var line string
				if line, err = reader.ReadString('\n'); line != "" {
					output.WriteString(line)
					handleLine(strings.TrimSpace(line))
				}
			}
			err = p.command.Wait()
		}
		if p.output = output.String(); err != nil {
			p.err = fmt.Errorf("puckett %s: %w\n%s", strings.Join(arguments, " "), err, p.output)
		}
	}()
	return p
}

func (p *process) waitForExit() error {
	<-p.exited
	return p.err
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// hasExitedWithin waits for at most timeout.
func (p *process) hasExitedWithin(timeout time.Duration) bool {
	select {
	case <-p.exited:
	case <-time.After(timeout):
	}
	return p.hasExited()
}

// stop sends signal, and waits for the exit.
func (p *process) stop(signal syscall.Signal) {
	if p.command.Process != nil {
		_ = p.command.Process.Signal(signal) // It may have exited.
	}
	<-p.exited
}
