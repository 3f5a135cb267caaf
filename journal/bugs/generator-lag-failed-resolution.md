# The generator's own lag failed a run

**Found by** the measurements of `surge-beside-exact-reads`, on a host that stole 9 and 13 of 32 cores.

**Symptom.** Two runs had the verdict `fail`, and their violations were not recorded. With a real-time process that took about 60% of each core, four of six runs on 144 nodes failed again, with two builds.
Each violated only `resolution`, and their generators lagged by 15 to 19 s. All other properties passed or did not apply.

With such processes on the nodes' 22 cores, and the generator on 10 others, three runs passed. They had 62,000 to 105,000 unknown outcomes, and the slowest resolved after 2.5 to 3.1 s.

**Cause.** The time to a resolution runs from the moment at which the generator should have asked. It includes the generator's own queue and its lack of CPU time, and the checker charged both to the store.

**Fix.** The history records the generator's longest lag. A resolution that exceeds 10 s by more than that lag is a violation. One that exceeds it by less makes the verdict `inconclusive`, so no run passes that failed before.

**Test.** `TestLateResolutionWithinTheGeneratorLagIsInconclusive`.
