#!/usr/bin/env bash
# Writes a killed two-shard cluster with a binary of format 2 (commit 242fc60), 3 (540ed0f) or 4 (ac32cf6). It also
# writes a backup and a continuous backup of that cluster into the test data of internal/ops/backup.
#
#	./write-format-2.sh /path/to/puckett format-2|format-3|format-4 BASE_PORT
#
# clienttest.RequireFormat2Content describes the rows, outcomes and holds. Those with the suffix 1 are in checkpoints and
# in the full copy of the continuous backup, and those with the suffix 2 in the logs and in its changes.
set -euo pipefail
puckett=$1 fixture_name=$2 base_port=$3
backup_directory=$PWD/../../ops/backup/testdata
export PUCKETT_CLUSTER=$PWD/$fixture_name
"$puckett" cluster init "$PUCKETT_CLUSTER" --shards 2 --base-port "$base_port" --tune segment_bytes=16384,outcome_retention=720h,commit_rounds=1

commit() { "$puckett" commit --id "$@"; }
write_transactions() {
	commit "load-$1" put_counter "seats-$1" 100 0 100 put_counter "wallet-$1" 500 -50 none put "note-$1" text put "deleted-$1" text
	commit "buy-$1" add "seats-$1" -1 add "wallet-$1" -30 delete "deleted-$1"
	if commit "oversell-$1" add "seats-$1" -100; then exit 1; fi
	commit "active-$1" add "seats-$1" -2 add "wallet-$1" -60 hold 720h
	commit "confirmed-$1" add "seats-$1" -4 hold 1h
	commit "confirm-$1" confirm_hold "confirmed-$1"
	commit "released-$1" add "seats-$1" -8 hold 1h
	commit "release-$1" release_hold "released-$1"
	commit "expired-$1" add "seats-$1" -16 hold 1ms
	sleep 2
	commit "bounds-$1" set_bounds "seats-$1" 0 200
}
"$puckett" cluster up "$PUCKETT_CLUSTER"
"$puckett" feed create mail
write_transactions 1
sleep 10 # Retention starts after this time.
# Format 3 records the expiry of an ID only once a request has used it.
if commit 016f5e66-e800-7000-8000-000000000000 put late text; then exit 1; fi
"$puckett" cluster down "$PUCKETT_CLUSTER"
"$puckett" cluster up "$PUCKETT_CLUSTER" --enable-fault-injection
"$puckett" backup "$backup_directory/$fixture_name-continuous" --follow &
sleep 3
write_transactions 2
sleep 3
kill -INT $!
wait
"$puckett" backup "$backup_directory/$fixture_name"

# The ID "in-doubt" is on shard 1, which logs an intent. Shard 0 prepares, so the transaction has committed, but its vote is lost.
for port in $(seq "$base_port" 2 $((base_port + 4))); do
	curl -fsS -X PUT "http://127.0.0.1:$port/admin/faults" -H 'Content-Type: application/json' -d '{"network":{"drop_outbound":[3,4,5]}}'
done
for number in $(seq 0 7); do printf 'put_counter in-doubt/%d 1000 0 none ' "$number"; done | xargs "$puckett" commit --id in-doubt --timeout 2s &
# The coordinator withdraws the intent once it has found shard 0 silent, so the kill must follow the two records at once.
process_ids=$(cat "$PUCKETT_CLUSTER"/run/{1,0}.*.pid)
status_urls="http://127.0.0.1:[$base_port-$((base_port + 10)):2]/admin/status"
timeout 1 sh -c "until [ \$(curl -fsS '$status_urls' | grep -cE '\"(prepared|decision)_count\":1') -ge 5 ]; do :; done"
xargs kill -KILL <<<"$process_ids"
wait
"$puckett" cluster down "$PUCKETT_CLUSTER"
rm -rf "$PUCKETT_CLUSTER"/{run,logs}
