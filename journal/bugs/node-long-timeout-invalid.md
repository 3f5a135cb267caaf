# A long timeout made unary calls of the Node.js client invalid

**Found by** an independent test of the clients and connectors.

**Symptom.** With `timeoutMs: 2 ** 31 - 1`, `read` threw `InvalidRequestError`.

**Cause.** A request got a third of the call's timeout, in milliseconds, and `grpc-timeout` has at most eight digits.

**Fix and cost.** In both clients a request gets at most 60 s, within which a server always answers. The call retries until its own deadline.

**Test.** "a request has a timeout of at most 60 s", and its counterpart in Python.
