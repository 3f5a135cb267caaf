# 1,000 simultaneous buyers ask for the best four adjacent seats of one train of 1,040. The same number buy unassigned
# seats later, as a control. Run it with --shards 4.
name: seat-storm
dataset: {trains: 1000, wallets: 1000000, hot_seats_per_row: 1800}
network: {round_trip: 1ms}
streams:
  - {name: assigned, kind: seat_purchase, start: 3s, count: 1000, hot_fraction: 1.0, hot_row_limit: 1, legs: {1: 1}, seats: {4: 1}}
  - {name: unassigned, kind: purchase, start: 6s, count: 1000, hot_fraction: 1.0, hot_row_limit: 1, legs: {1: 1}, seats: {4: 1}}
  - {name: bystanders, kind: purchase, duration: 8s, rate: 1000}
