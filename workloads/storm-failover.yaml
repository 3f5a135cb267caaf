# abort-storm, with the leader of the row's shard killed while the buyers wait in its lock queue.
name: storm-failover
dataset: {trains: 1000, wallets: 1000000}
network: {round_trip: 1ms}
clients: {timeout: 30s}
streams:
  - {name: storm, kind: purchase, mode: read_modify_write, start: 2s, duration: 0s, count: 1000,
     hot_fraction: 1.0, hot_row_limit: 1, legs: {1: 1}, seats: {1: 1}}
  - {name: bystanders, kind: purchase, duration: 20s, rate: 5000}
faults:
  - {start: 2600ms, duration: 10s, kind: kill, target: "leader:hottest"}
