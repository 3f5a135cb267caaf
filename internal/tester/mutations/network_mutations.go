package main

var networkMutations = []mutation{
	{
		name: "tls-checks-dates", promise: 7, path: "internal/net/clusterfile/verifier.go", needsWrongClocks: true,
		original:    "InsecureSkipVerify: true,",
		replacement: "InsecureSkipVerify: false,",
	},
	{
		name: "keep-silent-connection", promise: 3, path: "internal/net/transport/liveness.go", needsTransportTests: true,
		original:    "e.disconnectPeer(p)",
		replacement: "",
	},
	{
		name: "omit-receipts", promise: 3, path: "internal/net/transport/liveness.go", needsTransportTests: true,
		original:    "c.writeEmptyFrame(flagReceipt)",
		replacement: "",
	},
	{
		name: "skip-idle-probe", promise: 3, path: "internal/net/transport/liveness.go", needsTransportTests: true,
		original:    "c.idleCheckCount <= maxIdleCheckCount",
		replacement: "true",
	},
}
