format_version: 1
cluster_id: eec77127fed86cb9
shard_count: 2
data_directory: data
tuning:
  commit_rounds: "1"
  outcome_retention: 720h
  segment_bytes: "16384"
hosts:
  - address: 127.0.0.1
    nodes:
      - {id: "0.0", http_port: 3600, binary_port: 3601}
      - {id: "0.1", http_port: 3602, binary_port: 3603}
      - {id: "0.2", http_port: 3604, binary_port: 3605}
      - {id: "1.0", http_port: 3606, binary_port: 3607}
      - {id: "1.1", http_port: 3608, binary_port: 3609}
      - {id: "1.2", http_port: 3610, binary_port: 3611}
