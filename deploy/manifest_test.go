package deploy_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v4"
)

// podTemplate is the part of a StatefulSet or Deployment that the tests use.
type podTemplate struct {
	NodeSelector map[string]string `yaml:"nodeSelector"`
	Containers   []struct {
		Args           []string
		ReadinessProbe struct {
			HTTPGet struct{ Path string } `yaml:"httpGet"`
		} `yaml:"readinessProbe"`
	}
	Volumes []struct {
		Secret struct{ Items []struct{ Path string } }
	}
}

type manifestObject struct {
	Kind     string
	Metadata struct{ Name string }
	Items    []manifestObject
	Spec     struct {
		Replicas       int
		MinAvailable   int `yaml:"minAvailable"`
		MaxUnavailable int `yaml:"maxUnavailable"`
		Template       struct{ Spec podTemplate }
	}
}

// readManifestObjects returns the objects of kind in the manifest, and in its lists.
func readManifestObjects(t *testing.T, kind string) (objects []manifestObject) {
	for text := range strings.SplitSeq(readFile(t, "kubernetes.yaml"), "\n---\n") {
		var object manifestObject
		requireNoError(t, yaml.Unmarshal([]byte(text), &object))
		objects = append(append(objects, object), object.Items...)
	}
	if objects = slices.DeleteFunc(objects, func(object manifestObject) bool { return object.Kind != kind }); len(objects) == 0 {
		t.Fatalf("the manifest has no %s", kind)
	}
	return objects
}

func TestManifestKeepsAMajorityAndAGateway(t *testing.T) {
	zones, podCount := map[string]bool{}, 0
	for _, set := range readManifestObjects(t, "StatefulSet") {
		zones[set.Spec.Template.Spec.NodeSelector["topology.kubernetes.io/zone"]] = true
		podCount += set.Spec.Replicas
	}
	if len(zones) != 3 || zones[""] {
		t.Errorf("the StatefulSets select the availability zones %q, expected three different ones", slices.Collect(maps.Keys(zones)))
	}
	budgets := readManifestObjects(t, "PodDisruptionBudget")
	if len(budgets) != 2 || budgets[0].Spec.MinAvailable != podCount-1 || budgets[1].Metadata.Name != "puckett-gateway" || budgets[1].Spec.MaxUnavailable != 1 {
		t.Errorf("the budgets are %+v, expected minAvailable %d for the agents and maxUnavailable 1 for the gateways", budgets, podCount-1)
	}
}
