#!/usr/bin/env bash
# Writes format-1-shards, a killed two-shard cluster, with a binary of the first release (commit 800296e):
#
#	./write-format-1-shards.sh /path/to/puckett
#
# Wallets 0 to 39 are in checkpoints and 40 to 79 in the logs only, and each holds its own number.
# Transaction "in-doubt" adds 1000 to wallets 0 to 7. Its participant has prepared, and the vote was lost.
set -euo pipefail
puckett=$1
export PUCKETT_CLUSTER=$PWD/format-1-shards
"$puckett" cluster init "$PUCKETT_CLUSTER" --shards 2 --base-port 9300 --tune segment_bytes=16384

create_wallets() {
	for number in $(seq "$1" "$2"); do printf 'put_counter w/%d %d 0 none ' "$number" "$number"; done |
		xargs "$puckett" commit --id "create-$1"
}
"$puckett" cluster up "$PUCKETT_CLUSTER"
create_wallets 0 39
sleep 1
"$puckett" cluster down "$PUCKETT_CLUSTER"
"$puckett" cluster up "$PUCKETT_CLUSTER" --enable-fault-injection
create_wallets 40 79
sleep 1

# The ID "in-doubt" is on shard 1, which coordinates, and now hears nothing from shard 0.
for port in 9300 9302 9304; do
	curl -fsS -X PUT "http://127.0.0.1:$port/admin/faults" -H 'Content-Type: application/json' -d '{"network":{"drop_outbound":[3,4,5]}}'
done
for number in $(seq 0 7); do printf 'add w/%d 1000 ' "$number"; done | xargs "$puckett" commit --id in-doubt --timeout 2s &
for port in 9300 9302 9304; do
	timeout 1 sh -c "until curl -fsS http://127.0.0.1:$port/admin/status | grep '\"prepared_count\":1' >/dev/null; do sleep 0.01; done"
done
cat "$PUCKETT_CLUSTER"/run/*.pid | xargs kill -KILL
wait
"$puckett" cluster down "$PUCKETT_CLUSTER"
rm -r "$PUCKETT_CLUSTER"/{run,logs}
