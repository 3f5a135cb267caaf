# 4,000,000 holds expire in second 42, during purchases and short holds. It is meant for --shards 4.
name: expiry-backlog
dataset: {trains: 2000, wallets: 2500000}
network: {round_trip: 1ms}
streams:
  - {name: abandoned, kind: checkout, duration: 32s, count: 4000000, hot_fraction: 0.9, hold_deadline: 42s}
  - {name: buyers, kind: purchase, start: 34s, duration: 66s, rate: 5000, hot_fraction: 0.9}
  - {name: short, kind: checkout, start: 34s, duration: 66s, rate: 200, hold_timeout: 1s, payment_delay: 100ms, confirm_fraction: 0}
