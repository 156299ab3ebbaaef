package fleet

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/storm"
)

// hearsay is what a swarm's devices have lately heard of one another's reports, so that
// they have something to repeat and to rule on. It forgets a fact to make room for another.
type hearsay struct {
	locks [256]sync.Mutex
	facts []heard
}

type heard struct {
	fact  uint64
	value client.Value
	last  client.Reference
	ids   [4]client.ID // the newest first
}

func (h *hearsay) at(o *client.Observation, use func(slot *heard, fact uint64)) {
	fact := xxh3.HashStringSeed(o.Thing, xxh3.HashString(o.Attribute))
	i := fact % uint64(len(h.facts))
	h.locks[byte(i)].Lock()
	defer h.locks[byte(i)].Unlock()
	use(&h.facts[i], fact)
}

func (h *hearsay) hear(source *Source, e *client.Entry, id client.ID) {
	if h == nil || e.Withdrawn || e.Repeats != nil || e.Ruling != nil || e.Bulletin != "" {
		return
	}
	h.at(&e.Observation, func(slot *heard, fact uint64) {
		if slot.fact != fact {
			*slot = heard{fact: fact}
		}
		copy(slot.ids[1:], slot.ids[:])
		slot.ids[0], slot.value = id, e.Value
		slot.last = client.Reference{Network: source.Network, Source: source.Name, Boot: e.Boot, Seq: e.Seq, Witness: e.Witness}
	})
}

// twist leaves a report first-hand if there is nothing to repeat or to rule on.
func (h *hearsay) twist(o *client.Observation, how storm.Twist) {
	switch how {
	case storm.Withdrawal:
		o.Withdrawn, o.Value, o.Confidence = true, client.Value{}, 0
	case storm.Repeat, storm.Ruling:
		h.at(o, func(slot *heard, fact uint64) {
			if slot.fact == fact && how == storm.Repeat {
				o.Value, o.Repeats = slot.value, new(slot.last)
			} else if slot.fact == fact {
				weighed := slices.DeleteFunc(slices.Clone(slot.ids[:]), func(id client.ID) bool { return id == client.ID{} })
				o.Ruling, o.Note = &client.Ruling{Weighed: weighed}, "seen on site"
			}
		})
	}
}

// A redelivery is entries that a device sends apart from its outbox, at one of its next uploads.
type redelivery struct {
	entries []client.Entry
	times   int
	saved   bool // so these are copies
}

// muddle comes before a device's upload. It delivers what is due from earlier ones, sends
// part of a backlog out of order and holds part back, and notes what is to be sent again.
func (s *Swarm) muddle(ctx context.Context, d *device, told check.Tally) error {
	if err := s.redeliver(ctx, d, told); err != nil {
		return err
	}
	entries, _ := d.outbox.Oldest(d.waiting) // a MemoryOutbox cannot fail
	entries, d.uploads = slices.Clone(entries), d.uploads+1
	if quarter := len(entries) / 4; d.backlog && quarter > 0 {
		_ = d.outbox.Settle(make([]client.Result, 3*quarter))
		d.due = append(d.due, redelivery{entries: entries[quarter : 2*quarter], times: 1})
		for _, part := range [][]client.Entry{entries[2*quarter : 3*quarter], entries[:quarter]} {
			if err := s.deliver(ctx, d, d.source.Client, part, told); err != nil {
				return err
			}
		}
	}
	if copies := s.network.Storm.Copies(d.index, d.uploads); copies > 0 {
		d.due = append(d.due, redelivery{entries, copies, true})
	}
	d.backlog = false
	return nil
}

// redeliver sends each thing that is due once. A copy goes to a store of its own choosing.
func (s *Swarm) redeliver(ctx context.Context, d *device, told check.Tally) error {
	for i := range d.due {
		r := &d.due[i]
		if r.times--; !r.saved {
			if err := s.deliver(ctx, d, d.source.Client, r.entries, told); err != nil {
				return err
			}
			continue
		}
		via, err := client.New(client.Config{URLs: s.network.Access.URLs, Token: d.source.token, Transport: s.shared})
		if err == nil {
			err = s.deliver(ctx, d, via, r.entries, nil)
		}
		if err != nil {
			return err
		}
	}
	d.due = slices.DeleteFunc(d.due, func(r redelivery) bool { return r.times == 0 })
	return nil
}

// deliver sends entries as their device would now. With no tally, they have been counted.
func (s *Swarm) deliver(ctx context.Context, d *device, via *client.Client, entries []client.Entry, told check.Tally) error {
	var outbox client.MemoryOutbox
	_ = outbox.Update(func(state *client.State) []client.Entry { state.Boot = d.boot; return slices.Clone(entries) })
	courier, err := client.NewDevice(via, client.DeviceConfig{Outbox: &outbox, Clock: d.clock, InOrder: d.inOrder()})
	if err != nil {
		return err
	}
	return s.flush(ctx, d, courier, told)
}

// sharedTransport carries copies, which would otherwise need a connection from each device to each store.
func sharedTransport(access client.Config) http.RoundTripper {
	secure := &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: x509.NewCertPool()}
	secure.RootCAs.AppendCertsFromPEM(access.CA)
	return &http.Transport{TLSClientConfig: secure, MaxIdleConnsPerHost: 512}
}
