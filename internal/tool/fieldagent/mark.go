package fieldagent

import (
	"context"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/timekeeper"
)

// A mark is a moment, and the token that the device held by then.
type mark struct {
	uptime   time.Duration
	token    string
	tokenAge time.Duration
	// step is what waits since the mark are rounded up to, so that the reports between many marks can share a batch.
	step time.Duration
}

func (t *txn) mark(step time.Duration) *mark {
	return &mark{t.Clock.Uptime.Elapsed, t.State.Token.Text, t.now.Sub(t.State.Token.At), step}
}

// lag is how far the steady clock is behind the device's date, as after a reboot with reports waiting.
func (t *txn) lag() time.Duration {
	if lag := t.wall.Sub(t.now); lag > clockSlack {
		return min(lag, longestLag)
	}
	return 0
}

// longestLag is past any span that a store takes a bound from.
const longestLag = 2 * 365 * 24 * time.Hour

func (o *outbox) mark(step time.Duration) (m *mark, err error) {
	err = o.look(func(t *txn) error { m = t.mark(step); return nil })
	return m, err
}

// A timing is when a message was made: after a mark, and by the uptime at which it came. With no mark, it may be of any age.
type timing struct {
	after *mark
	came  time.Duration
}

// date bounds an entry from below, given the steady clock's reading when its message came, and how far off its own date may be.
func (w timing) date(e *client.Entry, at time.Time, accuracy time.Duration) {
	m := w.after
	if e.Token = (client.TimeToken{}); m == nil || m.token == "" {
		return
	}
	waited := w.came - m.uptime
	e.Token = client.TimeToken{Text: m.token, At: at.Add(-waited - m.tokenAge)}
	switch {
	case !e.Dated && m.step > 0:
		e.Waited = waited.Truncate(m.step) + m.step
	case e.Dated && accuracy > 0:
		// A store places a date by the device's clock and by its own, and takes the earlier. This puts the first before both, by the
		// accuracy. A batch's own accuracy would lower the latest too, and the flood of a sensor that had lost its date would pass for old.
		behind := max(timekeeper.TokenLabel(m.token).Sub(e.Token.At), 0)
		e.Waited = accuracy + behind.Truncate(waitStep) + waitStep
	}
}

// Time asks the network for its time.
func (a *Agent) Time(ctx context.Context) (*client.Time, error) {
	s, err := a.connect()
	if err != nil {
		return nil, err
	}
	return s.client.Time(ctx)
}

// NetworkDate returns a date that the network's clocks have passed, or else the zero time.
func (a *Agent) NetworkDate() (date time.Time) {
	if m, err := a.outbox.mark(0); err == nil {
		if date = timekeeper.TokenLabel(m.token); !date.IsZero() {
			date = date.Add(m.tokenAge - m.tokenAge/50) // the device's clock may gain 2%
		}
	}
	return date
}
