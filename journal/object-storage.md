# Backups in object storage

A backup was a directory with one file for each shard, a log that grew by appends, and `flock`. `zstd -dc` showed the riders' addresses.
An object cannot be appended to, renamed or locked. Directories now use the same layout as buckets, so that one implementation has all the tests.

## The log

| Option | Result |
|---|---|
| One object a second | 86,400 objects a day to list and read, even on an idle cluster. |
| Rewrite the last object until it is full | Uploads each byte up to 256 times. |
| **Short segments, replaced by a long one** at 4 MiB or 256 segments | 340 objects a day when idle, and one for each 4 MiB when busy. No byte is uploaded more than twice. Chosen. |

The name of a segment has its byte range, so a long segment and the short ones that it replaces are interchangeable, and a reader that misses one lists again.
The log of format 4 is simply the first range, which made its continuation free. Up to eight segments upload at once, and one head then commits all finished ones.

The last segment could define the end of the log, which would save one request a second. But a missing last segment would then be a silently older restore. For the same reason a closed head records that its successor exists.

## One writer

A lease alone fails when its holder pauses. So it only gives a second command a clear refusal, and safety has four other parts:

- A head changes only by a conditional write, and a new writer first rewrites it.
- A writer [confirms its lease](bugs/paused-writer-replaced-the-head-of-the-lock-holder.md) before each conditional write whose expected version it has not written itself.
- Segments and parts have their writer in the name, so a late upload overwrites nothing. The head says which writer has which range.
- A writer closes a head before it creates the next backup set. Without that, a writer that paused between its last commit and the rotation would continue in a second log.

One catalog object for the whole backup would be simpler, but its damage would lose every restore point, and a generation could not be restored alone.
The next writer times the lease on its own clock, so no clocks need to agree. A conditional write whose response is lost conflicts with its own retry, so a conflict compares the stored content.

## Full copies

Multipart uploads leave hidden parts after a crash, and can fail inside a response with status 200. A shard is instead a list of parts of up to 8 MiB, each a complete zstd stream with its SHA-256 in the manifest.
Every request can be repeated from memory. Other hosts can upload a shard's parts under their own names, and a host can restore its shards from their parts alone, with no other format.

## A copy that outlasts its cut

A cut lives in the replicas' memory, so a rolling restart or a crash of the writer ended it, and the copy began again. A copy of a billion orders would never finish on a cluster that restarts more often than it takes.

| Option | Result |
|---|---|
| Cuts that survive a restart | Each replica must store a checkpoint with the undo of its write buffer, and erasure must know of it. Not built. |
| Rolling restarts wait for the copy | An urgent upgrade then waits for a backup, and a crash still loses the copy. |
| **Each part records its own cut, and a restore adds the changes after that** | The log already has them. Chosen. |

A row's version cannot replace the part's timestamp, because additions commit out of timestamp order. The price is that such a copy is no state by itself, so a damaged log leaves nothing of it.
The stored parts are dropped if the feed is newer than their cut, or if a shard has accepted a loss since.

A single backup has no log, and at first started again. It now has a feed while it runs.

| Option | Result |
|---|---|
| Run the continuous backup until its first restore point | The location would need a mark that tells it from a continuous backup, and would be restorable or not by its head. Not built. |
| Create the feed only after the first interruption | A crash would lose the whole first attempt, since a feed has nothing from before its creation. Not built. |
| Read and acknowledge the feed during the copy | No size limit, but every backup would upload changes that few need. Not built. |
| **Read the feed only if the copy continues, and list those changes as parts in the manifest** | The backup is exactly the state at its last cut, and is complete when its manifest exists, as before. Chosen. |

The price is that the cluster records a feed during every single backup, which at 250,000 purchases a second raises the log from 620 to 920 bytes a purchase, and that a killed command leaves it.
Nothing acknowledges that feed, so the status would call it a stalled continuous backup after 10 s, and page. It counts as an ordinary feed instead, whose backlog is a ticket after 5 minutes.
A cancelled command deletes its parts and its feed, because a scheduled backup uses a new location each time, and 16 abandoned feeds would exclude all others.

With parts of one page, and one task in twelve failed on purpose, `reshard-chaos --backup-at` took 18 backups of 2 to 22 attempts each, through reshardings and a power loss. All matched the history.

## Agents

A task is one part: its cut and its first key. So any host can run or repeat it, the writer runs it if that host fails, and the rows of a healthy cluster never cross its network.
Each run has a new object name, because a late upload could otherwise replace a part with one that ends at another key.

I first meant the catalog to name the writer. But the bucket's lease already elects one, and is what fences it. So the catalog's three hosts simply compete for the lease, and the backup needs no catalog.
A host that reaches the bucket but not the cluster would keep the lease for ever. It gives it up after 15 s without progress if it cannot reach the catalog either.
A takeover first read the whole last log, and its pruning a whole copy with its log, which for a billion orders is a gap of minutes. It now reads the first segment and the last ones, and the pruning of a bucket runs beside the new points.
I first argued that no check is lost, since a running writer does not read its objects again either. That was wrong twice. The same trust had applied after a *detected* change of an object, which was then accepted.
And a running writer compares the objects' versions with those that it wrote, while a new one took any version that it found. So an object that changed between two writers made every later restore point
unusable until the next full copy, up to a day, while the lag stayed at 1 s. A takeover now reads everything beside its first restore points, and takes a new full copy after damage.
Storing each segment's version in the head would spare that read, but the head would grow by 340 entries a day when idle and by one a second when busy, and is rewritten each second.

## Errors

The selection of a restore point falls back from damaged copies and logs. A 403 must not look like damage, and checking that at each fallback would miss one.
So a failed request cancels the whole inspection. A test fails each request of a restore in turn.

minio-go takes a status 200 with an error document for a stored object, sends unsigned requests if it finds no credentials, ignores `AWS_EC2_METADATA_DISABLED`, and ends a listing
without an error when its context ends. `ops/objectstore` corrects each.

## Libraries

minio-go and Tink add 4.9 MB to a binary of 51.6 MB, which all processes of a machine share, and 0.45 MB of allocations at start-up to 1.86 MB.
The AWS SDK was not measured, because a module that its configuration package needs was unavailable. It would add role chains, and regions and endpoints from profiles.

age has no associated data, so it cannot bind an object to its name, and its only symmetric mode runs scrypt for each object. Tink's streaming AEAD takes a raw key,
and derives a key for each object from a salt, the backup's ID and the name. It cannot detect that a whole backup was replaced by an earlier state of itself.

## A restore on each host

A restore built all replicas on one machine. Now `--plan` writes only the cluster's identity and the inputs, and each host builds its own replicas.

| Option | Result |
|---|---|
| Each host runs `restore` with the same options | They could select different points or, after damage, different copies, and would generate different cluster IDs and CAs. |
| One host restores a shard, and Raft copies it | The shard has one replica meanwhile, and empty replicas cannot elect it. |
| **A plan with the manifest's checksum, the point and the extent of each log** | The build is deterministic, so the replicas have equal digests. Chosen. |

The plan does not read the full copy, or one machine would again download everything. So it falls back to an earlier copy only for a missing part; a host fails at a damaged one.
Every host still reads the whole log, because a transaction's entry has the rows of several shards. A host resumes by whole replicas, and sorts the log again.

## Measurements

`scripts/measure-backup BINARY PORT 48 6.25`: 250,000 purchases/s for 30 s on 32 otherwise idle cores, with SeaweedFS on the same machine. The runs alternated, and all had the verdict `pass`.

| At bb12294 | Stolen cores | Buyers' p99 ms | In the median second | Highest lag after the rows' load, s |
|---|---|---|---|---|
| No backup | 5.03, 0.56, 0.52 | 230, 57, 56 | 86, 41, 45 | |
| Encrypted backup | 2.86, 3.03, 0.02 | 647, 1,252, 49 | 73, 54, 46 | 1.9, 2.1, 1.3 |

The only run with a backup and without steal time meets both targets, but no run without a backup was as quiet. In the two others the p99 rose only from second 22, and the load generator itself fell 0.6 and 1.0 s behind.
*Inferred:* the virtual machine's host stalled it, as it does when new memory is touched, and the feed and the S3 server's page cache touch more. The nodes' CPU time is equal, at 64 to 66 us a purchase, and the backup takes about 40 CPU seconds.
While 38M rows are loaded within seconds, the lag reaches 2.4 s. One of twelve hosts restored its replicas in 3.9 to 4.6 s.

Before epochs and [shared barriers](shared-barriers.md), the p99 was 102, 45 and 47 ms without a backup (2.19, 0.09 and 0.24 cores stolen), and 87, 102 and 69 with one (0.47, 1.25, 0.08).

The earlier runs were single, with SeaweedFS on loopback, encryption, and a machine that other work overloaded, so these are no benchmark figures.

| `crush` for 40 s | Highest lag | Other |
|---|---|---|
| 12 shards, 40,000 purchases/s | 1.3 s, and 2.1 s while 1.7M rows/s were loaded | The follower used 141 MB. One of twelve hosts restored its three replicas, from a log of 39.6M rows, in 6.3 s. |
| 48 shards, 250,000/s offered, at a load average of 730 | 50 s | The starved cluster committed 17,600/s, and failed the check that an unknown outcome resolves within 10 s. |

## A billion orders

One shard with 20.8M orders and their outcomes is a 48th of a billion. These are single runs from a directory, on a machine with a load average of 60 to 90.

| Restore of one replica | Seconds | CPU seconds | Memory |
|---|--:|--:|--:|
| From a full copy of 2.4 GB | 32 | 37 | 0.1 GB |
| From a log of 3.9 GB with 19.6M of those orders | 49 | 130 | 5.0 GB |
| A quarter of the rows from that log, which is the share of one of twelve hosts | 12 | 41 | 1.6 GB |

*Extrapolated* to a host with 12 replicas and 8 cores: a full copy takes 440 CPU seconds, and writes 26 GB, so about 70 s at 410 MB/s. The worst case is a log as large as its copy, just before the next one:
380M orders in the log then add 800 CPU seconds, and `--plan` reads its 72 GB once before. With 1 GB/s from the bucket, that is about 5 minutes in all. The sorted changes and the 12 concurrent builds were not measured at that size.

A comparison at 250,000 purchases/s, with epochs and the earlier barrier, had a slow host. Without a backup the p99 was 269 and 138 ms, with one 1,336, and with a restore point only every 10 s 381 (at most 0.5 cores stolen).
So both parts cost: the feed raises the log from 703 to 1,005 bytes a purchase, and the barrier waits for the slowest of 48 leaders.
