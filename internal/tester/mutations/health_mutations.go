package main

var healthDetector = newTestDetector("health tests", replicaPackage, "-test.run", "TestHealth|CannotReachShard")

var machineDetector = newTestDetector("slow-machine scenarios", scenarioPackage, "-test.run", "TestSlowMachine|TestLeaderChange")

var peakDetector = newTestDetector("peak scenarios", scenarioPackage, "-test.run", "TestPeak")

var modelDetector = newTestDetector("health model tests", "./internal/core/health")

var startDetector = newTestDetector("group start tests", replicaPackage, "-test.run", "TestStart")

var healthMutations = []definition{
	{name: "slow-leader-paces-its-successor", promise: 6, test: "StartOfSlowLeaderPreparesOneSuccessor", detectors: []*detector{startDetector}},
	{name: "leader-ignores-starved-replay", promise: 6, test: "StartOfStarvedLeaderEndsInATransfer", detectors: []*detector{startDetector}},
	{name: "followers-replay-beside-leaders", promise: 6, test: "StartOfFollowerYieldsToLeaders", detectors: []*detector{startDetector}},
	{name: "stalled-replay-needs-an-idle-successor", promise: 6, test: "StartOfStarvedLeaderEndsInATransfer", detectors: []*detector{startDetector}},
	{name: "early-return-ignores-starvation", promise: 6, test: "StartKeepsTheLeaderBesideAStarved", detectors: []*detector{startDetector}},
	{name: "first-leader-keeps-the-replay", promise: 6, test: "StartReturnsLeadershipBeforeTheReplay", detectors: []*detector{startDetector}},
	{name: "overload-hides-steal-time", promise: 6, test: "HealthMovesOverloadedLeaderOnlyFromSevereStealTime", detectors: []*detector{healthDetector}},
	{name: "starvation-counts-as-pauses", promise: 6, detectors: []*detector{newTestDetector("starvation tests", replicaPackage, "-test.run", "TestCPUStarvation")}},
	{name: "limits-ignore-the-round-trip", promise: 6, detectors: []*detector{roundTripJumpDetector}},
	{name: "leader-ignores-recurring-pauses", promise: 6, test: "SlowMachineThatKeepsPausingLosesItsLeader", detectors: []*detector{machineDetector}},
	{name: "leader-ignores-slow-votes", promise: 6, test: "PeakLeavesAThrottledZone", detectors: []*detector{peakDetector}},
	{name: "stalled-reads-go-unnoticed", promise: 6, test: "SlowMachineWhoseScanStallsLosesItsLeader", detectors: []*detector{machineDetector}},
	{name: "late-zone-raises-every-share", promise: 6, test: "SlowMachinesOfAZoneThatLosesPacketsLoseTheirLeaders", detectors: []*detector{machineDetector}},
	{name: "lost-commit-waits-beyond-its-timeout", promise: 3, test: "LeaderChangeIsNotNeededAfterAVeryShortPartition", detectors: []*detector{machineDetector}},
	{name: "first-votes-are-late", promise: 6, detectors: []*detector{modelDetector}},
	{name: "overload-counts-as-late-votes", promise: 6, detectors: []*detector{modelDetector}},
	{name: "two-slow-hosts-move-the-third-zone", promise: 6, detectors: []*detector{modelDetector}},
	{name: "past-steal-outweighs-packet-loss", promise: 6, detectors: []*detector{modelDetector}},
	{name: "leader-tries-host-with-steal", promise: 6, detectors: []*detector{modelDetector}},
	{name: "leader-forgets-steal-time", promise: 6, test: "HealthReturnsNoLeaderToHostWithMoreSteal", detectors: []*detector{healthDetector}},
	{name: "leader-returns-to-equal-steal", promise: 6, test: "HealthReturnsLeaderLateAfterItLeftStealTime", detectors: []*detector{healthDetector}},
	{name: "pauses-delay-elections", promise: 6, test: "HealthReplacesSilentLeaderSoonAfterItsPauses", detectors: []*detector{healthDetector}},
	{name: "slow-leader-keeps-its-lease", promise: 6, test: "HealthReplacesLeaderWithOneLongQueueOnlyIfBothFollowersSeeADelay", detectors: []*detector{healthDetector}},
	{name: "slow-shard-moves-other-leaders", promise: 6, test: "LeaderThatCannotReachShardBrieflyStays", detectors: []*detector{healthDetector}},
	{name: "leader-waits-out-severe-delay", promise: 6, test: "PeakSurvivesADelayInOneZone", detectors: []*detector{peakDetector}},
	{name: "outage-erases-the-throughput", promise: 6, test: "PeakIsNotRefusedAsOverloaded", detectors: []*detector{peakDetector}},
	{name: "slow-server-counts-as-overload", promise: 6, test: "PeakIsNotRefusedAsOverloaded", detectors: []*detector{peakDetector}},
	{name: "refusals-precede-failover", promise: 6, test: "PeakSurvivesTheSilentLossOfAZone", detectors: []*detector{peakDetector}},
	{name: "slow-zone-compares-with-itself", promise: 6, test: "SlowMachineWithMostLeadersLosesThem", detectors: []*detector{machineDetector}},
	{name: "leader-ignores-other-leaders", promise: 6, test: "SlowMachinesOfAllLeadersMoveNone", detectors: []*detector{machineDetector}},
	{name: "leader-ignores-late-votes", promise: 6, test: "SlowMachineThatLosesPacketsLosesItsLeader", detectors: []*detector{machineDetector}},
	{name: "followers-wait-for-unusable-leader", promise: 6, test: "HealthReplacesLeaderBehindGrowingQueue", detectors: []*detector{healthDetector}},
	{name: "new-leader-stays-unannounced", promise: 6, detectors: []*detector{machineDetector}},
	{name: "leader-steps-down-at-first-silence", promise: 6, test: "RoundTripJumpCausesNoElection", detectors: []*detector{slowLinkDetector}},
	{name: "leader-ignores-slow-link", promise: 6, test: "HealthFindsTheOnlyHealthyReplica", detectors: []*detector{healthDetector}},
	{name: "leader-ignores-slow-process", promise: 6, detectors: []*detector{healthDetector}},
	{name: "leader-ignores-slow-disk", promise: 6, detectors: []*detector{healthDetector}},
	{name: "leader-ignores-saturated-host", promise: 6, test: "HealthSpreadsHotLeadersOverHostsOnce", detectors: []*detector{healthDetector}},
	{name: "leader-ignores-unreachable-shard", promise: 6, test: "LeaderThatCannotReachShardTransfers", detectors: []*detector{healthDetector}},
	{name: "one-observer-moves-a-leader", promise: 6, test: "HealthMovesNoLeaderForOneSlowLinkOrOnePause", detectors: []*detector{healthDetector}},
	{name: "one-pause-moves-a-leader", promise: 6, test: "HealthMovesNoLeaderForSlowFollowersOrEqualReplicas", detectors: []*detector{healthDetector}},
	{name: "load-counts-as-slowness", promise: 6, test: "HealthMovesNoLeaderThatLoadExplains", detectors: []*detector{healthDetector}},
	{name: "leader-forgets-slow-terms", promise: 6, test: "HealthStopsMovingLeaderThatIsSlowOnEveryReplica", detectors: []*detector{healthDetector}},
	{name: "leader-overloads-its-target", promise: 6, test: "HealthMovesLeaderOnlyToHostWithCapacity", detectors: []*detector{healthDetector}},
	{name: "leader-returns-to-unwilling-replica", promise: 6, test: "HealthMovesLeaderOnceDuringRollingChangeOfLeaderZone", detectors: []*detector{healthDetector}},
	{name: "leader-returns-without-backoff", promise: 6, test: "HealthLetsReplicaThatIsSlowAtIntervalsLeadEverMoreRarely", detectors: []*detector{healthDetector}},
	{name: "leader-returns-to-slow-replica", promise: 6, detectors: []*detector{healthDetector}},
	{name: "slow-follower-stays-eager", promise: 6, detectors: []*detector{newTestDetector("lazy follower tests", replicaPackage, "-test.run", "FollowerLazy")}},
	{name: "leader-zone-has-no-margin", promise: 6, test: "HealthKeepsLeaderInDistantLeaderZoneUntilItIsSlow", detectors: []*detector{healthDetector}},
}
