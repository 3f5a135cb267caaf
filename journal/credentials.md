# Rotating credentials

## Problem

Nodes read three token files at their start. A rolling restart with a new write token failed 1,461 of 4,708 requests, because each
node accepted one secret and the client had one. Nodes also forwarded calls with the admin token, and a gateway needed the node key.

## Where the tokens are

| Option | Verdict |
|---|---|
| Rows in the cluster | No copy between hosts. But authentication would depend on a shard's leader just when an operator needs the dashboard, and a restore would revive revoked tokens. Not built. |
| Push through `/admin/`, and let each node write its file | A Kubernetes Secret is read-only, and a host that is down misses a revocation. Not built. |
| One file for each token | A revocation is a deletion, which `rsync -a` does not copy. Not built. |
| **One list of digests, with the revoked names** | Chosen. One copy applies every change, also to the role files of 800296e, and a gateway holds no caller's secret. |

The price is the copy. `token revoke` therefore asks every node, and fails while one accepts the token. The list is JSON because every
proper prefix of it is invalid, whereas a half-copied YAML list is a valid, shorter one. A list that disappears is an error for the same reason.

A poll each second would refuse a new token for up to a second, so an unknown token causes a reload first. Concurrent misses share one.

## Open connections

Each accepted token has a context that its revocation ends. A binary connection and a stream register a function with it once, so a
request costs nothing. The first design left unary calls alone, but their body can follow the headers by 30 s: with that check
removed, `TestRevocationEndsOpenConnectionsAndStreams` deletes a row after the revocation.

The SDK reads its token file at each dial. When the old token is revoked it reconnects, and repeats its requests with their IDs, as after any broken connection.

The first test of a revoked SDK client passed with the disconnection removed: its second request went to another shard, and so dialled
anew. Corrected, it found an older defect under the race detector. Refused dials counted as unanswered probes, so after 2 s a denied
client's calls ended `refused` as unreachable. `TestShardThatDeniesIsNotUnreachable` covers it.

| 4 shards, TLS, 5,000 purchases a second for 20 s, on a busy machine | Offered | Committed | p99 |
|---|--:|--:|--:|
| SDK; five rotations of its token and five renewals | 99,996 | 99,996 | 676 ms |
| SDK; three rotations | 99,996 | 99,996 | 23 ms |
| `CommitStream` through a gateway; three renewals, and the three role files revoked | 99,996 | 99,996 | 62 ms |

All three histories passed. The first p99 suggested a slow reconnection, but in the second run no second had a p99 above 36 ms, with or
without a revocation. Its cause was not found; the runs had the lowest CPU priority.

## Certificates

The CA and the node certificate of 800296e expire on the same day, so a new node certificate alone renews nothing. A new CA would need
every client to change first. Renewal signs the CA certificate again with the same key and subject: OpenSSL and Go verify the new node
certificate with either copy. The node key stays too, so the two files never mismatch during a copy. A new key would gain nothing,
because [nodes ignore dates](clock-independent-tls.md) and would trust the old one for ever.

A node now presents its certificate when it forwards a call. A gateway's own certificate lacks the cluster's name and the client
usage, so it is not a node in either direction.
