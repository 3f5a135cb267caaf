# A read token could erase the audit log

**Found by:** independent test of the operator's tools.

**Symptom.** 2,300 denied requests with long paths rotated all log files away in 20 s.

**Cause.** Each denial was logged, with its whole path.

**Fix.** An action is cut at 256 bytes, and a token's denials are logged once a minute after the first 100. Rotating 32 MiB then takes about two months. The metric still counts all denials. Cost: not every denial has an entry.

**Test.** `TestDeniedRequestsCannotFillTheAuditLog`.
