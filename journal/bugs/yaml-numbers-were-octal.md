# Cluster and workload files read 0100 as 64

**Found by:** review of the open leads.

**Symptom.** A zero-padded port, count or rate silently had another value.

**Cause.** The YAML library parses integers with base 0.

**Fix.** A numeric field whose value a leading zero would change is an error that names the line. Reading it as decimal would silently change an existing cluster's file. Text fields keep their zeros. Cost: such a file must be edited.

**Test.** `TestMisreadNumbersAreRefused`.
