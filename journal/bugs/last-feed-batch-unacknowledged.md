# `feed read --follow --acknowledge` never acknowledged its last batch

**Found by:** independent test of the backup tools.

**Symptom.** On an idle cluster the last transactions stayed unacknowledged, and so could not be erased. An interrupt did not acknowledge them either.

**Cause.** The command acknowledged only after a batch, at most once a second, and `Next` does not return on an idle cluster.

**Fix.** A goroutine acknowledges the printed cursor each second, and the command does so once more at its end. `examples/accounting` acknowledges every batch, and was not affected. Cost: an interrupt waits for one call.

**Test.** `TestFollowedFeedAcknowledgesItsLastBatch`.
