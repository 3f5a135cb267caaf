# Route counters are the hottest rows. There are three, and the busiest takes part in more than
# half of the purchases. Use --rate-scale 5 for 200,000 purchases a second.
name: trunk-routes
dataset: {routes: 3}
network: {round_trip: 1ms, jitter: 200us}
streams:
  - {name: buyers, kind: purchase, duration: 30s, rate: 40000, hot_fraction: 0.8, hot_zipf: 1.5}
  - {name: refunds, kind: refund, duration: 30s, rate: 1000}
  - {name: browsers, kind: availability, duration: 30s, rate: 20000, hot_fraction: 0.8, hot_zipf: 1.5, legs: {1: 1}}
