# 1,000,000 holds expire in second 16, during purchases and short holds.
name: mass-expiry
network: {round_trip: 1ms}
streams:
  - {name: abandoned, kind: checkout, duration: 10s, count: 1000000, hot_fraction: 0.9, hold_deadline: 16s}
  - {name: buyers, kind: purchase, start: 12s, duration: 10s, rate: 40000, hot_fraction: 0.9}
  - {name: short, kind: checkout, start: 12s, duration: 10s, rate: 1000, hold_timeout: 1s, payment_delay: 100ms, confirm_fraction: 0}
