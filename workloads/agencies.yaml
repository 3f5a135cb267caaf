# Wallets are the hottest rows. Twelve travel agencies pay for 40% of the purchases, while refunds,
# top-ups and transfers move money in both directions. Use --rate-scale 5 for 200,000 purchases a second.
name: agencies
dataset: {wallet_balance: 100000000000}
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 30s, rate: 40000, hot_fraction: 0.5, hot_zipf: 0.5,
     hot_wallets: {count: 12, fraction: 0.4}}
  - {name: refunds, kind: refund, duration: 30s, rate: 2000}
  - {name: top_ups, kind: top_up, duration: 30s, rate: 1000, hot_wallets: {count: 12, fraction: 0.5}}
  - {name: transfers, kind: transfer, duration: 30s, rate: 1000, hot_wallets: {count: 12, fraction: 0.5}}
  - {name: statements, kind: strict_read, duration: 30s, rate: 20, legs: {1: 1}, hot_wallets: {count: 12, fraction: 1.0}}
