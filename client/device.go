package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"
)

// DeviceConfig describes a device. Its zero value is a new boot, with this
// process's steady clock and an outbox in memory.
type DeviceConfig struct {
	// Clock reads the device's own clock, which may be set to any date.
	Clock func() time.Time
	// Steady says that Clock never steps within a boot. It may drift by 2%, or freeze.
	Steady bool
	// Boot names the first boot. An Outbox that already has one keeps its own.
	Boot   string
	Outbox Outbox
	// MaxBatch is the most observations sent at once. The default is 32,000. Batches
	// start at 2,000 or fewer, and grow only while full ones are saved in good time.
	MaxBatch int
	// Forwards says that an entry with no token may have waited for any time before it was made, as in a broker's backlog.
	Forwards bool
	// Treaty returns the text of the treaty, or nothing, for a device that keeps its own copy. Any other
	// fetches it when its outbox is first long. It says which reports are warnings, and so go first.
	Treaty func() string
	// InOrder keeps warnings in their turn. That saves a call for each long outbox, and lets a closure wait
	// behind routine reports, so it is only for loads that nobody waits for. See journal/warnings-first.md.
	InOrder bool
}

// A Device is one source that reports through an outbox. It starts no goroutine
// of its own, and is safe for concurrent use.
type Device struct {
	client   *Client
	clock    func() time.Time
	outbox   Outbox
	forwards bool
	inOrder  bool

	flushing sync.Mutex
	size     batchSize
	retried  entrySet // that a store could not save
	broken   entrySet // that ended a Flush, until the others have had a turn

	vocabulary vocabulary
	scanned    uint64 // the place up to which pressing entries have had their chance to overtake
	pressed    uint64 // the place up to which the warnings that were put off have had their turn
}

// NewDevice returns a device that reports as c's source.
func NewDevice(c *Client, config DeviceConfig) (*Device, error) {
	if config.Clock == nil {
		start := time.Now()
		config.Clock, config.Steady = func() time.Time { return start.Round(0).Add(time.Since(start)) }, true
	}
	if config.Outbox == nil {
		config.Outbox = new(MemoryOutbox)
	}
	d := &Device{client: c, clock: config.Clock, outbox: config.Outbox, forwards: config.Forwards, inOrder: config.InOrder, vocabulary: vocabulary{own: config.Treaty}}
	rows := max(1, min(cmp.Or(config.MaxBatch, 32_000), MaxBatch))
	d.size = batchSize{rows: min(rows, 2000), mostRows: rows, bytes: firstBytes, mostBytes: mostBytes}
	return d, d.outbox.Update(func(s *State) []Entry {
		if s.Boot == "" {
			s.Boot, s.Steady = cmp.Or(config.Boot, NewBoot()), config.Steady
		}
		return nil
	})
}

// NewBoot returns a name that no other boot has.
func NewBoot() string { return rand.Text()[:12] }

// Reboot says that the device's numbering and clock have started again. What is
// in the outbox stays there, under its old boot.
func (d *Device) Reboot(boot string) error {
	return d.outbox.Update(func(s *State) []Entry {
		s.Reboot(boot, d.clock())
		return nil
	})
}

// Observe puts observations in the outbox: all of them, or none if one is
// invalid. It numbers and dates copies of them, as [State.Enter] does, so the caller may use them again.
func (d *Device) Observe(observations ...Observation) error {
	for i := range observations {
		if err := observations[i].Check(); err != nil {
			return err
		}
	}
	return d.outbox.Update(func(s *State) []Entry {
		entries, now := make([]Entry, len(observations)), d.clock()
		for i := range observations {
			entries[i] = s.Enter(new(copyOf(observations[i])), now)
		}
		return entries
	})
}

// copyOf returns an observation that shares no memory with the given one.
func copyOf(o Observation) Observation {
	o.Location, o.Cites = slices.Clone(o.Location), slices.Clone(o.Cites)
	if o.Repeats != nil {
		o.Repeats = new(*o.Repeats)
	}
	if o.Ruling != nil {
		o.Ruling = &Ruling{Weighed: slices.Clone(o.Ruling.Weighed)}
	}
	return o
}

// Sync fetches a time token, which dates later observations from below. Every
// Flush that sends something brings one too.
func (d *Device) Sync(ctx context.Context) error {
	t, err := d.client.Time(ctx)
	if err != nil {
		return err
	}
	return d.hold(t.Token)
}

func (d *Device) hold(token string) error {
	return d.outbox.Update(func(s *State) []Entry {
		if token != "" {
			s.Token = TimeToken{token, d.clock()}
		}
		return nil
	})
}

// batch puts entries under the header of the first. With no time of sending given, it reads the clock.
func (d *Device) batch(entries []Entry, now time.Time) (*Batch, error) {
	first := &entries[0]
	b := &Batch{Observations: make([]Observation, len(entries))}
	b.Boot, b.Steady, b.TimeToken, b.Accuracy = first.Boot, first.Steady, first.Token.Text, first.Accuracy.Seconds()
	if first.timedFromToken() {
		b.TimeTokenAt = first.Token.At.Add(first.Waited)
	}
	for i := range entries {
		b.Observations[i] = entries[i].Observation
	}
	return b, d.outbox.Update(func(s *State) []Entry {
		// The clock of a later boot says nothing about how long ago an earlier one ran.
		if s.Boot == first.Boot || s.OneClock {
			b.SentAt = cmp.Or(now, d.clock())
		}
		if b.TimeToken == "" && (d.forwards || s.Boot != first.Boot) {
			b.TimeToken = UnknownTime
		}
		return nil
	})
}
