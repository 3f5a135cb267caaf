package main

// moveMutations remove the rules that keep the former holder of a moved replica out of its group.
var moveMutations = []definition{
	{
		name: "incarnation-omits-generation", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "max(number, r.generation.getFirstIncarnationNumber())",
		replacement: "number",
	},
	{
		name: "new-holder-trusts-marker", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    " && diskGeneration == r.generation",
		replacement: "",
	},
	{
		name: "partial-catch-up-counts-as-data", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "r.hasLostData() || !r.hasReachedMinLogPositions()",
		replacement: "r.hasLostData()",
	},
	{
		name: "holder-ignores-later-disk", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "r.isRetired = diskGeneration > r.generation",
		replacement: "r.isRetired = diskGeneration > MaxGeneration",
	},
	{
		name: "former-holder-proposes-again", promise: 1, path: "internal/core/replica/fencing.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "r.rejoin.isRetired = reported.getGeneration() > r.generation",
		replacement: "r.rejoin.isRetired = false",
	},
	{
		name: "retired-holder-answers", promise: 1, path: "internal/core/replica/fencing.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if !r.rejoin.isRetired && r.rejoin.handleMessage(",
		replacement: "if r.rejoin.handleMessage(",
	},
	{
		name: "retired-holder-requests", promise: 1, path: "internal/core/replica/fencing.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "if r.rejoin.isRetired {\n\t\treturn never",
		replacement: "if false {\n\t\treturn never",
	},
	{
		name: "override-revives-retired-holder", promise: 1, path: "internal/core/replica/rejoin.go", detectors: []*detector{simulatorDetector, rejoinDetector},
		original:    "case r.isRetired:",
		replacement: "case false:",
	},
}
