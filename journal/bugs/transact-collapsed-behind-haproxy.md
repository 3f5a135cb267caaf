# Transactions on a hot row collapsed behind HAProxy

**Found by:** independent test of the clients and connectors.

**Symptom.** Of 1,000 concurrent `transact` calls with two reads, 2 committed through `deploy/haproxy.cfg`, and all through a gateway.

**Cause.** HAProxy allows 100 streams on a connection by default. Fetches that waited for the row took all of them, so the lock's holder lost its lease while its next call waited in the client.

**Fix.** The configuration allows more streams than its gateways admit calls, so their refusal is the only limit. A stream takes HAProxy's memory only while it is open.

**Test.** `requireStreamCapacity`, in each test of `haproxy.cfg`.
