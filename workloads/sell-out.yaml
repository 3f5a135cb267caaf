# The hot rows sell out one after another, and refunds and restocks keep returning seats to them.
# Use --rate-scale 5 for 200,000 purchases a second.
name: sell-out
dataset: {hot_seats_per_row: 5000}
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 30s, rate: 40000, hot_fraction: 0.8}
  - {name: refunds, kind: refund, duration: 30s, rate: 2000}
  - {name: restocks, kind: restock, duration: 30s, rate: 200, hot_fraction: 1.0}
  - {name: browsers, kind: availability, duration: 30s, rate: 20000, hot_fraction: 0.8, legs: {1: 1}}
