package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/node/monitor"
)

func TestRevocationAsksForACopyIfNodesListNoRevocations(t *testing.T) {
	for response, expected := range map[string]string{
		`{"token_names":["admin"]}`:                    "copy tokens.json",
		`{"token_names":["admin"],"revoked_names":[]}`: "Gateways follow the nodes",
	} {
		node := monitor.NodeCredentials{Host: "10.0.0.1"}
		if err := json.Unmarshal([]byte(response), &node.CredentialStatus); err != nil {
			t.Fatal(err)
		}
		if actual := describeGatewayRevocation([]monitor.NodeCredentials{node}); !strings.Contains(actual, expected) {
			t.Errorf("the text for the response %s is %q, expected %q", response, actual, expected)
		}
	}
}
