package httpapi

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.org/entente/internal/model/record"
)

// meters count requests. A write costs them two clock readings and a few atomic additions.
type meters struct {
	requests *prometheus.HistogramVec
	failures *prometheus.CounterVec
	widths   prometheus.Histogram
	unbound  prometheus.Counter
	overload overload
}

func newMeters() meters {
	return meters{
		requests: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "entente_request_duration_seconds", Help: "Time to answer a request, by route.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
		}, []string{"route"}),
		failures: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "entente_write_failures_total", Help: "Batches of which nothing was saved, by HTTP status.",
		}, []string{"code"}),
		widths: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "entente_stamp_width_seconds", Help: "Width of the interval given to the first report of each batch, where it has both ends.",
			Buckets: []float64{.5, 1, 2, 5, 15, 60, 300, 1800, 7200},
		}),
		unbound: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "entente_stamp_unbounded_total", Help: "Batches whose first report has no lower bound, for want of a time token.",
		}),
	}
}

func (m *meters) stamped(s record.Stamp) {
	if !s.Bounded() || s.Latest == record.NoLatest {
		m.unbound.Inc()
		return
	}
	m.widths.Observe((float64(s.Latest) - float64(s.Earliest)) * record.Tick.Seconds())
}

func (m *meters) answered(route string, start time.Time) {
	m.overload.requests.Add(1)
	m.requests.WithLabelValues(route).Observe(time.Since(start).Seconds())
}

func (m *meters) writeFailed(p *Problem) { m.failures.WithLabelValues(strconv.Itoa(p.Status)).Inc() }

// Meters returns the collectors of the API's own metrics.
func (s *Server) Meters() []prometheus.Collector {
	return []prometheus.Collector{s.meters.requests, s.meters.failures, s.meters.widths, s.meters.unbound}
}
