# 250,000 holds expire in second 15, during purchases.
name: expiry-storm
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 22s, rate: 100000, hot_fraction: 0.9}
  - {name: abandoned, kind: checkout, start: 2s, duration: 10s, count: 250000, hot_fraction: 0.9, hold_deadline: 15s}
