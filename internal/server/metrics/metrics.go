// Package metrics serves Prometheus metrics. Nearly all are read at the time of
// a scrape from figures that the node keeps anyway. A store's scrape asks no other
// node, so it works without a majority, and does not grow with the network.
package metrics

import (
	"net/http"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/server/httpapi"
)

// Mount adds /metrics and /metrics/gateways to a store's API, for readers. Dir is
// the store's data directory, or "" if it is on no file system.
func Mount(s *httpapi.Server, dir string) {
	serve := func(path string, gather func() []prometheus.Collector) {
		handler := sync.OnceValue(func() http.Handler {
			registry := prometheus.NewRegistry()
			registry.MustRegister(gather()...)
			return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
		})
		s.Handle("GET "+path, httpapi.Readers.Reading(httpapi.OwnView), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			handler().ServeHTTP(w, r)
		}))
	}
	serve("/metrics", func() []prometheus.Collector {
		return append(s.Meters(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
			collector(func(out sink) { out.with("network", s.Identity.Network).store(s, dir) }))
	})
	serve("/metrics/gateways", func() []prometheus.Collector {
		return []prometheus.Collector{collector(func(out sink) { out.with("network", s.Identity.Network).gateways(s) })}
	})
}

// A collector describes its metrics as it reads them.
type collector func(sink)

func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(to chan<- prometheus.Metric) { c(sink{to: to}) }

// A sink takes metrics that share some labels.
type sink struct {
	to     chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s sink) with(name, value string) sink {
	labels := prometheus.Labels{name: strings.ToValidUTF8(value, "?")}
	for n, v := range s.labels {
		labels[n] = v
	}
	return sink{s.to, labels}
}

// put sends one metric, which is a counter if its name ends in _total.
func (s sink) put(name, help string, value float64) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	s.to <- prometheus.MustNewConstMetric(prometheus.NewDesc("entente_"+name, help, nil, s.labels), kind, value)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (s sink) alarms(list []alarm.Alarm) {
	for _, a := range list {
		s := s.with("kind", a.Kind).with("subject", a.Subject).with("severity", string(a.Severity))
		s.put("alarm_raised", "1 for each alarm that stands. entente status has its message.", 1)
		s.put("alarm_timestamp_seconds", "When an alarm that stands was last raised.", float64(a.At.Unix()))
	}
}
