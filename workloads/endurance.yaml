# Half an hour of a mixed sale under repeated faults, to show that the nodes' memory stays flat.
# No fault restarts a node of zone 0, because that would hide a leak.
name: endurance
dataset: {trains: 2000, rows_per_train: 100, seats_per_row: 100000, routes: 200, wallets: 1000000,
          wallet_balance: 100000000, hot_trains: 100, hot_seats_per_row: 1000000000}
network: {round_trip: 1ms}
clients: {duplicate_fraction: 0.01}
streams:
  - {name: buyers, kind: purchase, duration: 30m, rate: 7000, hot_fraction: 0.9}
  - {name: checkouts, kind: checkout, duration: 30m, rate: 1000, hot_fraction: 0.9, hold_timeout: 6s, payment_delay: 8s}
  - {name: careful_buyers, kind: purchase, mode: read_then_delta, duration: 30m, rate: 50}
  - {name: refunds, kind: refund, duration: 30m, rate: 400}
  - {name: browsers, kind: availability, duration: 30m, rate: 1500, hot_fraction: 0.8}
  - {name: auditors, kind: strict_read, duration: 30m, rate: 50, hot_fraction: 0.5}
faults:
  - {start: 30s, duration: 5s, every: 4m, kind: kill, target: "zone:1"}
  - {start: 60s, duration: 4s, every: 4m, kind: pause, target: "random_leaders:2"}
  - {start: 90s, duration: 6s, every: 4m, kind: partition, target: "zone:0", direction: inbound}
  - {start: 120s, duration: 15s, every: 4m, kind: power_loss, target: "zone:2"}
  - {start: 165s, duration: 6s, every: 4m, kind: partition, target: "shard:hottest"}
  - {start: 195s, duration: 6s, every: 4m, kind: slow_disk, target: "leader:hottest", delay: 2s}
  - {start: 225s, duration: 5s, every: 4m, kind: full_disk, target: "random_nodes:2"}
  - {start: 245s, duration: 2s, kind: wipe_disk, target: "node:0.1"}
  - {start: 725s, duration: 2s, kind: corrupt_disk, target: "node:1.1"}
  - {start: 40s, duration: 10s, every: 1m, kind: clock_skew, target: "random_leaders:1", offset: 1h}
  - {start: 45s, duration: 0s, every: 30s, kind: reset_connections, target: "random_nodes:2"}
