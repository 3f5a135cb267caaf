# failing-bots on one row and a fast network. The bots have empty wallets, or ask for more seats than the row has.
name: bots-one-row
dataset: {trains: 5000, wallets: 1000000, hot_seats_per_row: 1500}
network: {round_trip: 200us}
clients: {timeout: 2s}
streams:
  - {name: ordinary, kind: purchase, duration: 10s, rate: 40000}
  - {name: wallet_depletion, kind: purchase, duration: 2s, count: 30000, legs: {1: 1}, seats: {1: 1},
     hot_wallets: {count: 100, fraction: 1.0}}
  - {name: bots, kind: purchase, start: 3s, duration: 7s, rate: 40000, hot_fraction: 1.0, hot_row_limit: 1,
     legs: {1: 1}, seats: {8: 0.6, 100: 0.3, 900: 0.1}, hot_wallets: {count: 100, fraction: 1.0}}
  - {name: oversized_bots, kind: checkout, start: 3s, duration: 7s, rate: 10000, hot_fraction: 1.0, hot_row_limit: 1,
     legs: {1: 1}, seats: {2000: 1}}
  - {name: buyers, kind: purchase, start: 3s, duration: 7s, count: 1000, hot_fraction: 1.0, hot_row_limit: 1,
     legs: {1: 1}, seats: {1: 0.8, 2: 0.2}}
