# At peak, a host is destroyed with its disk, and later one of another zone. Nobody acts: agents replace the replicas.
# Run it with --hosts 12 --tune replace_after=10s.
name: host-loss
network: {round_trip: 1ms}
streams:
  - {name: buyers, kind: purchase, duration: 100s, rate: 40000, hot_fraction: 0.9}
faults:
  - {start: 10s, kind: destroy_host, target: "host:0"}
  - {start: 55s, kind: destroy_host, target: "host:4"}
