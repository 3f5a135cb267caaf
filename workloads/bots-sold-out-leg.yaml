# The bots can pay, but the third leg of their purchases and holds is sold out. Buyers purchase and hold the other two.
name: bots-sold-out-leg
dataset: {trains: 5000, wallets: 1000000, hot_seats_per_row: 1000}
network: {round_trip: 2ms}
clients: {timeout: 2s}
streams:
  - {name: ordinary, kind: purchase, duration: 10s, rate: 40000}
  - {name: leg_depletion, kind: purchase, duration: 2s, count: 1200, hot_fraction: 1.0, hot_row_limit: 1, hot_offset: 2,
     legs: {1: 1}, seats: {1: 1}}
  - {name: bots, kind: purchase, start: 3s, duration: 7s, rate: 25000, hot_fraction: 1.0, hot_zipf: 0, hot_row_limit: 3,
     legs: {3: 1}, seats: {4: 0.6, 8: 0.35, 100: 0.05}}
  - {name: holding_bots, kind: checkout, start: 3s, duration: 7s, rate: 25000, hot_fraction: 1.0, hot_zipf: 0, hot_row_limit: 3,
     legs: {3: 1}, seats: {4: 0.6, 8: 0.35, 100: 0.05}}
  - {name: buyers, kind: purchase, start: 3s, duration: 7s, count: 500, hot_fraction: 1.0, hot_zipf: 0, hot_row_limit: 2,
     legs: {1: 0.5, 2: 0.5}, seats: {1: 1}}
  - {name: holding_buyers, kind: checkout, start: 3s, duration: 7s, count: 500, hot_fraction: 1.0, hot_zipf: 0, hot_row_limit: 2,
     legs: {1: 0.5, 2: 0.5}, seats: {1: 1}, hold_timeout: 2s, payment_delay: 1s}
