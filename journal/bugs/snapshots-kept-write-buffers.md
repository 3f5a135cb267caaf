# Open snapshots kept write buffers beyond memory_bytes

**Found by** an independent test of the storage layer.

**Symptom.** With four snapshots that were opened at different times, a store used about 1.8 times `memory_bytes`.

**Cause.** A view shares the records of both write buffers. A checkpoint gave the buffer new memory, and nothing counted the old.

**Fix.** Once the store has emptied one of a view's buffers, a job writes the view's records to a table in `store/staging/`, and the view reads that table. The next checkpoint waits for the job,
so on a slow disk all views together keep at most one emptied buffer.

**Cost.** A view that outlasts a checkpoint writes up to 128 MiB of rows once, and keeps that file and one descriptor. Each read of a key then also reads that table.

**Rejected.** Taking the memory from the row cache cannot work: eight views can keep 224% of the budget. A mapped copy of the buffer would have no checksums, and a read error would be a SIGBUS.

**Test.** `TestViewKeepsNoMemoryOutsideTheWriteBuffers`.
