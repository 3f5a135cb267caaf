# What `puckett demo` runs, scaled to the machine: a short release day, with a fault every few
# seconds once the rush has been served. The buyers of the rush hold assigned seats at the cheapest fare while they pay.
name: demo
dataset: {seating: {fare_tiers: 3}}
network: {round_trip: 1ms, jitter: 200us}
clients: {timeout: 10s, duplicate_fraction: 0.01}
streams:
  - {name: normal, kind: purchase, duration: 60s, rate: 40000}
  - {name: release, kind: checkout, assigned_seats: true, start: 5s, duration: 0s, count: 250000, hot_fraction: 1.0, hot_zipf: 0.6}
  - {name: latecomers, kind: checkout, assigned_seats: true, start: 5s, duration: 55s, rate: 2800, hot_fraction: 1.0, legs: {1: 1}, exact_fraction: 0.1}
  - {name: browsers, kind: availability, assigned_seats: true, start: 2s, duration: 58s, rate: 15000, hot_fraction: 1.0, legs: {1: 1}}
  - {name: watchers, kind: watch, start: 2s, duration: 2s, count: 1000, hot_fraction: 1.0}
  - {name: refunds, kind: refund, start: 10s, duration: 50s, rate: 500}
faults:
  - {start: 15s, duration: 3s, kind: kill, target: "leader:hottest"}
  - {start: 23s, duration: 4s, kind: partition, target: "random_shards:1"}
  - {start: 32s, duration: 4s, kind: power_loss, target: "zone:1"}
  - {start: 42s, duration: 2s, kind: wipe_disk, target: "follower:hottest"}
  - {start: 50s, duration: 4s, kind: pause, target: "random_leaders:2"}
