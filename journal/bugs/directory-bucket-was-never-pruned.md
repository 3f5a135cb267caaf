# A backup in a directory bucket was never pruned

**Found by** the independent test of outside systems, with a mock.

**Symptom.** On a server that lists only prefixes that end with a slash, every pruning failed, and the backup grew without limit.

**Cause.** The writer listed the readers' pins by the prefix of their names.

**Fix.** It lists their directory, and filters the names.

**Cost.** One request for each 1,000 objects of that directory, once a second while a reader delays a pruning.

**Test.** `TestPinsInADirectoryBucket`. No real directory bucket was tested.
