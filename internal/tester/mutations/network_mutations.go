package main

var networkMutations = []definition{
	{name: "tls-checks-dates", promise: 7, detectors: []*detector{clockDetector}},
	{name: "keep-silent-connection", promise: 3, detectors: []*detector{transportDetector}},
	{name: "omit-receipts", promise: 3, detectors: []*detector{transportDetector}},
	{name: "skip-idle-probe", promise: 3, detectors: []*detector{transportDetector}},
}
