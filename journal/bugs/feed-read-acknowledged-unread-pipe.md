# `feed read --acknowledge` acknowledged lines that were still in a pipe

**Symptom.** A consumer read one of 200 lines and exited. The others were lost.

**Fix.** A batch counts only once the kernel reports that the pipe or socket is empty. No writer can know what a consumer has read into its own buffer and not processed, so `feed acknowledge` lets that consumer acknowledge a checkpoint itself.

**Tests.** `TestFeedAcknowledgesOnlyWhatItsConsumerHasRead` and `TestFeedAcknowledgeCommand`.
