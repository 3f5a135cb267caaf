package server

import (
	"encoding/json"
	"net/http"
	"strconv"
)

// targetsPath lists the nodes for Prometheus's HTTP service discovery, so that its scrapes follow moves.
const targetsPath = "/metrics/targets"

type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

func (s *Server) serveTargets(writer http.ResponseWriter, request *http.Request) {
	var groups []targetGroup
	for _, node := range s.service.RefreshConfig(request.Context()).Nodes {
		groups = append(groups, targetGroup{[]string{node.HTTPAddress}, map[string]string{"host": node.Host, "shard": strconv.Itoa(int(node.Address.GetShard()))}})
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(groups) // It fails only if the caller has disconnected.
}
