# 250,000 buyers of assigned seats arrive in the same instant for 300 trains of 1,040 seats. The popular trains sell out.
name: seat-release
network: {round_trip: 1ms}
clients: {timeout: 10s}
streams:
  - {name: normal, kind: seat_purchase, duration: 10s, rate: 10000}
  - {name: release, kind: seat_purchase, start: 5s, count: 250000, hot_fraction: 1.0, hot_zipf: 0.6}
