"""Prints the length of the row "{key}" from a read, or with the argument "watch" from a watch.

slow_link_test.go runs it.
"""

import os
import sys

from puckett import Client

with Client.connect(os.environ["PUCKETT_URL"], timeout=12) as client:
    rows = next(client.watch("{key}")).rows if sys.argv[1] == "watch" else client.read(["{key}"])
    print(len(rows[0].get_bytes()))
