package agent

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
)

// problemSet has the latest error of each repeated task, and logs only its changes.
type problemSet struct {
	logger *slog.Logger

	mutex    sync.Mutex
	messages map[string]string
}

// recordResult sets or, if err is nil, clears the problem of task, which is a verb phrase.
func (p *problemSet) recordResult(task string, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		delete(p.messages, task)
		return
	}
	if p.messages == nil {
		p.messages = map[string]string{}
	}
	if message := fmt.Sprintf("cannot %s: %v", task, err); p.messages[task] != message {
		p.messages[task] = message
		p.logger.Warn("cannot "+task, "error", err)
	}
}

func (p *problemSet) hasProblem(task string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.messages[task] != ""
}

func (p *problemSet) listMessages() (messages []string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, message := range p.messages {
		messages = append(messages, message)
	}
	slices.Sort(messages)
	return messages
}
