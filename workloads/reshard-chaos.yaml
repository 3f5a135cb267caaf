# A growth and a shrink under faults of chaos.yaml. Use --shards 4.
name: reshard-chaos
dataset: {trains: 200, rows_per_train: 20, seats_per_row: 40, routes: 20, wallets: 20000,
          wallet_balance: 100000, hot_trains: 10, hot_rows_per_train: 4, hot_seats_per_row: 200}
network: {round_trip: 2ms, jitter: 2ms}
clients: {timeout: 2s, duplicate_fraction: 0.05, duplicate_delay: 4s}
streams:
  - {name: buyers, kind: purchase, duration: 40s, rate: 3000, hot_fraction: 0.5}
  - {name: optimistic_buyers, kind: purchase, mode: read_modify_write, duration: 40s, rate: 100, hot_fraction: 0.3}
  - {name: carts, kind: checkout, duration: 40s, rate: 500, hold_timeout: 3s, payment_delay: 4s}
  - {name: refunds, kind: refund, duration: 40s, rate: 1000}
  - {name: restocks, kind: restock, duration: 40s, rate: 700, hot_fraction: 0.5}
  - {name: browsers, kind: availability, duration: 40s, rate: 2000, hot_fraction: 0.8}
  - {name: auditors, kind: strict_read, duration: 40s, rate: 100, hot_fraction: 0.5}
  - {name: lists, kind: list_append, duration: 40s, rate: 200}
faults:
  - {start: 1s, kind: reshard, shards: 6}
  - {start: 3s, duration: 2s, kind: kill, target: all_leaders}
  - {start: 8s, duration: 3s, kind: partition, target: "zone:1", direction: inbound}
  - {start: 14s, duration: 2s, kind: pause, target: "random_leaders:3"}
  - {start: 20s, kind: reshard, shards: 4}
  - {start: 21s, duration: 2s, kind: power_loss, target: all}
  - {start: 28s, duration: 3s, kind: partition, target: "zone:2", scope: other_shards}
  - {start: 6s, duration: 0s, every: 6s, kind: reset_connections, target: "random_nodes:4"}
