# The crush with assigned seats. A train's next departure goes on sale before the current one sells out, so every purchase must commit.
name: seat-crush
dataset: {seating: {occupancy: 0.35}}
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: seat_purchase, duration: 60s, rate: 40000, hot_fraction: 0.9}
