# `import --overwrite` without an ID undid the addition that created a counter

**Found by:** independent test of the operator's tools.

**Symptom.** After `add w/alice 9000 --create`, an overwrite with `w/alice,0` succeeded without `--id`.

**Cause.** The check used the version's `delta_count`, which the API defines as the additions after the creation. The row was identical to one from a put.

**Fix.** Such an addition stores the counter's optional creation timestamp, equal to that of its version. That is the field's default, so builds from format 3 read the row with the same meaning, and versions are unchanged. Cost: up to 10 bytes for each such counter. A counter that was put and given bounds in one transaction also needs an ID.

An earlier release recorded nothing from which its counters could be recognized. They are protected from their second addition.

**Test.** `TestOverwriteWithoutAnIDKeepsTheAdditionThatCreatedACounter`.
