package monitor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/puckett-rail/puckett/internal/node/admin"
)

// AgentAddressFileName is the file of a cluster directory in which its agent keeps its HOST:PORT, from the adoption on.
const AgentAddressFileName = "agent-address"

// GetManagement asks the agent of the cluster directory. It returns nil in a directory without one.
func (m *Monitor) GetManagement(ctx context.Context) *admin.Management {
	address, err := os.ReadFile(filepath.Join(m.GetConfig().GetDirectory(), AgentAddressFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var management admin.Management
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
		defer cancel()
		management, err = m.newClient(strings.TrimSpace(string(address))).GetManagement(ctx)
	}
	if err != nil {
		management.Warnings = []string{"the agent of this page's host does not answer, so the page lacks the hosts and their operations; open a node of another host"}
	}
	return &management
}
