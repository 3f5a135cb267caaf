# An abandoned `import --overwrite` skipped rows when its file was used again

**Found by:** the independent test of restores and imports.

**Symptom.** An import of regular fares was killed, and one of discounts followed. A later import of the regular fares exited 0 as a resume, and left discounts.

**Cause.** A finished batch was skipped without a look at its rows.

**Fix.** Without `--id`, a resume reads those rows first. It fails if one has been put or deleted since its batch, and differs from the file. Additions leave the version's timestamp unchanged, so sales do not prevent a resume.

**Cost.** A resume reads all rows once. An import that must resume beside puts of its rows, or changes of their bounds, needs an `--id` from its start.

**Test.** `TestResumeSkipsNoRowThatHasBeenReplaced`.
