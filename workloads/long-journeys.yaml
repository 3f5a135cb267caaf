# Large transactions: up to six trains or eight segments, and orders of 512 bytes.
# Use --rate-scale 5 for 200,000 purchases a second.
name: long-journeys
dataset: {order_bytes: 512}
network: {round_trip: 1ms}
streams:
  - {name: journeys, kind: purchase, duration: 30s, rate: 28000, hot_fraction: 0.7, hot_zipf: 0.8,
     legs: {2: 0.3, 3: 0.3, 4: 0.3, 6: 0.1}}
  - {name: segments, kind: purchase, duration: 30s, rate: 12000, hot_fraction: 0.7, same_train: true,
     legs: {3: 0.5, 5: 0.3, 8: 0.2}}
  - {name: refunds, kind: refund, duration: 30s, rate: 800}
