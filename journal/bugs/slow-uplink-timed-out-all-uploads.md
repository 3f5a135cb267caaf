# A slow uplink timed out all uploads

**Found by** the independent test from bug reports of other backup tools.

**Symptom.** With less than 64 KiB/s for each shard, all uploads timed out together, and the backup stored nothing.

**Cause.** Each upload had a fixed deadline that assumed 64 KiB/s for itself.

**Fix.** Each read of the body restarts the timeout. Buffers can take a whole part and hide the progress, so after one timeout of a response the next attempts allow 1 KiB/s, up to the transport's limit of a minute for a response.

**Cost.** Behind such a buffer the first attempt is wasted. A server that never answers is retried after up to a minute.

**Test.** `TestUploadTimesOutOnlyWithoutProgress` in `internal/ops/objectstore`.
