package monitor

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/puckett-rail/puckett/internal/net/clusterfile"
	"github.com/puckett-rail/puckett/internal/net/pki"
)

// expiryWarningPeriod is how long before its expiry a certificate causes a warning.
const expiryWarningPeriod = 30 * 24 * time.Hour

// NodeCredentials describes the credentials of a node on Host.
type NodeCredentials struct {
	Host string
	pki.CredentialStatus
}

// AcceptsToken reports whether the node accepts the token called name.
func (n NodeCredentials) AcceptsToken(name string) bool { return slices.Contains(n.TokenNames, name) }

// QueryCredentials returns an element for each node that answers, and none in a cluster without TLS.
func (m *Monitor) QueryCredentials(ctx context.Context) (nodes []NodeCredentials) {
	config := m.GetConfig()
	if !config.IsSecure() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range slices.Concat(config.Nodes, config.Incoming) {
		group.Go(func() {
			if status, err := m.newClient(node.HTTPAddress).GetCredentialStatus(ctx); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				nodes = append(nodes, NodeCredentials{node.Host, status})
			}
		})
	}
	group.Wait()
	return nodes
}

// FormatHosts lists the distinct hosts of those of nodes that match. It is empty if none does.
func FormatHosts(nodes []NodeCredentials, matches func(NodeCredentials) bool) string {
	hosts := map[string]bool{}
	for _, node := range nodes {
		if matches(node) {
			hosts[node.Host] = true
		}
	}
	return strings.Join(slices.Sorted(maps.Keys(hosts)), ", ")
}

func (o *Overview) addCredentialWarnings(config *clusterfile.Config, samples []nodeSample) {
	var nodes []NodeCredentials
	for node := range samples {
		if config.IsSecure() && samples[node].err == nil {
			nodes = append(nodes, NodeCredentials{config.Nodes[node].Host, samples[node].status.Credentials})
		}
	}
	o.Warnings = append(o.Warnings, ListCredentialWarnings(nodes, o.Time)...)
}

// ListCredentialWarnings describes the certificates that expire soon after now, the files that nodes
// cannot reload, and the tokens that only some nodes accept.
func ListCredentialWarnings(nodes []NodeCredentials, now time.Time) (warnings []string) {
	tokenNames := map[string]bool{}
	for _, node := range nodes {
		for _, name := range node.TokenNames {
			tokenNames[name] = true
		}
	}
	problems := map[string][]NodeCredentials{}
	for _, node := range nodes {
		for _, problem := range listCredentialProblems(node, tokenNames, now) {
			problems[problem] = append(problems[problem], node)
		}
	}
	for _, problem := range slices.Sorted(maps.Keys(problems)) {
		warnings = append(warnings, fmt.Sprintf("on %s, %s", FormatHosts(problems[problem], func(NodeCredentials) bool { return true }), problem))
	}
	return warnings
}

func listCredentialProblems(node NodeCredentials, tokenNames map[string]bool, now time.Time) (problems []string) {
	for file, expiry := range map[string]time.Time{"node.pem": node.CertificateExpiry, "ca.pem": node.CAExpiry} {
		verb := "expires"
		if expiry.Before(now) {
			verb = "expired"
		}
		if expiry.Sub(now) < expiryWarningPeriod {
			problems = append(problems, fmt.Sprintf("%s %s on %s; run 'puckett cluster certificate renew', and copy the file there", file, verb, expiry.UTC().Format(time.DateOnly)))
		}
	}
	if node.ReloadError != "" {
		problems = append(problems, fmt.Sprintf("earlier credentials are in use because of the error %q", node.ReloadError))
	}
	for name := range tokenNames {
		if !node.AcceptsToken(name) {
			problems = append(problems, fmt.Sprintf("token %q is refused, and other nodes accept it; copy the current tokens.json to every host", name))
		}
	}
	return problems
}
