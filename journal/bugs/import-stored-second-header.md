# An import stored the second header of concatenated files as a row

**Found by:** independent test of the operator's tools.

**Symptom.** A second header with a byte order mark, another case or an empty last cell became a row. After `value,key`, every later row had its key and value swapped.

**Cause.** A repeated header was compared with the first one literally, without the normalization that the first one gets.

**Fix.** A line that names the same columns is skipped, and one that names other columns or another order is an error. A key that alone is in quotes marks a row, as in an export.
Two other silent misreads of the same parser are now errors: a JSON member that appears twice, and invalid UTF-16 after a byte order mark, which became U+FFFD.
Cost: every cell is compared with the header's names, each JSON line is scanned twice, and a UTF-16 file with a real U+FFFD must be saved as UTF-8.

**Tests.** `TestRepeatedHeaderIsSkippedInAnyForm`, `TestAmbiguousInputIsRefused`.
