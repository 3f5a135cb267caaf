# Six surges of 15 s, from half of a peak of 100,000 a second to ten times that, with clients that
# retry. Set --rate-scale to the machine's peak divided by 100,000.
name: overload-sweep
network: {round_trip: 1ms}
clients: {timeout: 2s, retry_refusals: true}
streams:
  - {name: steady, kind: purchase, duration: 125s, rate: 4000, hot_fraction: 0.9}
  - {name: x0.5, kind: purchase, start: 5s, duration: 15s, rate: 46000, hot_fraction: 0.9}
  - {name: x1, kind: purchase, start: 25s, duration: 15s, rate: 96000, hot_fraction: 0.9}
  - {name: x10, kind: purchase, start: 45s, duration: 15s, rate: 996000, hot_fraction: 0.9}
  - {name: x2, kind: purchase, start: 65s, duration: 15s, rate: 196000, hot_fraction: 0.9}
  - {name: x1.3, kind: purchase, start: 85s, duration: 15s, rate: 126000, hot_fraction: 0.9}
  - {name: x4, kind: purchase, start: 105s, duration: 15s, rate: 396000, hot_fraction: 0.9}
