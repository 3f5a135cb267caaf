# Node.js and Python abandoned a slow response

**Found by** an independent test of the clients.

**Symptom.** At 1 MB/s, a page of 4 MB failed after the default timeout of 10 s. With 30 s it took 4 s.

**Cause.** One deadline, a third of the call's timeout, limited the server's work, detected a silent server, and limited the transfer. Each retry started the transfer again.

**Failed attempt.** A retry after a timeout got all the remaining time. A commit that met two silent connections then ended as `unknown`, and a response that needs over two thirds still failed.

**Fix.** A read has the call's whole deadline, and tells the server its third in the header `Puckett-Timeout-Ms`. The client gives up after that third only if no response has begun.
Python's gRPC reports headers early only for a streaming request, so these methods use `stream_unary`. A server that stops within a response now costs the call its whole timeout.

**Test.** `TestSlowResponseIsReceived`.

**Cost.** gRPC starts a thread for each streaming request. On a very busy machine, a lone Python `read` took 4.6 to 5.2 ms of CPU time instead of 2.2 to 3.2 ms.
