package admin

import (
	"context"
	"net/http"
)

// ManagementPath is the path at which an agent, not a node, answers a Management.
const ManagementPath = "/agent/management"

// Management is the state of the agents and the controller, as the dashboard and 'cluster status' show it.
type Management struct {
	Hosts      []ManagedHost `json:"hosts"`
	Operations []Operation   `json:"operations"`
	// Warnings has a clause for each problem that needs an operator.
	Warnings []string `json:"warnings"`
}

// ManagedHost describes one host. Its builds are empty unless IsAgentUp.
type ManagedHost struct {
	Address        string `json:"address"`
	Zone           string `json:"zone"`
	State          string `json:"state"`
	NodeCount      int    `json:"node_count"`
	IsAgentUp      bool   `json:"is_agent_up"`
	AgentBuild     string `json:"agent_build"`
	InstalledBuild string `json:"installed_build"`
}

// Operation is a replacement, a move or a restart of one node, and what it waits for.
type Operation struct {
	Node   string `json:"node"`
	Phase  string `json:"phase"`
	Reason string `json:"reason"`
}

// GetManagement needs the address of an agent in BaseURL.
func (c Client) GetManagement(ctx context.Context) (Management, error) {
	return queryJSON[Management](ctx, c, http.MethodGet, ManagementPath)
}
