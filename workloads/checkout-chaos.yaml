# Holds of unassigned and of assigned seats under the faults of chaos.yaml. A quarter of the payments come after the timeout.
name: checkout-chaos
dataset: {hot_seats_per_row: 100, seating: {fare_tiers: 3}}
network: {round_trip: 2ms, jitter: 2ms}
clients: {timeout: 2s, duplicate_fraction: 0.05, duplicate_delay: 8s}
streams:
  - {name: normal, kind: checkout, duration: 120s, rate: 3000, hold_timeout: 6s, payment_delay: 8s}
  - {name: release, kind: checkout, start: 2s, duration: 5s, count: 250000, hot_fraction: 1.0, hot_zipf: 0.6}
  - {name: latecomers, kind: checkout, start: 5s, duration: 115s, rate: 2000, hot_fraction: 1.0, hot_zipf: 0.6}
  - {name: seat_release, kind: checkout, assigned_seats: true, start: 2s, duration: 5s, count: 60000, hot_fraction: 1.0, hot_zipf: 0.6,
     exact_fraction: 0.1}
  - {name: seat_latecomers, kind: checkout, assigned_seats: true, start: 5s, duration: 115s, rate: 1500, hot_fraction: 0.7, hot_zipf: 0.6,
     exact_fraction: 0.1, hold_timeout: 6s, payment_delay: 8s}
  - {name: seat_buyers, kind: seat_purchase, duration: 120s, rate: 1000, hot_fraction: 0.5}
  - {name: watchers, kind: watch, duration: 60s, count: 1000, hot_fraction: 1.0}
  - {name: refunds, kind: refund, start: 10s, duration: 110s, rate: 1000}
  - {name: browsers, kind: availability, duration: 120s, rate: 2000, hot_fraction: 0.8}
faults:
  - {start: 3s, duration: 3s, kind: kill, target: all_leaders}
  - {start: 10s, duration: 4s, kind: pause, target: "random_leaders:12"}
  - {start: 17s, duration: 6s, kind: partition, target: "zone:1", direction: inbound}
  - {start: 27s, duration: 6s, kind: partition, target: "random_leaders:6", scope: other_shards}
  - {start: 37s, duration: 6s, kind: partition, target: "shard:hottest"}
  - {start: 47s, duration: 2s, kind: wipe_disk, target: "random_nodes:24"}
  - {start: 60s, duration: 2s, kind: restore_old_disk, target: "zone:2", age: 20s}
  - {start: 72s, duration: 2s, kind: corrupt_disk, target: "random_nodes:12"}
  - {start: 84s, duration: 6s, kind: slow_disk, target: "leader:hottest", delay: 2s}
  - {start: 94s, duration: 5s, kind: full_disk, target: "random_nodes:12"}
  - {start: 106s, duration: 2s, kind: power_loss, target: all}
  - {start: 9s, duration: 10s, every: 20s, kind: clock_skew, target: "random_leaders:8", offset: 1h}
  - {start: 8s, duration: 0s, every: 12s, kind: reset_connections, target: "random_nodes:20"}
