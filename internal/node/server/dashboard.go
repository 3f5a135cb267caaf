package server

import (
	"embed"
	"encoding/json"
	"net/http"
	"sync"

	"github.com/puckett-rail/puckett/internal/node/admin"
	"github.com/puckett-rail/puckett/internal/node/monitor"
)

const dashboardPrefix = "/dashboard/"

//go:embed dashboard
var dashboardFiles embed.FS

// newDashboard serves the page at "/", and its files and data below dashboardPrefix.
func newDashboard(clusterMonitor *monitor.Monitor) http.Handler {
	sampler := monitor.NewSampler(clusterMonitor)
	mux := http.NewServeMux()
	mux.Handle(dashboardPrefix, http.FileServerFS(dashboardFiles))
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, dashboardFiles, "dashboard/index.html")
	})
	mux.HandleFunc(dashboardPrefix+"overview", func(writer http.ResponseWriter, request *http.Request) {
		var response struct {
			*monitor.Overview
			Management *admin.Management `json:"management,omitempty"`
		}
		var queries sync.WaitGroup
		queries.Go(func() { response.Management = clusterMonitor.GetManagement(request.Context()) })
		response.Overview = sampler.GetOverview()
		queries.Wait()
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(response) // It fails only if the caller has disconnected.
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		// The page shows keys, which clients choose. It runs no inline script and cannot be framed.
		header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}
