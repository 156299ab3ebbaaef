package store

import (
	"io"
	"sync/atomic"
	"time"

	"entente/internal/frontier"
)

// A summaryMeter measures the first pieces of a summary as they leave for one partner.
type summaryMeter struct{ streams, bytes atomic.Int64 }

// metered returns a writer that counts, until done is called.
func (m *summaryMeter) metered(w io.Writer) (_ io.Writer, done func()) {
	m.streams.Add(1)
	return meteredWriter{w, m}, func() { m.streams.Add(-1) }
}

type meteredWriter struct {
	io.Writer
	meter *summaryMeter
}

func (w meteredWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.meter.bytes.Add(int64(n))
	return n, err
}

// crowding finds whether a watch's new reports are taking much of a link that a summary is waiting for.
// Sent as they come, nearly each has a signature of its own, so a few hundred a second fill half of 1 Mbit/s.
type crowding struct {
	since   time.Time
	bytes   int64 // the meter's, then
	reports int
	crowds  bool
}

// note takes a bulletin that has been sent, and reports whether the next should wait for more reports.
func (c *crowding) note(b *bulletin, m *summaryMeter) bool {
	const window, eachReport, mostShare = 4 * time.Second, 85, 4
	c.reports += frontier.Count(spansOf(b.Blocks))
	if b.Bundle != nil {
		c.reports += frontier.Count(spansOf(b.Bundle.Blocks))
	}
	now, bytes := time.Now(), m.bytes.Load()
	if m.streams.Load() == 0 && bytes == c.bytes {
		*c = crowding{since: now, bytes: bytes}
	} else if now.Sub(c.since) >= window {
		*c = crowding{since: now, bytes: bytes, crowds: !c.since.IsZero() && int64(c.reports*eachReport*mostShare) > bytes-c.bytes}
	}
	return c.crowds
}
