# seat-crush beside bots that cannot pay, and ask for large parties on the hottest trains. Every paying buyer must commit.
name: seat-bots
dataset: {seating: {occupancy: 0.35}}
network: {round_trip: 1ms}
clients: {timeout: 2s}
streams:
  - {name: buyers, kind: seat_purchase, duration: 60s, rate: 40000, hot_fraction: 0.9}
  - {name: bots, kind: seat_purchase, start: 5s, duration: 55s, rate: 10000, hot_fraction: 1.0, hot_row_limit: 30, insufficient_funds: true,
     seats: {4: 0.5, 6: 0.5}}
