# A node could not quarantine a `log/` in a lower layer of OverlayFS

**Found by** an independent test of disk faults.

**Symptom.** With the result of `cluster init` in a lower layer and without `redirect_dir`, a damaged replica exited at every start with `invalid cross-device link`. Nothing is lost.

**Cause.** The quarantine renamed the directory, which OverlayFS refuses with EXDEV.

**Fix.** The files are then renamed singly. A crash could leave a part of the log beside the store, so the manifest first names the target, and each start completes that move before it opens anything.

**Test.** `TestQuarantineMovesADirectoryOfALowerOverlayLayer`, with a crash at each rename. The case was rerun on a real mount.
