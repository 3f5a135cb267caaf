# `import` misread a truncated export, CR CR LF and a second byte order mark

**Symptom.** The output of a failed export ended with `w/1,12`, which imported 12 for 12,345,678. A stray carriage return became part of a value, and the byte order mark of a concatenated file part of a key.

**Fix.** A file with the columns of an export must not end inside a line. Each write of an export but the last ends after the first byte of a line, so its output never looks complete, even after `SIGKILL`. Writing whole lines would have let a part of the rows import with status 0, and a trailer would appear in spreadsheets. The line reader removes both characters outside quotes.

**Open.** A file that another program truncates exactly at a line break imports its rows, all with their right values.

**Tests.** `TestTruncatedExportGivesNoOtherRow`, `testFailedExport` and `TestLineEndingsAndByteOrderMarksAreNoData`.
