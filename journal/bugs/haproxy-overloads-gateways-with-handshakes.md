# A burst of connections overloads gateways behind HAProxy

**Found by** the independent check of clients' records. It is open.

**Symptom.** 4,000 callers connect within 3 s and send 2,000 commits a second to two gateways that share one core. Behind `deploy/haproxy.cfg`, about 5% of
the calls commit with HTTP/1.1 and 34% with HTTP/2. Most others get 503. Without HAProxy all HTTP/1.1 calls commit. No answer is wrong.

**Cause.** With the default `http-reuse safe`, the first call of each HTTP/1.1 connection opens its own TLS connection to a gateway. The handshakes exceed
`timeout connect 1s`, HAProxy repeats them, and its health checks fail. They fail with HTTP/2 callers too, although sequential ones do reuse connections.

**What was tried**, with HAProxy 2.6.12 and one run each.

| Configuration | Gain | Why it is not shipped |
|---|---|---|
| `http-reuse always` for all calls | All calls commit. | One unread response blocked another caller for over 60 s. |
| For HTTP/1.1 callers, a backend with `http-reuse always` and `alpn http/1.1`, and `tune.pool-low-fd-ratio` and `tune.pool-high-fd-ratio` of 100 | All 28,750 calls commit. | HTTP/2 callers still fail. With a paused gateway, 4 of 205 calls on new connections timed out after 8 s on a pooled connection. The shipped configuration redispatches them: all 261 succeeded within 1.1 s. |
| The same with `maxconn 256` | All calls commit. | It also limits the concurrency to far less than a gateway admits, so waiting fetches could block a lock's holder. |

Not tried: selecting that backend only above a connection rate (`fe_sess_rate`), which would confine its cost to bursts.

**Test.** `TestKnownIssueHAProxyOpensAConnectionForEachCaller` is expected to fail. It counts the connections, because the overload depends on the machine.
