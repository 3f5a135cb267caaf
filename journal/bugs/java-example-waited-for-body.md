# The Java example waited forever for the body of a response

**Found by** an independent test of the clients and connectors.

**Symptom.** A server went silent after the headers of a response. The request had no answer after 40 s, although a second server was healthy.

**Cause.** In JDK 17, `HttpRequest.timeout` ends when the headers arrive.

**Fix and cost.** The example waits for the whole response with `Future.get` and a timeout, and then cancels the exchange.

**Test.** `TestResponseWithoutBodyTimesOut`.
