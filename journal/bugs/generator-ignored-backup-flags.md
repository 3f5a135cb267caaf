# Generators other than 0 ignored the backup and feed flags

**Found by** a review of the tester.

**Symptom.** With the flags only on generator 1, the merged histories passed without a backup or a feed.

**Cause.** Only generator 0 runs them, and nothing validated the others.

**Fix and cost.** The other generators refuse the flags. A script that passes them to all generators must change.

**Test.** `TestOnlyFirstGeneratorAcceptsBackupsAndFeeds` in `internal/tester/runner/unchecked_test.go`.
