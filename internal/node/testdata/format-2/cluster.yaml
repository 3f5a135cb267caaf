format_version: 1
cluster_id: e6a26e4e7a8ec93c
shard_count: 2
data_directory: data
tuning:
  commit_rounds: "1"
  outcome_retention: 720h
  segment_bytes: "16384"
hosts:
  - address: 127.0.0.1
    nodes:
      - {id: "0.0", http_port: 9300, binary_port: 9301}
      - {id: "0.1", http_port: 9302, binary_port: 9303}
      - {id: "0.2", http_port: 9304, binary_port: 9305}
      - {id: "1.0", http_port: 9306, binary_port: 9307}
      - {id: "1.1", http_port: 9308, binary_port: 9309}
      - {id: "1.2", http_port: 9310, binary_port: 9311}
