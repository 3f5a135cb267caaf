# One zone in each of three regions that are 30 ms apart, and the buyers in the first. That region then goes silent.
# Use --hosts 3 --tune leader_zone=0, which keeps the leaders beside the buyers.
name: three-regions
network: {round_trip: 1ms, zone_round_trip: 30ms}
clients: {zone: 0}
streams:
  - {name: buyers, kind: purchase, duration: 45s, rate: 100000, hot_fraction: 0.9}
faults:
  - {start: 20s, duration: 10s, kind: pause, target: "zone:0"}
