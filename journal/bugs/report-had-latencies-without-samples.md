# The JSON report had 0 ms for latencies without a sample

**Found by** the independent test of the tester's verdicts.

**Symptom.** Every request of a stream was cut off, and its `reachable_p99_ms` was 0, which passes any threshold.

**Cause.** The fields were plain numbers.

**Fix and cost.** The JSON omits a latency whose count of requests is 0, also in the timeline. A measured 0 stays. A program that reads reports must accept the missing fields.

**Tests.** `TestJSONOmitsOnlyLatenciesWithoutSamples`.
