# Four stock rows and two routes put most of the work on a few shards, and one buyer in five uses a wallet that is soon empty.
# Use --rate-scale 5 for 200,000 purchases a second.
name: uneven-shards
dataset: {routes: 2}
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 30s, rate: 24000, hot_fraction: 0.9, hot_row_limit: 4}
  - {name: declined, kind: purchase, duration: 30s, rate: 8000, hot_fraction: 0.9, hot_row_limit: 4,
     hot_wallets: {count: 20, fraction: 1.0}}
  - {name: one_shard, kind: purchase, duration: 30s, rate: 8000, shards: 1}
  - {name: refunds, kind: refund, duration: 30s, rate: 2000}
