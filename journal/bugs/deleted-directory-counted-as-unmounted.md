# A deleted directory counted as unmounted

**Found by** a failure of `TestAgentDeletesOnlyTheFormerInstancesOwnFiles` on an overloaded machine.

**Symptom.** The catalog listed a former instance for ever, although its agent had deleted it.

**Cause.** The agent checked each former directory every second. If the recorded mount point was gone, the absence of the directory after its own deletion looked like an unmounted disk. The controller learned of the deletion only if it polled within that second.

**Fix.** The agent remembers a deletion until the catalog has dropped the instance. After a restart within that time, the operator deletes the record, as the message says.

**Test.** The same.
