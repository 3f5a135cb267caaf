# A resize reverted edits of the cluster file

**Found by** an independent test of the operator's tools.

**Symptom.** A `data_directory` that was set while `add-hosts` waited was gone when it finished. Two replicas later restarted on empty directories, and 16 of 40 commits were lost.

**Cause.** The command saved the document that it had planned with. So did `cancel-moves` and `replace-host`, after a shorter time.

**Fix and cost.** All of them load the file again just before they save it, and apply their change to that. They fail if it has become invalid. The refusal of [a start beside the node's data](replacement-restarted-beside-its-data.md) covers files that lose the setting in another way.

**Test.** `TestResizeKeepsEditsOfTheClusterFile` in `internal/ops/cluster`.
