# crush.yaml with a hold and a confirmation in place of each purchase. Raise the rate with --rate-scale.
name: checkout-crush
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: checkout, duration: 60s, rate: 40000, hot_fraction: 0.9, confirm_fraction: 1.0}
