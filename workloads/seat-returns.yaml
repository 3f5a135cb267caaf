# A burst of buyers for the cheapest fare of trains that sell out, beside purchases, holds and refunds that keep returning seats. Run it with --shards 8.
name: seat-returns
dataset: {trains: 2000, rows_per_train: 2, wallets: 1000000, hot_trains: 50, seating: {fare_tiers: 3}}
network: {round_trip: 1ms}
clients: {timeout: 10s}
streams:
  - {name: burst, kind: seat_purchase, start: 1s, count: 60000, hot_fraction: 1.0}
  - {name: buyers, kind: seat_purchase, duration: 12s, rate: 15000, hot_fraction: 0.9}
  - {name: checkout, kind: checkout, assigned_seats: true, duration: 12s, rate: 10000, hot_fraction: 0.9, hold_timeout: 1s, payment_delay: 500ms, confirm_fraction: 0.3}
  - {name: refunds, kind: refund, start: 2s, duration: 10s, rate: 5000}
