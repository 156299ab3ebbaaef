package chaos

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/drill/check"
	"example.org/entente/internal/testkit/drill/fleet"
)

const (
	writersEach = 9 // in a network: three of each kind of clock
	things      = 300
)

// The ways in which a writer's clock is wrong.
const (
	drifting = iota // steady, and up to 1.9% off
	freezing        // steady, but at times it stands still
	stepping        // not steady: it jumps, even to 1970 or years ahead
	clockKinds
)

// A writer is a field node with a bad clock, which sends some batches to several stores.
type writer struct {
	*Run
	*rand.Rand
	source fleet.Source
	stores []*client.Client // one for each store

	kind    int
	rate    float64
	stuck   bool
	reading time.Time
	readAt  time.Duration
	token   client.TimeToken
}

func (r *Run) startClients(network int) error {
	n := r.World.Networks[network]
	operator, err := client.New(n.Access)
	if err != nil {
		return err
	}
	for i := range writersEach {
		e := fleet.Enrolment(n.Name, fmt.Sprint(fleet.ErraticPrefix, i), i%5)
		access := n.Access
		if access.Token, err = operator.Enrol(r.life, e); err != nil {
			return err
		}
		w := &writer{Run: r, Rand: r.random(n.Name + e.Name), kind: i % clockKinds, readAt: r.now()}
		w.source = fleet.Source{Client: operator.As(access.Token), Network: n.Name, Enrolment: e}
		w.rate, w.reading = 0.981+0.038*w.Float64(), time.Now().Round(0).Add(time.Duration(w.IntN(81)-40)*time.Minute)
		if w.stores, err = eachStore(access); err != nil {
			return err
		}
		r.spawn(&r.clients, w.run)
	}
	return r.startReaders(n, operator)
}

// eachStore returns clients that fail over to no other store, and soon give up.
func eachStore(access client.Config) (clients []*client.Client, err error) {
	for _, url := range access.URLs {
		c, err := client.New(client.Config{URLs: []string{url}, Token: access.Token, CA: access.CA, Timeout: 2 * time.Second})
		if err != nil {
			return nil, err
		}
		clients = append(clients, c)
	}
	return clients, nil
}

// clock returns true time, and what the writer's clock says then.
func (w *writer) clock() (time.Duration, time.Time) {
	now := w.now()
	if !w.stuck {
		w.reading = w.reading.Add(time.Duration(float64(now-w.readAt) * w.rate))
	}
	w.readAt = now
	if upset := w.IntN(40) == 0; upset && w.kind == freezing {
		w.stuck = !w.stuck
	} else if upset && w.kind == stepping {
		steps := []time.Time{w.reading.Add(-40 * time.Minute), w.reading.Add(40 * time.Minute), time.Unix(1, 0), time.Now().AddDate(9, 0, 0).Round(0)}
		w.reading = steps[w.IntN(len(steps))]
	}
	return now, w.reading.Truncate(time.Microsecond)
}

// anyFact draws a fact. Those of the last things are home-only.
func anyFact(r *rand.Rand) (key answer.Key, homeOnly bool) {
	n := r.IntN(things)
	return factOf(n, r.IntN(4) == 0), n >= things*9/10
}

func factOf(n int, gauge bool) answer.Key {
	key := answer.Key{Thing: fmt.Sprintf("%s/%d%s", []string{"road", "bridge"}[n%2], n, fleet.WatchedSuffix), Attribute: "status"}
	if gauge {
		key.Attribute = "water_depth_cm"
	}
	return key
}

func (w *writer) observe() client.Observation {
	time.Sleep(time.Millisecond) // the sequence number is the millisecond
	key, homeOnly := anyFact(w.Rand)
	now, reading := w.clock()
	o := client.Observation{
		Seq: uint64(now.Milliseconds()), Thing: key.Thing, Attribute: key.Attribute, ObservedAt: reading, HomeOnly: homeOnly,
		Value: client.Text([]string{"open", "open", "open", "restricted", "closed"}[w.IntN(5)]),
	}
	if key.Attribute != "status" {
		o.Value = client.Number(200+w.Int64N(120), -1)
	}
	switch w.IntN(20) {
	case 0:
		o.Withdrawn, o.Value = true, client.Value{}
	case 1:
		o.Bulletin = fmt.Sprint("urn:bulletin:", w.IntN(3))
	case 2:
		o.Repeats = &client.Reference{Network: w.Lab.Order[0], Source: fleet.ErraticPrefix + "0", Boot: fleet.Boot, Seq: 1}
	case 3:
		o.Confidence, o.Note = 1+w.IntN(100), " odd\tspaces, 七尾 and \u202e marks "
	case 4:
		if w.IntN(10) == 0 {
			note := make([]byte, w.IntN(30_000))
			_, _ = rand.NewChaCha8([32]byte{byte(w.Uint64()), byte(w.Uint64())}).Read(note) // never fails
			o.Note = hex.EncodeToString(note)
		}
	}
	return o
}

func (w *writer) run() error {
	for host.Sleep(w.calling, time.Duration(w.IntN(120))*time.Millisecond) {
		b := &client.Batch{Header: client.Header{Boot: fleet.Boot, Steady: w.kind != stepping, TimeToken: w.token.Text, TimeTokenAt: w.token.At}}
		for range 1 + w.IntN(3) {
			b.Observations = append(b.Observations, w.observe())
		}
		if err := w.save(b); err != nil {
			return fmt.Errorf("P5: %s of %s could not save: %w", w.source.Name, w.source.Network, err)
		}
	}
	return nil
}

// save sends a batch until it is saved, and one time in five to one more store, as if the answer were lost.
func (w *writer) save(b *client.Batch) error {
	writes := make([]check.Write, len(b.Observations))
	for i := range writes {
		o := &b.Observations[i]
		writes[i] = check.Write{Span: check.Span{Began: w.now()}, Observation: w.source.Told(fleet.Boot, o), HomeOnly: o.HomeOnly}
	}
	send := func(ctx context.Context, c *client.Client) error {
		_, b.SentAt = w.clock()
		receipt, err := c.Report(ctx, b)
		if err != nil {
			return err
		}
		now, reading := w.clock()
		if receipt.TimeToken != "" {
			w.token = client.TimeToken{Text: receipt.TimeToken, At: reading}
		}
		for i, result := range receipt.Results {
			if write := &writes[i]; result.Saved() {
				if write.IDs = append(write.IDs, result.ID); write.Ended == 0 {
					write.Ended = now
				}
			}
		}
		return fleet.Unsaved(receipt)
	}
	start, outage := time.Now(), w.outage(w.source.Network)
	if err := fleet.Persist(w.life, func() error { return send(w.life, w.source.Client) }); err != nil {
		return err
	}
	took, excused := time.Since(start), outage%2 == 1 || outage != w.outage(w.source.Network)
	if w.IntN(5) == 0 {
		_ = send(w.calling, w.stores[w.IntN(len(w.stores))]) // that store may well be down
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.history.Writes = append(w.history.Writes, writes...); !excused {
		w.slowest = max(w.slowest, took)
	}
	return nil
}

func (r *Run) outage(network string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.outages[network]
}
