format_version: 1
cluster_id: 7683d604633018e2
shard_count: 2
data_directory: data
tuning:
  commit_rounds: "1"
  outcome_retention: 720h
  segment_bytes: "16384"
hosts:
  - address: 127.0.0.1
    nodes:
      - {id: "0.0", http_port: 2100, binary_port: 2101}
      - {id: "0.1", http_port: 2102, binary_port: 2103}
      - {id: "0.2", http_port: 2104, binary_port: 2105}
      - {id: "1.0", http_port: 2106, binary_port: 2107}
      - {id: "1.1", http_port: 2108, binary_port: 2109}
      - {id: "1.2", http_port: 2110, binary_port: 2111}
