# Exact reads and read-then-write transactions beside the crush, on its hot rows and on all others.
# Use --rate-scale 5 for 200,000 purchases a second.
name: back-office
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 30s, rate: 40000, hot_fraction: 0.9}
  - {name: browsers, kind: availability, duration: 30s, rate: 20000, hot_fraction: 0.9}
  - {name: hot_reads, kind: strict_read, duration: 30s, rate: 100, hot_fraction: 1.0}
  - {name: cold_reads, kind: strict_read, duration: 30s, rate: 200}
  - {name: transfers, kind: transfer, mode: read_modify_write, duration: 30s, rate: 400}
  - {name: cold_buyers, kind: purchase, mode: read_then_delta, duration: 30s, rate: 200}
  - {name: hot_buyers, kind: purchase, mode: read_then_delta, duration: 30s, rate: 4, hot_fraction: 1.0}
