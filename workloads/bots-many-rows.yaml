# failing-bots on 40 rows of 100 seats and a slow network, with journeys of up to five legs.
name: bots-many-rows
dataset: {trains: 5000, wallets: 1000000, hot_seats_per_row: 100}
network: {round_trip: 4ms, jitter: 1ms}
clients: {timeout: 2s}
streams:
  - {name: ordinary, kind: purchase, duration: 10s, rate: 40000}
  - {name: wallet_depletion, kind: purchase, duration: 2s, count: 30000, legs: {1: 1}, seats: {1: 1},
     hot_wallets: {count: 100, fraction: 1.0}}
  - {name: bots, kind: purchase, start: 3s, duration: 7s, rate: 50000, hot_fraction: 1.0, hot_zipf: 0, hot_row_limit: 40,
     legs: {2: 0.4, 3: 0.4, 5: 0.2}, seats: {4: 0.6, 8: 0.35, 40: 0.05}, hot_wallets: {count: 100, fraction: 1.0}}
  - {name: buyers, kind: purchase, start: 3s, duration: 7s, count: 700, hot_fraction: 1.0, hot_zipf: 0, hot_row_limit: 40,
     legs: {2: 0.4, 3: 0.4, 5: 0.2}, seats: {1: 1}}
