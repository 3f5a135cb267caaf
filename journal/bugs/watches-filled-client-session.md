# More than 1,024 watches stalled a client

**Found by:** the independent test of the clients.

**Symptom.** A Node.js client with 2,000 watches reconnected every few seconds, and its commits took up to 5.8 s.

**Cause.** All watches started on one HTTP/2 session before its GOAWAY arrived. Those above the limit of streams timed out, which replaced the connection and restarted all.

**Fix.** Both clients open a further session for each 512 watches. The same run has no restart, and its longest commit takes 1.5 s.

**Test.** The last tests of `watch.test.ts` and `test_watch.py`.
