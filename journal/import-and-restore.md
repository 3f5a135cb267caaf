# Bulk load, import and restore

All times are single runs on 48 shards (144 nodes), on a 32-vCPU machine that other jobs were also using.

## Loading

Rows go through ordinary commits: about 2,000 rows of one shard, under an ID that hashes to the same shard, three in flight
per shard. Each is a single-shard transaction. The first version loaded 38M rows in 12.4 s, against a goal of 20 s, so
ingesting sorted files was not tried.

## Resuming an import

| Option | Result |
|---|---|
| Skip the rows that exist | Needs no state, but a resumed `--overwrite` would reset balances that have changed since the first run. |
| A checkpoint file beside the input | Fails for standard input and read-only directories, and can disagree with the cluster. |
| **Transaction IDs derived from the file's content** | At-most-once does the work. Chosen. |

Derived IDs alone would make a deliberate second import do nothing, so an empty transaction marks a run's completion, and
the next import takes the next run number.

**A mistake.** Batches with a duplicate outcome were counted as resumed. The first full-size import reported 22,000 rows
as finished by "an interrupted run", on a fresh cluster: the client had resent those batches itself. A start marker now
tells the cases apart. The rows were right.

The file is checked completely before the first write, including for repeated keys, whose order across batches would be
arbitrary. Cutting the input into chunks at line feeds outside quotes lets both passes run in parallel: the check takes
3.8 s for 38M rows, and the whole import 20.6 s.

Re-saving sample files in about 45 spreadsheet forms each found two silent misreads: a `Total` row became a counter, and
the space in `key, value` became part of every value. The first is now an error, and the second is read correctly. Numbers
with separators, decimals or exponents stay errors, because `12.00` may be 12 or 1,200 cents and `1.2E+15` has lost digits.

## Restore

Writing into a running cluster would let clients see it half restored, and a failure would leave it so. Restore instead
runs temporary loopback nodes under the new cluster's ID, moves their data directories into place, and writes the cluster
file last. The cost is that one machine must run all nodes for a while. 40M rows into 36 shards took 16.3 s.

A backup of those rows took 13.4 s during 40,000 purchases a second. The purchases' p99 over the 20 s that contained it was
55 ms, and 32 ms in a 5 s run without. It is unthrottled by default, since any leader change restarts it and a short
backup meets fewer. Under a leader kill every 5 s and a partition every 7 s, on 4 shards, eight backups needed 1 to 3 attempts.
