package main

var networkMutations = []definition{
	{
		name: "tls-checks-dates", promise: 7, path: "internal/net/clusterfile/verifier.go", detectors: []*detector{clockDetector},
		original:    "InsecureSkipVerify: true,",
		replacement: "InsecureSkipVerify: false,",
	},
	{
		name: "keep-silent-connection", promise: 3, path: "internal/net/transport/liveness.go", detectors: []*detector{transportDetector},
		original:    "e.disconnectPeer(p)",
		replacement: "",
	},
	{
		name: "omit-receipts", promise: 3, path: "internal/net/transport/liveness.go", detectors: []*detector{transportDetector},
		original:    "c.writeEmptyFrame(flagReceipt)",
		replacement: "",
	},
	{
		name: "skip-idle-probe", promise: 3, path: "internal/net/transport/liveness.go", detectors: []*detector{transportDetector},
		original:    "c.idleCheckCount <= maxIdleCheckCount",
		replacement: "true",
	},
}
