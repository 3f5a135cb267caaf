# Node.js and Python abandon a slow response (open)

**Found by** an independent test of the clients.

**Symptom.** At 1 MB/s, a page of 4 MB fails after the default timeout of 10 s. With 30 s it takes 4 s.

**Cause.** A unary request has a third of the call's timeout, and each retry starts the transfer again.

**Attempt.** In Node.js, a retry after a timeout got all the remaining time. A response that needs half of the timeout then arrived, but a commit that met two silent connections ended as `unknown` instead of `committed`.
A read would lose its third attempt likewise, and one that needs over two thirds would still fail. A fix must measure silence within a response, which these unary calls return only whole.

**Test.** `TestKnownIssueSlowResponseIsAbandoned` is expected to fail.
