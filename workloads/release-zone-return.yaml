# full-release while one zone loses power for 15 s and then catches up. Run it with --tls --follow-backup --feed-consumers 2.
name: release-zone-return
dataset: {hot_seats_per_row: 600, order_bytes: 200}
network: {round_trip: 1ms}
clients: {timeout: 3s, retry_refusals: true, duplicate_fraction: 0.02}
streams:
  - {name: availability, kind: availability, start: 5s, duration: 55s, rate: 120000, hot_fraction: 0.9}
  - {name: checkouts, kind: checkout, start: 5s, duration: 55s, rate: 50000, hot_fraction: 1.0,
     hold_timeout: 10s, payment_delay: 8s, confirm_fraction: 0.5}
  - {name: ordinary, kind: purchase, start: 5s, duration: 55s, rate: 40000}
  - {name: refunds, kind: refund, start: 8s, duration: 52s, rate: 1000}
  - {name: support, kind: strict_read, start: 5s, duration: 55s, rate: 100, hot_fraction: 0.9}
  - {name: audit, kind: audit, start: 15s, duration: 0s, count: 1}
faults:
  - {start: 20s, duration: 15s, kind: power_loss, target: "zone:1"}
