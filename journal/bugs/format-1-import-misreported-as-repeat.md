# An import after the upgrade from format 1 reported a repeat for rows that were never written

**Found by:** independent test of the operator's tools.

**Symptom.** `import` printed "repeat" and exited 0 in two cases: format 1 had completed one run of the file and was interrupted in a second, or only the header had been corrected since.

**Cause.** Format 1 numbered the runs of a file, and only run 0 was looked up. Its markers also omit the header.

**Fix.** All runs are looked up, under every shard count, and an interrupted last one is resumed. The header cannot be recovered from the markers, but the outcome of each batch has a request hash, which is compared with the file's rows.
A file with other rows is a new import. An overwrite is refused until it has an `--id`, because format 1 read some cells differently, so the file may be unchanged. Cost: one outcome lookup for each batch of a file that format 1 imported.

**Test.** `TestFormat1RunsAreToldApart`.
