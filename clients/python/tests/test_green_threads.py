"""Each test runs its own interpreter, because monkey patching cannot be undone."""

import subprocess
import sys

import pytest

IMPORT = "import os, puckett"
GEVENT_PATCH = "import gevent.monkey; gevent.monkey.patch_all()"
CONNECT = "client = puckett.Client.connect(os.environ['PUCKETT_URL'], timeout=60)"
CONCURRENT_CALLS = """
def add_and_read(key):
    assert client.commit(key, [puckett.put(key, "value")]).status == "committed"
    return client.read([key])[0].value
calls = [gevent.spawn(add_and_read, puckett.new_transaction_id()) for _ in range(50)]
print({call.get() for call in calls})
client.close()
"""


def run_program(*lines: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, "-c", "\n".join(lines)], capture_output=True, text=True, timeout=90)


# Gunicorn imports the application first with --preload, and otherwise patches first.
@pytest.mark.parametrize("setup", [(GEVENT_PATCH, IMPORT), (IMPORT, GEVENT_PATCH)], ids=["patch-first", "import-first"])
def test_calls_return_under_gevent(setup: tuple[str, str]) -> None:
    result = run_program(*setup, CONNECT, CONCURRENT_CALLS)
    assert (result.returncode, result.stdout) == (0, "{'value'}\n"), result.stderr


def test_connect_fails_under_eventlet() -> None:
    result = run_program("import eventlet; eventlet.monkey_patch()", IMPORT, CONNECT)
    assert "InvalidRequestError: eventlet has patched the threads" in result.stderr
