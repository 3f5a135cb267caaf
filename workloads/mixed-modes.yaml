# Some buyers read the rows that the crush adds to before they write them, and the hot set moves.
# Use --rate-scale 5 for 200,000 purchases a second.
name: mixed-modes
network: {round_trip: 1ms}
streams:
  - {name: first_sale, kind: purchase, duration: 30s, rate: 30000, hot_fraction: 0.9}
  - {name: second_sale, kind: purchase, start: 5s, duration: 25s, rate: 10000, hot_fraction: 1.0, hot_offset: 150}
  - {name: careful_buyers, kind: purchase, mode: read_then_delta, duration: 30s, rate: 40, hot_fraction: 0.5}
  - {name: rewriters, kind: purchase, mode: read_modify_write, duration: 30s, rate: 400, hot_fraction: 0.05}
  - {name: refunds, kind: refund, duration: 30s, rate: 1000}
