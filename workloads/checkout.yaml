# 250,000 buyers hold seats at once, on rows that sell out. Those who neither pay nor release lose their
# seats 10 s later, and the latecomers buy them.
name: checkout
dataset: {hot_seats_per_row: 100}
network: {round_trip: 1ms}
clients: {timeout: 10s, duplicate_fraction: 0.01}
streams:
  - {name: normal, kind: checkout, duration: 40s, rate: 20000}
  - {name: release, kind: checkout, start: 5s, duration: 0s, count: 250000, hot_fraction: 1.0, hot_zipf: 0.6}
  - {name: latecomers, kind: checkout, start: 5s, duration: 35s, rate: 5000, hot_fraction: 1.0, hot_zipf: 0.6}
  - {name: browsers, kind: availability, start: 2s, duration: 38s, rate: 20000, hot_fraction: 1.0}
