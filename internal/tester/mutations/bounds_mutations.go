package main

var boundsMutations = []definition{
	{name: "bounds-reveal-an-unlogged-decision", promise: 1},
	{name: "bounds-exceed-the-reserved-timestamps", promise: 1},
	{name: "bounds-use-an-earlier-check", promise: 1, detectors: []*detector{scenarioDetector, simulatorDetector}},
	{name: "follower-confirms-an-earlier-term", promise: 1, detectors: []*detector{scenarioDetector, simulatorDetector}},
}
