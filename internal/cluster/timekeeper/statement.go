package timekeeper

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/platform/trust"
)

const (
	statementKind  = "time"
	readingPurpose = "time reading"
	publishTimeout = 5 * time.Second
)

// A statement is the body of a charter statement about time. Era is the
// signer's own, and exactly one of the rest is set. A network speaks only for
// its own clock: what it says of another's needs that network's signature.
type statement struct {
	Format  int
	Era     record.Era
	Home    *homeCrossing `cbor:",omitempty"`
	Meeting *meeting      `cbor:",omitempty"`
	Ceiling *ceiling      `cbor:",omitempty"`
	Slip    *slip         `cbor:",omitempty"`
	Lost    *lostTime     `cbor:",omitempty"`
}

// A homeCrossing is a timeline.Crossing from the statement's era to another of its network.
type homeCrossing struct {
	To                           record.Era
	Sent, Back, Earliest, Latest int64
	OneWay                       bool
}

// A meeting is a timeline.Crossing from the statement's era to a partner's.
type meeting struct {
	Partner    string
	Sent, Back int64
	Reading    signedReading
	// Exhibit is a block.Receipt for a stamp that is ahead of the Reading, which
	// names its hash and so was taken after the stamp was signed.
	Exhibit []byte `cbor:",omitempty"`
}

// A ceiling is a timeline.Ceiling that the statement's era witnessed.
type ceiling struct {
	Origin      string
	Era         record.Era
	Claimed, At int64
}

// A signedReading is a reading in CBOR, signed by a store of the network that took it.
type signedReading struct {
	_         struct{} `cbor:",toarray"`
	Body      []byte
	Key       trust.KeyID
	Signature []byte
}

// A reading is a network's time, taken after it was sent Challenge by Asker.
type reading struct {
	_                struct{} `cbor:",toarray"`
	Format           int
	Asker            string
	Challenge        challenge
	Era              record.Era
	Earliest, Latest int64
}

// open returns the evidence in a statement that a store of network signed.
func (s statement) open(state *metadata.State, network string) (e timeline.Evidence, err error) {
	own := timeline.EraKey{Network: network, Era: s.Era}
	switch {
	case s.Format != format:
		return e, fmt.Errorf("statement has format %d, and this program reads %d", s.Format, format)
	case s.Home != nil:
		h := s.Home
		e.Crossings = []timeline.Crossing{{
			A: own, B: timeline.EraKey{Network: network, Era: h.To},
			Sent: h.Sent, Back: h.Back, Earliest: h.Earliest, Latest: h.Latest, OneWay: h.OneWay,
		}}
	case s.Ceiling != nil:
		c := s.Ceiling
		e.Ceilings = []timeline.Ceiling{{
			Era: timeline.EraKey{Network: c.Origin, Era: c.Era}, Witness: own, Claimed: c.Claimed, At: c.At,
		}}
	case s.Slip != nil:
		e.Slips = []timeline.Slip{{Era: own, At: s.Slip.At, MS: s.Slip.MS}}
	case s.Lost != nil:
		e.LostTimes = []timeline.LostTime{{Era: own, At: s.Lost.At, Since: s.Lost.Since, Total: s.Lost.Total}}
	case s.Meeting != nil:
		return s.Meeting.open(state, own)
	}
	return e, nil
}

// open verifies a network's reading. Its Asker may be a relay, and proves nothing: a network can misstate only its own clock in a meeting.
func (s signedReading) open(state *metadata.State, network string) (r reading, err error) {
	if err := metadata.VerifyOften(state, network, s.Key, readingPurpose, s.Body, s.Signature); err != nil {
		return r, fmt.Errorf("verify reading: %w", err)
	}
	if err := wire.Unmarshal(s.Body, &r); err != nil {
		return r, fmt.Errorf("decode reading: %w", err)
	}
	if r.Format != format {
		return r, fmt.Errorf("reading has format %d, not %d", r.Format, format)
	}
	return r, nil
}

func (m *meeting) open(state *metadata.State, own timeline.EraKey) (e timeline.Evidence, err error) {
	r, err := m.Reading.open(state, m.Partner)
	if err != nil {
		return e, err
	} else if m.Partner == own.Network {
		return e, errors.New("a network cannot meet itself")
	}
	c := timeline.Crossing{
		A: own, B: timeline.EraKey{Network: m.Partner, Era: r.Era},
		Sent: m.Sent, Back: m.Back, Earliest: r.Earliest, Latest: r.Latest,
	}
	if err := c.Check(); err != nil {
		return e, err
	}
	if m.Exhibit != nil {
		if err := m.convicts(state, r); err != nil {
			return e, err
		}
		e.Caps = []timeline.Cap{{Era: c.B, At: r.Latest}}
	}
	e.Crossings = []timeline.Crossing{c}
	return e, nil
}

// convicts says why the exhibit does not prove that the partner post-dated a
// stamp. Both halves of the proof bear the partner's own signature, so nobody
// else can get an honest network's era capped.
func (m *meeting) convicts(state *metadata.State, r reading) error {
	if hash := sha256.Sum256(m.Exhibit); !bytes.Equal(hash[:], r.Challenge.Exhibit) {
		return errors.New("reading does not name the exhibit")
	}
	var receipt block.Receipt
	if err := wire.Unmarshal(m.Exhibit, &receipt); err != nil {
		return fmt.Errorf("decode exhibit: %w", err)
	}
	records, err := receipt.Verify(state)
	if err != nil {
		return fmt.Errorf("verify exhibit: %w", err)
	}
	for _, rec := range records {
		if rec.Teller.Network == m.Partner && rec.Stamp.Era == r.Era && int64(rec.Stamp.Earliest)*timeline.TickMS > r.Latest {
			return nil
		}
	}
	return errors.New("exhibit has no stamp ahead of the reading")
}

// publish records one of home's own crossings.
func (k *Keeper) publish(ctx context.Context, statements ...statement) error {
	docs := make([]metadata.Document, len(statements))
	for i, s := range statements {
		docs[i] = metadata.NewStatement(k.c.Identity, statementKind, wire.MustMarshal(s), true)
	}
	return k.post(ctx, docs...)
}

// publishAbout records a statement about another network, out of its account. One about
// stamps that are already held may go a quarter over, since those cannot be made to wait.
func (k *Keeper) publishAbout(ctx context.Context, network string, held bool, s statement) error {
	spent, limit := k.c.Board.State().Provoked(network)
	if held {
		limit += limit / 4
	}
	if spent >= limit {
		return fmt.Errorf("publish a statement about %s: %w", network, quota.ErrFull)
	}
	return k.post(ctx, metadata.NewStatementAbout(k.c.Identity, statementKind, wire.MustMarshal(s), network))
}

func (k *Keeper) post(ctx context.Context, docs ...metadata.Document) error {
	for _, doc := range docs {
		if err := k.c.Board.State().MaySign(doc); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	return k.c.Board.Publish(ctx, docs...)
}

// evidence is the Order of one charter.State, and the statements behind it, each checked once.
type evidence struct {
	mu      sync.Mutex
	state   *metadata.State
	all     timeline.Evidence
	order   *timeline.Order
	opened  map[openedKey]timeline.Evidence
	changed host.Signal
}

// An openedKey includes the treaty, which says whose keys are known.
type openedKey struct{ treaty, network, body string }

// Order returns the relation of all eras by the documents now on the board. It
// returns the same pointer until the evidence changes.
func (k *Keeper) Order() *timeline.Order {
	k.evidence.mu.Lock()
	defer k.evidence.mu.Unlock()
	return k.evidence.update(k.c.Board.State(), k.c.Log)
}

// OrderOf returns the Order that a Keeper has when its board holds these documents.
func OrderOf(state *metadata.State) *timeline.Order {
	return new(evidence).update(state, slog.New(slog.DiscardHandler))
}

func (v *evidence) update(state *metadata.State, log *slog.Logger) *timeline.Order {
	if state == v.state {
		return v.order
	}
	var all timeline.Evidence
	opened := map[openedKey]timeline.Evidence{}
	for _, signed := range state.Statements(statementKind) {
		key := openedKey{state.TreatyDigest(), signed.Network, string(signed.Body)}
		e, ok := v.opened[key]
		if !ok {
			var s statement
			err := wire.Unmarshal(signed.Body, &s)
			if err == nil {
				e, err = s.open(state, signed.Network)
			}
			if errors.Is(err, metadata.ErrUnknownKey) {
				continue // the key's credential may yet come
			} else if err != nil {
				log.Warn("ignored a statement about time", "network", signed.Network, "store", signed.Node, "error", err)
			}
		}
		opened[key] = e
		// A meeting counts only with the key of its reading, which not every member may then know.
		if len(e.Crossings) > 0 && state.KeysInDoubt(e.Crossings[0].B.Network) {
			continue
		}
		all.Crossings = append(all.Crossings, e.Crossings...)
		all.Slips = append(all.Slips, e.Slips...)
		all.LostTimes = append(all.LostTimes, e.LostTimes...)
		all.Caps = append(all.Caps, e.Caps...)
		all.Ceilings = append(all.Ceilings, e.Ceilings...)
	}
	v.state, v.opened, v.all = state, opened, all
	if order := timeline.NewOrder(all); v.order == nil || order.Digest() != v.order.Digest() {
		v.order.Shed()
		v.order = order
		v.changed.Raise()
	}
	return v.order
}

// Evidence returns what Order is made from. The caller must not change it.
func (k *Keeper) Evidence() timeline.Evidence {
	k.Order()
	k.evidence.mu.Lock()
	defer k.evidence.mu.Unlock()
	return k.evidence.all
}

// Changed returns a channel that is closed when Order next differs.
func (k *Keeper) Changed() <-chan struct{} { return k.evidence.changed.Wait() }

func (k *Keeper) followBoard(ctx context.Context) {
	var last *timeline.Order
	var lastMap int
	for {
		changed := k.c.Board.Changed()
		if order, version := k.Order(), k.homeMap().Version; order != last || version != lastMap {
			// The era may now be capped, or its committee out of date.
			last, lastMap = order, version
			k.wantTend.send()
		}
		if !await(ctx, 0, changed, nil) {
			return
		}
	}
}
