# Ten trains get nine purchases in ten. Their slots first migrate to one shard, which that overloads, and are then spread again.
# Use --shards 24 --feed-consumers 2 --follow-backup.
name: reshard-hot-trains
dataset: {hot_trains: 10, wallets: 3000000, seating: {occupancy: 0.35}}
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: seat_purchase, duration: 120s, rate: 220000, hot_fraction: 0.9, hot_zipf: 0}
faults:
  - {start: 5s, kind: migrate, slots: 10, target: "shard:0"}
  - {start: 40s, kind: migrate, slots: 10}
