package server

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"
)

// clusterIDHeader is optional, and names the cluster for which a request is meant. A handshake cannot replace it,
// because gRPC libraries and proxies reconnect by themselves, to whichever cluster has the address by then.
const clusterIDHeader = "Puckett-Cluster-Id"

// requireClusterID refuses a request for another cluster before its body is read. Clients match the start of the message.
func (s *Server) requireClusterID(handler http.Handler) http.Handler {
	ownID := s.config.Cluster.ClusterID.String()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expectedID := request.Header.Get(clusterIDHeader); expectedID != "" && expectedID != ownID {
			writeError(writer, request, connect.CodeFailedPrecondition,
				fmt.Errorf("cluster ID mismatch: the header %s is %.32q, but this server belongs to cluster %s", clusterIDHeader, expectedID, ownID))
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
