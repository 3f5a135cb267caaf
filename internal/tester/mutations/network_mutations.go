package main

var networkMutations = []mutation{
	{
		name: "tls-checks-dates", promise: 7, path: "internal/net/clusterfile/verifier.go", needsWrongClocks: true,
		original:    "InsecureSkipVerify: true,",
		replacement: "InsecureSkipVerify: false,",
	},
}
