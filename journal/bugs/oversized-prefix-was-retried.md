# Clients retried an oversized prefix until their timeout

**Found by** the independent check of the record.

**Symptom.** In Node.js and Python, a watch with a prefix above 8 KiB ended with `UnavailableError` after its timeout. So did Node.js's scans with a prefix or page token above 8 MiB.

**Cause.** The server refuses such a request unread, as `resource_exhausted`, which the clients take for overload.

**Fix.** The clients check those lengths themselves, as they do for keys and values.

**Tests.** `watch.test.ts` and `test_watch.py`.
