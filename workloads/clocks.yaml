# Run with --tls. The certificates are valid from one day ago until ten years from now, and every clock
# is outside that period while the nodes reconnect after a partition.
name: clocks
dataset: {trains: 20, rows_per_train: 10, seats_per_row: 400, routes: 5, wallets: 500, wallet_balance: 1000000}
clients: {timeout: 1s}
streams:
  - {name: buyers, kind: purchase, duration: 16s, rate: 400}
faults:
  - {start: 0s, duration: 16s, kind: clock_skew, target: all, offset: -48h}
  - {start: 0s, duration: 16s, kind: clock_skew, target: "zone:2", offset: 100000h}
  - {start: 1s, duration: 1s, kind: partition, target: all}
  - {start: 1500ms, kind: reset_connections, target: all}
