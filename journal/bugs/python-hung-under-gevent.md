# Python hung under gevent

**Symptom.** After gevent's monkey patching, as in `gunicorn -k gevent`, `commit` never returned, whatever its timeout.

**Cause.** gRPC's polling thread became a greenlet that blocked in native code, so the greenlets that send requests and expire timeouts never ran.

**Fix.** `connect` calls gRPC's `init_gevent` if threads are patched, and the client looks up `queue.SimpleQueue` at each use, since gevent may replace it after the import. eventlet has no such support, and gets an error.

**Test.** `test_green_threads.py`.
