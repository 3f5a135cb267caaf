package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/puckett-rail/puckett/internal/net/pki"
)

// newCredentialCollectors returns nothing for a cluster without TLS.
func newCredentialCollectors(config Config) []prometheus.Collector {
	if !config.Cluster.IsSecure() {
		return nil
	}
	newGauge := func(options prometheus.GaugeOpts, getValue func(pki.CredentialStatus) int64) prometheus.Collector {
		options.Name = metricPrefix + options.Name
		return prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue(config.Credentials.GetStatus())) })
	}
	describeExpiry := func(certificate string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{
			Name: "certificate_expiry_timestamp_seconds", Help: "Unix time after which HTTPS and gRPC clients refuse the certificate.",
			ConstLabels: prometheus.Labels{"certificate": certificate},
		}
	}
	return []prometheus.Collector{
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: metricPrefix + "token_denials_total", Help: "Requests and connections with a revoked or unknown token, and HTTP requests whose token has too low a role.",
		}, func() float64 { return float64(config.Credentials.DenialCount.Load()) }),
		newGauge(describeExpiry("server"), func(status pki.CredentialStatus) int64 { return status.CertificateExpiry.Unix() }),
		newGauge(describeExpiry("ca"), func(status pki.CredentialStatus) int64 { return status.CAExpiry.Unix() }),
		newGauge(prometheus.GaugeOpts{Name: "credentials_reload_failed", Help: "1 while a token or certificate file is invalid, or a gateway cannot follow the tokens, and earlier ones are in use."},
			func(status pki.CredentialStatus) int64 { return int64(min(len(status.ReloadError), 1)) }),
	}
}
