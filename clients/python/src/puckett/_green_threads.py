"""Support for libraries that replace threads with greenlets.

gRPC waits for events in native code. In a greenlet, that would block all the others, including those that end the wait.
"""

import functools
import sys

from ._errors import InvalidRequestError


def adapt_to_green_threads() -> None:
    """Must run before a channel is created."""
    gevent, eventlet = sys.modules.get("gevent.monkey"), sys.modules.get("eventlet.patcher")
    if eventlet is not None and eventlet.is_monkey_patched("thread"):
        raise InvalidRequestError(
            "eventlet has patched the threads, which gRPC does not support; use gevent or native threads"
        )
    if gevent is not None and gevent.is_module_patched("threading"):
        _enable_gevent()


@functools.cache
def _enable_gevent() -> None:
    from grpc.experimental.gevent import init_gevent

    init_gevent()
