# `import` accepted the empty output of a failed export

**Found by:** the independent test of restores and imports.

**Symptom.** With a shard down, `export | import -` imported no row, and exited 0.

**Cause.** An export writes nothing before its first megabyte, and an empty JSON Lines file was valid.

**Fix.** An empty file is refused, as in CSV. A marker after a failure would miss a killed export, and a blank line for an export without rows would break its other readers.

**No fix exists** for a file that another program truncates exactly at a line break: its bytes are those of a valid export with fewer rows. A trailer could not be required of files from spreadsheets or earlier releases.

**Test.** `testFailedExport`.
