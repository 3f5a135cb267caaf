"""The protobuf messages of the API, which clients/generate writes."""
