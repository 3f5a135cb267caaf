# Bulk load, import and restore

Unless stated otherwise, times are single runs on 48 shards (144 nodes), on a 32-vCPU machine that other jobs were also using.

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

The first release then made a wrong guess: that running a completed import again is deliberate. An empty transaction marked
the completion, and the next call took the next run number. But an operator who has lost the terminal cannot know whether the
import completed, and is told to run the same command again. A wallet at 70 went back to 100, with the output of a first run.

| Option for a deliberate second import | Result |
|---|---|
| A flag such as `--again` | The same trap one step later: repeating that command resets the balances too. |
| **A name, `--id`** | Every command line stays safe to repeat, as with `--id` of the other writes. Chosen. |

A repeat writes nothing without `--overwrite` either, or it would bring deleted wallets back. It exits 0, so that a loop
that retries until success ends.

The markers' IDs contained the file's bytes and the shard count, so a file saved with CRLF, or a cluster restored onto other
shards, made a repeat look new. They now contain an order-independent hash of the parsed rows. Batch IDs still depend on both,
so the start marker names the batch prefix in an operation: a resume with other batches gets the ordinary reused-ID error, and is
refused. Markers of the first release are still found, for the same file and shard count only.

**A mistake.** The hash of the file's bytes omits the CSV header. Once run numbers were gone, a file whose header had been
corrected from `key,value` to `key,counter` had new markers but the old batch IDs: the import reported every row as written, and wrote
none. Batch IDs now contain the hash of the parsed rows too, except in an import that the first release started.

A resume overwrites the rows that the interrupted call had not reached, even if they changed meanwhile. That is the requested
effect, and cannot be narrowed: a version records the time of the last put, but not of the last addition.

**A mistake.** Batches with a duplicate outcome were counted as resumed. The first full-size import reported 22,000 rows
as finished by "an interrupted run", on a fresh cluster: the client had resent those batches itself. A start marker now
tells the cases apart. The rows were right.

The file is checked completely before the first write, including for repeated keys, whose order across batches would be
arbitrary. Cutting the input into chunks at line feeds outside quotes lets both passes run in parallel: the check takes
3.8 s for 38M rows, and the whole import 20.6 s.

Re-saving sample files in about 45 spreadsheet forms each found two silent misreads: a `Total` row became a counter, and
the space in `key, value` became part of every value. The first is now an error, and the second is read correctly. Numbers
with separators, decimals or exponents stay errors, because `12.00` may be 12 or 1,200 cents and `1.2E+15` has lost digits.

## A repeated overwrite, and rows that change during one

A job imported a regular fare, a discount, and the regular fare again. The third call was a repeat: it wrote nothing and exited 0.

| Option | Result |
|---|---|
| **Treat a completed overwrite as new** | The command does what it says. The checks for additions and holds protect wallets, but a retry resets every row that an application has put or deleted since. Chosen for format 5, and [replaced](bugs/repeated-overwrite-undid-later-writes.md) by the last option. |
| Write if another import has run since | Says nothing about which rows that import or an application has changed. |
| Compare the rows with the file: exit 0 if all are equal, and otherwise fail and ask for an `--id` | Never destroys a write. It was built first, but the job then failed on its third day. |

Each run of the same rows has its number in its markers and batch IDs, and a binary search finds the first one without an end marker. With `--id` a retry still writes nothing.
A wrong guess was that the comparison makes the digest of stated default bounds unnecessary: a file that only adds `min=0` was then refused as a repeat. The digest stays for overwrites without `--id`, and two further markers are gone.

The check for additions ran once, before the first write. Keeping its versions would need 16 bytes a row and would not survive a resume. So each batch
repeats the check on the rows that it reads anyway, and guards each put with that version. Such a put continues the counter instead of replacing it, which is harmless because it has no hold.

Format 1 recorded no rows, and 260 lines compared request hashes to recognize its files. A reordered file still passed. Now any marker of format 1 with the same
`--id` and `--overwrite` refuses the import. Such a cluster needs an `--id` for each import, and cannot resume one of format 1.

## Totals

The word list missed `Summe`. Values alone flag too much: in `w/a,100`, `w/b,250`, `w/c,350` the last row is a sum by chance.

| Option | Result |
|---|---|
| Any sum of consecutive rows | Rejected on paper: with small amounts, some suffix sum matches a large share of the rows. |
| Only the last row | Misses subtotals, and totals above their rows. |
| The sum of the file, of a block between empty lines, or of a sequence of keys with one prefix, beside a key of another form; later also an amount near the sum | Used up to format 4. It refused a real inventory file in which 2 and 3 preceded 5, and each fix had added a guess. |
| **A label in one of the known languages, or a last row with the exact sum of at least three rows and at least 1,000** | Chosen. It misses subtotals and stale totals with an unknown label. The thresholds are not measured. |

A false alarm costs `--allow-totals`, and a miss creates money. A total labelled `w/total` is stored. The detector needs file order, so it
is a second, serial pass, which a file with only keys like `w/alice` skips.

An export must import unchanged, whatever its values. Exempting files with export's header would miss a total added in a
spreadsheet, and base64 for every plain key is unreadable. So export puts such keys in quotes that the syntax does not need. A
spreadsheet either drops those or also quotes the header, and both turn the check back on.

`encoding/csv` turns CRLF inside quotes into LF, with no option. It reports each cell's line, so the line ends are restored from the
input instead of writing another parser. `encoding/json` likewise replaced unpaired surrogates silently; they are now an error. 183
re-saved variants of four sample files showed no further silent misread.

## Keeping a row's kind and bounds

`put KEY 550 --counter` dropped `max`, `put KEY 550` turned a wallet into text, and `import --overwrite` did both. Bounds are kept by the
server, in the same transaction. No operation checks a row's kind, so the commands read first, and a kind that changes between that read
and the commit is not noticed. `Transact` would close that gap, but at the time it reported an `--id` reused with another value as a
duplicate, which loses a write.

The read and the kept bounds double the time of an overwrite; `--redefine` needs neither. 10M counters on 12 shards, three alternating
runs, at a load average near 90:

| | first release | now |
|---|---|---|
| `import` into an empty cluster | 15.0, 15.0, 14.2 s | 15.8, 15.2, 14.5 s |
| `import --overwrite` of the same rows | 11.8, 11.5, 9.7 s | 23.0, 22.1, 23.0 s |

## Restore

Writing into a running cluster would let clients see it half restored. The first release ran temporary loopback nodes instead, and
moved their directories into place. Those nodes had no credentials even with `--tls`, so any local user could read or change every row.

| Option | Result |
|---|---|
| Give the temporary nodes credentials | Closes the leak, but keeps the sockets, a wire method that writes raw rows, and the memory of all nodes. |
| Put rows through an open store and checkpoint it | Needs the buffers of each store, and compacts data that is already sorted. Not built. |
| **Merge the sorted shard files into tables, and ingest them** | No socket and no process. Chosen. |

Slots are assigned in ranges, so a new shard merges only the files that overlap it, with one page of each in memory. A file that
several new shards overlap is decompressed by each; that is simpler than queues between them, and runs in parallel.

| 10M counters from 12 shards onto | first release | now |
|---|---|---|
| 9 shards, three alternating runs | 12.2, 12.4, 12.0 s; 116 to 130 s of CPU | 1.5, 1.5, 1.5 s; 11 to 12 s of CPU |
| 1 shard | | 11.0 s, 50 MiB resident |
| 48 shards | | 1.8 s, 149 MiB resident |

The checkpoint has index 1, not 0. With 0, a replica that loses its disk is brought up to date from the log, which lacks the rows:
`TestRestoredRowsSurviveTheLossOfEachDisk` then loses the data. Each clock starts at the cut, not only above the shard's own rows,
since a deleted row leaves no version behind.

The restore point is the manifest's `created_at`. Both formats take it before the cut and round it down, so everything acknowledged
earlier is in the backup. A backup of a restored cluster keeps the earlier point, because it still lacks the first source's last
commits. Clusters that the first release restored recorded none.

Two commands could both find a directory empty, and the one that failed deleted the other's files. A file created with `O_EXCL` now
excludes the second, and also explains what a killed command left. `flock` would leave no such trace.

## Backup

A backup of 40M rows took 13.4 s during 40,000 purchases a second. The purchases' p99 over the 20 s that contained it was
55 ms, and 32 ms in a 5 s run without. It is unthrottled by default, since any leader change restarts it and a short
backup meets fewer. Under a leader kill every 5 s and a partition every 7 s, on 4 shards, eight backups needed 1 to 3 attempts.
