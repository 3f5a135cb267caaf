# 1,000,000 holds expire in second 24, during purchases. Half of each stream's holds are released at once.
name: mass-expiry
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, start: 22s, duration: 8s, rate: 40000, hot_fraction: 0.9}
  - {name: holds_1, kind: checkout, start: 0s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 24s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_2, kind: checkout, start: 1s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 23s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_3, kind: checkout, start: 2s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 22s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_4, kind: checkout, start: 3s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 21s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_5, kind: checkout, start: 4s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 20s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_6, kind: checkout, start: 5s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 19s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_7, kind: checkout, start: 6s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 18s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_8, kind: checkout, start: 7s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 17s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_9, kind: checkout, start: 8s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 16s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_10, kind: checkout, start: 9s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 15s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_11, kind: checkout, start: 10s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 14s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_12, kind: checkout, start: 11s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 13s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_13, kind: checkout, start: 12s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 12s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_14, kind: checkout, start: 13s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 11s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_15, kind: checkout, start: 14s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 10s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_16, kind: checkout, start: 15s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 9s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_17, kind: checkout, start: 16s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 8s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_18, kind: checkout, start: 17s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 7s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_19, kind: checkout, start: 18s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 6s, confirm_fraction: 0, payment_delay: 0s}
  - {name: holds_20, kind: checkout, start: 19s, duration: 1s, count: 100000, hot_fraction: 0.9, hold_timeout: 5s, confirm_fraction: 0, payment_delay: 0s}
