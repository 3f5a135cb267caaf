# The bots read the scarce rows in their transactions, and then fail to pay.
name: bots-that-read
dataset: {trains: 5000, wallets: 1000000, hot_seats_per_row: 600}
network: {round_trip: 1ms}
clients: {timeout: 2s}
streams:
  - {name: ordinary, kind: purchase, duration: 10s, rate: 40000}
  - {name: wallet_depletion, kind: purchase, duration: 2s, count: 30000, legs: {1: 1}, seats: {1: 1},
     hot_wallets: {count: 100, fraction: 1.0}}
  - {name: bots, kind: purchase, mode: read_then_delta, start: 3s, duration: 7s, rate: 2000, hot_fraction: 1.0, hot_zipf: 0,
     hot_row_limit: 4, legs: {2: 0.5, 3: 0.5}, seats: {4: 0.6, 8: 0.4}, hot_wallets: {count: 100, fraction: 1.0}}
  - {name: buyers, kind: purchase, start: 3s, duration: 7s, count: 500, hot_fraction: 1.0, hot_zipf: 0, hot_row_limit: 4,
     legs: {2: 0.5, 3: 0.5}, seats: {1: 0.8, 2: 0.2}}
