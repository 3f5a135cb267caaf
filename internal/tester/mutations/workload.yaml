# A short run on real processes, for the mutations that the simulator cannot contain.
name: mutations
dataset: {trains: 20, rows_per_train: 10, seats_per_row: 40, routes: 5, wallets: 500,
          wallet_balance: 100000, hot_trains: 4, hot_rows_per_train: 2, hot_seats_per_row: 200}
network: {round_trip: 2ms, jitter: 2ms}
clients: {timeout: 2s, duplicate_fraction: 0.1, duplicate_delay: 6s}
streams:
  - {name: buyers, kind: purchase, duration: 20s, rate: 400, hot_fraction: 0.5}
  - {name: optimistic_buyers, kind: purchase, mode: read_modify_write, duration: 20s, rate: 40, hot_fraction: 0.5}
  - {name: refunds, kind: refund, duration: 20s, rate: 200}
  - {name: restocks, kind: restock, duration: 20s, rate: 100, hot_fraction: 0.5}
  - {name: top_ups, kind: top_up, duration: 20s, rate: 200}
  - {name: browsers, kind: availability, duration: 20s, rate: 200, hot_fraction: 0.8}
  - {name: auditors, kind: strict_read, duration: 20s, rate: 50, hot_fraction: 0.5}
  - {name: lists, kind: list_append, duration: 20s, rate: 50, keys: 10}
faults:
  - {start: 2s, duration: 1s, kind: kill, target: all_leaders}
  - {start: 5s, duration: 2s, kind: partition, target: "leader:hottest", scope: own_shard}
  - {start: 8s, duration: 2s, kind: partition, target: "shard:hottest"}
  - {start: 11s, duration: 1s, kind: wipe_disk, target: "zone:1"}
  - {start: 16s, duration: 1s, kind: power_loss, target: all}
