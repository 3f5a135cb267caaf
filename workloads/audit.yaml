# The crush at 250,000 a second, with one audit of all rows in a snapshot.
name: audit
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 30s, rate: 250000, hot_fraction: 0.9}
  - {name: auditors, kind: audit, start: 2s, duration: 0s, count: 1}
