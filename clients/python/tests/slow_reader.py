"""Prints the length of the row "key", for slow_link_test.go."""

import os

from puckett import Client

with Client.connect(os.environ["PUCKETT_URL"]) as client:
    print(len(client.read(["key"], timeout=12)[0].get_bytes()))
