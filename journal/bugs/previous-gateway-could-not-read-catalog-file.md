# A gateway of the previous release could not start with some copies of `catalog.json`

**Found by** the independent tests of the recovery's fence and of the return of spares.

**Symptom.** Such a gateway exited with a file from after `--lost-hosts`, or from during a removal to a spare.

**Cause.** It refuses the fields of format 7, and a catalog on one host. A gateway may be one release behind a finalized cluster, so the version gate does not cover it. A recovery can start from that file, so the fields must stay in it.

**Fix.** The previous release decodes only the first JSON value of the file. If the document has content of format 7, the file begins with a copy without it, and this release reads the second value.
A second file was rejected, because the manual tells operators to copy only `catalog.json`, and two files cannot be replaced atomically.

**Cost.** Such a file is a sequence of JSON values. An agent of the previous release that is started on a finalized host now reads it too, and rewrites it without that content until the next change of the catalog.

**Test.** `TestPreviousReleaseReadsEachCatalogFile`, with that release's binary.
