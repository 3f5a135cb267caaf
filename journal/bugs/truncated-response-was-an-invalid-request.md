# Node.js reported a truncated response as an invalid request

**Found by:** the independent test of clients and connectors.

**Symptom.** When a proxy ended a response inside its message, reads, subscriptions and valid transactions failed with `InvalidRequestError`, without a retry.

**Cause.** Connect gives its own framing errors the code `invalid_argument`, and the client took every code for the server's.

**Fix.** That code counts only together with a `grpc-status`. Otherwise the request is repeated.

**Test.** "A request with a truncated response is repeated".
