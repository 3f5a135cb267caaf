"""The program of TestIdleClientsFollowMovesAndTokenFile in moves_test.go, which describes it."""

import os
import sys

from puckett import Client, put

CLIENT_COUNT = 6

if __name__ == "__main__":
    url, ca_file = os.environ["PUCKETT_URL"], os.environ["PUCKETT_CA_FILE"]
    clients = [Client.connect(url, ca_file=ca_file) for _ in range(CLIENT_COUNT)]
    for line in sys.stdin:
        outcomes = [client.commit(f"{line.strip()}-{index}", [put("key", "")]) for index, client in enumerate(clients)]
        print(",".join({outcome.status for outcome in outcomes}), flush=True)
    for client in clients:
        client.close()
