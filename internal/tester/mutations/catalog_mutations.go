package main

var catalogDetector = newTestDetector("catalog", "./internal/ops/catalog", "-test.run=MemoryStore")

var catalogMutations = []definition{
	{name: "catalog-skips-version-check", promise: 1, detectors: []*detector{catalogDetector}},
}
