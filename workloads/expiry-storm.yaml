# 250,000 holds expire in second 15, during purchases. Half of each stream's holds are released at once.
name: expiry-storm
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 22s, rate: 100000, hot_fraction: 0.9}
  - {name: holds_1, kind: checkout, start: 2s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 13s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_2, kind: checkout, start: 4s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 11s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_3, kind: checkout, start: 6s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 9s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_4, kind: checkout, start: 8s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 7s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_5, kind: checkout, start: 10s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 5s, confirm_fraction: 0, payment_delay: 0s}
