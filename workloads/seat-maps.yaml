# 10,000 riders watch the coaches of 300 trains in the second half of a sale. The first half is the control.
name: seat-maps
dataset: {seating: {occupancy: 0.35}}
network: {round_trip: 1ms}
streams:
  - {name: buyers_alone, kind: seat_purchase, duration: 20s, rate: 100000, hot_fraction: 0.9, hot_zipf: 0}
  - {name: buyers, kind: seat_purchase, start: 20s, duration: 20s, rate: 100000, hot_fraction: 0.9, hot_zipf: 0}
  - {name: watchers, kind: watch, start: 20s, duration: 2s, count: 10000, hot_fraction: 1.0, hot_zipf: 0}
