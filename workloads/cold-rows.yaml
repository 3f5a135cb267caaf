# 4M counters, for one shard whose memory holds a tenth of them: --shards 1 --tune memory_bytes=16777216.
# The stream "cached" uses about 1,100 rows, and "cold" draws from all rows.
name: cold-rows
dataset: {trains: 2500, wallets: 3000000, wallet_balance: 1000000000}
network: {round_trip: 1ms}
streams:
  - {name: cached, kind: purchase, duration: 30s, rate: 2000, hot_fraction: 1.0, hot_row_limit: 100, hot_wallets: {count: 1000, fraction: 1.0}}
  - {name: cold, kind: purchase, start: 3s, duration: 27s, rate: 10000}
