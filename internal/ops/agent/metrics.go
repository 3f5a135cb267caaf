package agent

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/puckett-rail/puckett/internal/ops/backup"
	"github.com/puckett-rail/puckett/internal/ops/catalog"
	"github.com/puckett-rail/puckett/internal/ops/controller"
)

const (
	metricsPath = "/metrics"
	// targetsPath lists the agents for Prometheus's HTTP service discovery.
	targetsPath = "/metrics/targets"
)

func (a *agent) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	addGauge := func(name, help string, getValue func() int) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) }))
	}
	addControllerGauge := func(name, help string, getValue func(*controller.Report) int) {
		addGauge(name, help, func() int {
			if report := a.report.Load(); report != nil {
				return getValue(report)
			}
			return 0
		})
	}
	addGauge("puckett_agent_problems", "Tasks of the agent that fail; 'puckett cluster status' names them.", func() int { return len(a.problems.listMessages()) })
	addControllerGauge("puckett_controller_running", "1 on the agent that runs the controller.", func(*controller.Report) int { return 1 })
	addControllerGauge("puckett_controller_alerts", "Problems that the controller cannot repair.", func(report *controller.Report) int { return len(report.Alerts) })
	addControllerGauge("puckett_controller_pending_replicas", "Replicas that the controller replaces, moves or restarts, or waits to.", func(report *controller.Report) int {
		isPending := map[catalog.ReplicaID]bool{}
		for _, progress := range report.Progress {
			isPending[progress.Replica] = true
		}
		return len(isPending)
	})
	addGauge("puckett_agent_backup_uploaded_bytes", "Bytes of full copies that the agent has uploaded since its start.", func() int { return int(a.uploaders.uploadedBytes.Load()) })
	registry.MustRegister(backup.NewLagCollector(func() (time.Time, bool) {
		if status := a.backup.getStatus(); status != nil {
			return status.LastPoint, true
		}
		return time.Time{}, false
	}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func (a *agent) listTargets(context.Context, []byte) ([]byte, error) {
	type targetGroup struct {
		Targets []string          `json:"targets"`
		Labels  map[string]string `json:"labels"`
	}
	current := a.current.Load()
	if current == nil {
		return nil, errNotAdopted
	}
	var groups []targetGroup
	for _, host := range current.Hosts {
		if host.State != catalog.HostRemoved {
			groups = append(groups, targetGroup{[]string{host.GetAgentAddress()}, map[string]string{"host": host.Address}})
		}
	}
	return json.Marshal(groups)
}
