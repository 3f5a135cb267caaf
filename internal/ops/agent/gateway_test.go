package agent

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/puckett-rail/puckett/internal/ops/catalog"
)

func TestPublicDocumentOmitsTheFieldsOfFormat7(t *testing.T) {
	var a agent
	a.current.Store(&view{Document: &catalog.Document{Hosts: []catalog.Host{{IsZoneProvisional: true}}, ForcedRecoveries: []catalog.ForcedRecovery{{Epoch: 2}}}})
	public, err := a.getPublicDocument(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := json.Marshal(public)
	if err != nil {
		t.Fatal(err)
	}
	for _, field := range []string{"is_zone_provisional", "forced_recoveries"} {
		if strings.Contains(string(encoded), field) {
			t.Errorf("the public document has %s, which the previous release refuses", field)
		}
	}
	if !a.current.Load().Hosts[0].IsZoneProvisional {
		t.Error("the cached document has changed")
	}
}
