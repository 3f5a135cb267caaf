# Trust without a wall clock

## Problem

Certificates are valid from one day before they are issued. Two servers that were set back two days kept their connections,
but could not make new ones after a partition, and could not have restarted. The `clock_skew` fault missed it, because it
shifted only the clock in the status.

## Options

| Option | Verdict |
|---|---|
| Issue certificates from 1970 to 9999 | Existing clusters keep their certificates. |
| Give crypto/tls a fixed time inside the CA's period | `replace-host` of 800296e dated the node certificate by its own clock, so no instant need lie in the periods of the CA and of all node certificates. |
| Pin the node's public key | `replace-host` issues a new key, and old and new must be peers. |
| Verify with crypto/x509 on copies whose dates are overwritten | Chosen. Signatures cover the raw bytes, so the chain, constraints, name and usage are still checked by the library. |

The price is that a certificate never expires for a node. Expiry after 10 years protected little: there is no renewal, so
it would have been an outage on a date that nobody remembers. The SDK and the commands use the same verifier, since promise 7
covers clients and every node contains one.

## The fault

The offset is now that of the process (`base/wallclock`), and is the `Time` of every TLS configuration. Passing a clock to
each constructor was rejected, because the node opens its client through the public SDK.

The first test set zone 0 back and zone 1 forward, and **passed with the date check restored**: a connection serves both
directions, so the third zone dialled the others and kept every majority. `workloads/clocks.yaml` therefore skews all nodes.
With the mutation `tls-checks-dates`, a transaction stays unresolved for 13.8 s, until the clocks are reset. Without it,
the longest resolution is 123 ms (one run each, 2 shards).

## Other uses of the wall clock

Every timeout and deadline in nodes, the SDK and the supervisor is a difference of monotonic readings. The date remains in log
lines, the status, backup manifests and a client's priority in lock queues. Reissuing the node certificate read it too, and
now copies the CA's period.
