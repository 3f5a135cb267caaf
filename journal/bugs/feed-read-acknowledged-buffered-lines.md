# `feed read --acknowledge` discarded lines that a consumer had only buffered

**Found by:** the independent test of the clients.

**Symptom.** A consumer read 20 lines into its buffer, processed 3, and failed. The other 17 were lost. A file was not synced either, so a power loss could lose acknowledged lines.

**Cause.** An empty pipe counted as consumed, and a completed write as durable.

**Fix.** The command syncs a file before each acknowledgement, and refuses a pipe or a socket. A terminal or `/dev/null` keeps nothing by intent, and stays allowed. The code that polled pipes is deleted. The independent test of this fix found that a repeated command appended to the partial line of a failed one, so it now ends that line first.

**Cost.** A pipeline must use `--checkpoints` and `feed acknowledge`.

**Reproductions.** Four scripts piped the output, and were adapted. The two of this bug and its predecessor accept a refusal, and still require that every line which the consumer has not processed remains in the feed. The two of backups send the output to a file:

```diff
-require_equal("the number of processed transactions", len(processed_ids), PROCESSED_COUNT)
+require_condition(len(processed_ids) == PROCESSED_COUNT or reader.returncode == 1 and not processed_ids, "...")
-subprocess.Popen(arguments, stdout=subprocess.PIPE)
+subprocess.Popen(arguments, stdout=output_path.open("w"))
```

**Test.** `TestFeedAcknowledgesOnlyWhatIsDurable`. It replaces `TestFeedAcknowledgesOnlyWhatItsConsumerHasRead`, whose use is now refused. No test cuts the power after the sync.
