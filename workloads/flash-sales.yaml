# Every two seconds another ten trains go on sale. A burst of buyers and holds sells them out, and releases, expiries
# and refunds return seats, while other sales go on. Use --rate-scale 5 for 100,000 other purchases a second.
name: flash-sales
dataset: {hot_seats_per_row: 300}
network: {round_trip: 1ms}
streams:
  - {name: ordinary, kind: purchase, duration: 30s, rate: 20000}
  - {name: first_burst, kind: purchase, start: 2s, duration: 200ms, count: 8000, hot_fraction: 1.0, hot_row_limit: 100}
  - {name: hold_burst, kind: checkout, start: 4s, duration: 200ms, count: 8000, hot_fraction: 1.0, hot_row_limit: 100, hot_offset: 100,
     hold_timeout: 2s, payment_delay: 1s, confirm_fraction: 0.5}
  - {name: last_burst, kind: purchase, start: 6s, duration: 0s, count: 8000, hot_fraction: 1.0, hot_row_limit: 100, hot_offset: 200}
  - {name: latecomers, kind: purchase, start: 4s, duration: 26s, rate: 2000, hot_fraction: 1.0, hot_row_limit: 100, hot_offset: 100}
  - {name: refunds, kind: refund, start: 1s, duration: 29s, rate: 1000}
  - {name: browsers, kind: availability, duration: 30s, rate: 10000, hot_fraction: 1.0, hot_row_limit: 100, hot_offset: 100}
