# A steep skew over a slower network, with refunds, availability reads and exact reads of the hot rows.
# Use --rate-scale 5 for 200,000 purchases a second.
name: distant-zones
network: {round_trip: 3ms, jitter: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 30s, rate: 40000, hot_fraction: 0.95, hot_zipf: 1.3}
  - {name: refunds, kind: refund, duration: 30s, rate: 2000}
  - {name: browsers, kind: availability, duration: 30s, rate: 40000, hot_fraction: 0.95, hot_zipf: 1.3}
  - {name: auditors, kind: strict_read, duration: 30s, rate: 100, hot_fraction: 1.0, hot_zipf: 1.3}
