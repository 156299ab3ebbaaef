package client

import (
	"slices"
	"sync"
	"time"
)

// A TimeToken is a store's token, with the device's clock when it arrived.
type TimeToken struct {
	Text string    `json:"text"`
	At   time.Time `json:"at"`
}

// An Entry is an observation in an outbox, with what is needed to date it.
type Entry struct {
	Observation
	Boot   string
	Steady bool      // the clock of this boot never steps
	Token  TimeToken // held before the observation was made; zero if none was
	// Waited is how long before ObservedAt it may have been made, as by a sensor behind a broker.
	Waited time.Duration
	// Accuracy, if positive, is its maker's word that ObservedAt is a date that is right to within this much.
	Accuracy time.Duration
}

// timedFromToken reports whether the clock shows any time to have passed from the token to the
// observation. Time that the observation may have spent waiting does not count.
func (e *Entry) timedFromToken() bool {
	return e.Token.Text != "" && (e.Waited == 0 || e.Dated || e.Token.At.Add(e.Waited).Before(e.ObservedAt))
}

// State is what a device remembers between observations.
type State struct {
	Boot   string    `json:"boot"`
	Steady bool      `json:"steady"` // the clock never steps within this boot
	Seq    uint64    `json:"seq"`    // the last one used
	Token  TimeToken `json:"token"`  // the newest
	// OneClock says that the steady clock runs on from each boot to the next.
	OneClock bool `json:"one_clock,omitzero"`
}

// Enter numbers an observation that is made as the device's clock reads now.
// One that already has an ObservedAt is dated by some other clock.
func (s *State) Enter(o *Observation, now time.Time) Entry {
	if o.Seq == 0 {
		o.Seq = s.Seq + 1
	}
	s.Seq = max(s.Seq, o.Seq)
	if o.Dated = !o.ObservedAt.IsZero(); !o.Dated {
		o.ObservedAt = now
	}
	return Entry{Observation: *o, Boot: s.Boot, Steady: s.Steady, Token: s.Token}
}

// Reboot starts a new numbering on a new clock, which now reads as given. The
// token stays: the device has held it since at least this reading.
func (s *State) Reboot(boot string, now time.Time) {
	s.Boot, s.Seq, s.Token.At = boot, 0, now
}

// An Outbox holds a device's state, and its observations until they are saved.
// Update may be called concurrently with anything; the others, one at a time.
type Outbox interface {
	// Update runs change on the state, and appends the entries that it returns.
	// Both are kept, or neither is.
	Update(change func(*State) []Entry) error
	// Oldest returns up to limit entries from the front, and leaves them there.
	Oldest(limit int) ([]Entry, error)
	// Settle takes a result for each of the first entries that Oldest returned,
	// and removes those entries, except where the result says Retry.
	Settle(results []Result) error
}

// A MemoryOutbox is an Outbox that lasts as long as its process. Its zero value is empty.
type MemoryOutbox struct {
	mu      sync.Mutex
	state   State
	entries []Entry
}

// Update implements Outbox.
func (m *MemoryOutbox) Update(change func(*State) []Entry) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if added := change(&m.state); m.entries == nil {
		m.entries = added
	} else {
		m.entries = append(m.entries, added...)
	}
	return nil
}

// Oldest implements Outbox.
func (m *MemoryOutbox) Oldest(limit int) ([]Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Clip(m.entries[:min(limit, len(m.entries))]), nil
}

// Settle implements Outbox.
func (m *MemoryOutbox) Settle(results []Result) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	front := len(results)
	for i := len(results) - 1; i >= 0; i-- {
		if results[i].Retry {
			front--
			m.entries[front] = m.entries[i]
		}
	}
	if m.entries = m.entries[front:]; len(m.entries) == 0 {
		m.entries = nil // an idle device holds no buffer
	}
	return nil
}
