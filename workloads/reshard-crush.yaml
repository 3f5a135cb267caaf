# The crush at 100,000 purchases a second, while the shard count doubles and halves. Use --shards 24 --feed-consumers 2 --follow-backup.
name: reshard-crush
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 145s, rate: 100000, hot_fraction: 0.9}
faults:
  - {start: 5s, kind: reshard, shards: 48}
  - {start: 65s, kind: reshard, shards: 24}
