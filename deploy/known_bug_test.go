package deploy_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"

	"github.com/puckett-rail/puckett/internal/tester/knownbug"
)

func TestKnownIssueManifestDoesNotRequireAnAvailabilityZone(t *testing.T) {
	const zoneLabel = "topology.kubernetes.io/zone"
	var hasRequiredZone func(value any) bool
	hasRequiredZone = func(value any) bool {
		switch value := value.(type) {
		case map[string]any:
			for key, child := range value {
				if key == zoneLabel || !strings.HasPrefix(key, "preferredDuringScheduling") && hasRequiredZone(child) {
					return true
				}
			}
		case []any:
			return slices.ContainsFunc(value, hasRequiredZone)
		case string:
			return value == zoneLabel
		}
		return false
	}
	var violation error
	for text := range strings.SplitSeq(readFile(t, "kubernetes.yaml"), "\n---\n") {
		var object map[string]any
		requireNoError(t, yaml.Unmarshal([]byte(text), &object))
		if object["kind"] == "StatefulSet" && !hasRequiredZone(object) {
			violation = fmt.Errorf("no required scheduling rule of the StatefulSet %v has the label %s", object["metadata"], zoneLabel)
		}
	}
	knownbug.ExpectFailure(t, "Kubernetes can put two replicas in one availability zone", violation)
}
