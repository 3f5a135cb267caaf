package main

var (
	catalogDetector    = newTestDetector("catalog", "./internal/ops/catalog", "-test.run=MemoryStore")
	controllerDetector = newTestDetector("controller", "./internal/ops/controller")
)

var catalogMutations = []definition{
	{name: "catalog-skips-version-check", promise: 1, detectors: []*detector{catalogDetector}},
	{name: "replace-without-retirement", promise: 1, detectors: []*detector{controllerDetector}},
	{name: "cancel-beside-a-successor", promise: 1, detectors: []*detector{controllerDetector}},
}
