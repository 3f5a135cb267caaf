format_version: 1
cluster_id: c1ceb4a2e7aadb88
shard_count: 1
data_directory: data
hosts:
  - address: 127.0.0.1
    nodes:
      - {id: "0.0", http_port: 7400, binary_port: 7401}
      - {id: "0.1", http_port: 7402, binary_port: 7403}
      - {id: "0.2", http_port: 7404, binary_port: 7405}
