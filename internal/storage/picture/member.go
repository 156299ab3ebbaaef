package picture

import (
	"cmp"
	"iter"
	"slices"
	"sync/atomic"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A Member is what one partition holds under an id that may be judged with others.
type Member struct {
	Thing        string
	Facts, Links Entries
	// Its place, and the networks that have reported on it: at home, and without home-only reports.
	Place, SharedPlace         geometry.Place
	Reporters, SharedReporters []string
	HomeOnly                   bool     // some of its Facts, or its place, rest on a home-only report
	Twins                      []string // its odd spellings, if it is a folded name that has twins
	Stored                     Stored   // if that was asked for
	Handle                     uint32   `cbor:"-"` // for whoever has gathered it to know it by

	// Members.Add derives the rest.
	node          sameas.Node
	oddAttributes map[string][]string // by folded form
	amended       *atomic.Bool
	shared        *Member // as it is without home-only reports
}

// Wanted says which facts of a Member are needed.
type Wanted struct {
	None      bool
	IfLinked  bool   // nothing at all, unless it has links
	Attribute string // if given, only those that are spelt like this
}

func (w Wanted) has(attribute string) bool {
	return !w.None && (w.Attribute == "" || attribute == w.Attribute || record.Fold(attribute) == record.Fold(w.Attribute))
}

// Members returns one for each of some things, which are in order, until they have about so many bytes.
func (p *Partition) Members(things []string, wanted Wanted, room int) (members []*Member) {
	const few = 16
	cursor, among := (*run.Run).Scan, (*run.Table).Rows
	if len(things) < few {
		cursor = (*run.Run).Lookup
	}
	if len(things) == 1 {
		among = func(t *run.Table) iter.Seq[*run.Row] { return t.RowsOf(things[0]) }
	}
	r := memberReader{bench: takeBench()}
	defer benches.GiveBack(r.bench)
	p.note(p.attempt(func() error {
		s, err := p.snapshot(cursor, func() []run.Row {
			return p.recentWhere(among, func(row *run.Row) bool {
				if row.Key.Thing < things[0] || row.Key.Thing > things[len(things)-1] {
					return false
				}
				_, asked := slices.BinarySearch(things, row.Key.Thing)
				return asked
			})
		})
		if err != nil {
			return err
		}
		defer s.close()
		err = s.lead(run.Key{Thing: things[min(len(members), len(things)-1)]}, everyLayer)
		for err == nil && len(members) < len(things) && room > 0 {
			m := &Member{Thing: things[len(members)]}
			if err = p.readMember(m, &r, s, wanted); err == nil {
				members, room = append(members, m), room-m.size()
			}
		}
		return err
	}))
	return members
}

// A memberReader lays each member's claims side by side, since they are judged long after they have left the processor's cache.
type memberReader struct {
	bench        *bench
	facts, links Entries // of the member in hand
	entries      slab[run.Entry]
	claims       slab[run.Claim]
}

// A slab makes short lists out of few allocations. The zero value is ready.
type slab[T any] struct {
	free  []T
	given int
}

func (s *slab[T]) concat(a, b []T) []T {
	const mostAhead = 256
	n := len(a) + len(b)
	if n > len(s.free) {
		s.free = make([]T, max(n, min(s.given/2, mostAhead)))
	}
	list := s.free[:0:n]
	s.free, s.given = s.free[n:], s.given+n
	return append(append(list, a...), b...)
}

func (p *Partition) readMember(m *Member, r *memberReader, s *snapshot, wanted Wanted) error {
	if wanted.IfLinked && !p.HasLinks(m.Thing) {
		return nil
	}
	b := r.bench
	m.Facts, m.Links = r.facts[:0], r.links[:0]
	s.leading.Seek(run.Key{Thing: m.Thing})
	for len(s.recent) > 0 && s.recent[0].Key.Thing < m.Thing { // of a thing that was passed over
		s.recent = s.recent[1:]
	}
	for key, ok := s.next(); ok && key.Thing == m.Thing; key, ok = s.next() {
		if !key.Fact {
			call := summons{key: key, policy: p.Policy()}
			c, err := p.busy(s, call).choose(b, s, call)
			if err != nil {
				return err
			}
			m.Place, m.SharedPlace, m.HomeOnly = c.shown, c.shared, c.shown != c.shared
		} else if found, err := s.gather(&b.entry, key); err != nil {
			return err
		} else if found && len(b.entry.Claims) > 0 {
			m.add(key, b.entry.Claims, wanted, &r.claims)
		}
		s.pass(key)
	}
	r.facts, r.links = m.Facts, m.Links
	m.Facts, m.Links = r.entries.concat(nil, r.facts), r.entries.concat(nil, r.links)
	return s.cursors.Err()
}

// add copies the claims.
func (m *Member) add(key run.Key, claims []run.Claim, wanted Wanted, room *slab[run.Claim]) {
	if record.IsLink(key.Attribute) {
		m.Links.add(key, claims, room)
		return
	}
	kept := wanted.has(key.Attribute)
	for i := range claims {
		c := &claims[i]
		if network := c.Teller.Network; !slices.Contains(m.SharedReporters, network) {
			if !slices.Contains(m.Reporters, network) {
				m.Reporters = append(m.Reporters, network)
			}
			if !c.HomeOnly {
				m.SharedReporters = append(m.SharedReporters, network)
			}
		}
		m.HomeOnly = m.HomeOnly || c.HomeOnly && kept
	}
	if kept {
		m.Facts.add(key, claims, room)
	}
}

func (m *Member) size() int {
	const claimBytes = 128
	size := claimBytes + len(m.Place.Shape) + len(m.SharedPlace.Shape) + claimBytes*len(m.Links)
	for _, e := range m.Facts {
		for i := range e.Claims {
			size += claimBytes + len(e.Claims[i].Value.Text) + len(e.Claims[i].Ref)
		}
	}
	return size
}

// HasLinks reports whether any statement on a link has been made under an id.
func (p *Partition) HasLinks(thing string) (linked bool) {
	w := thingFrom(thing, record.LinkPrefix)
	w.leads = func(l *layer) (bool, error) { return l.HasLinks() }
	p.note(p.keys(w, func(_ *snapshot, key run.Key) (bool, error) {
		linked = record.IsLink(key.Attribute)
		return false, nil
	}))
	return linked
}

// Entries are one thing's, in order of attribute.
type Entries []run.Entry

func (all Entries) find(attribute string) (at int, found bool) {
	return slices.BinarySearchFunc(all, attribute, func(e run.Entry, attribute string) int { return cmp.Compare(e.Key.Attribute, attribute) })
}

func (all *Entries) add(key run.Key, claims []run.Claim, room *slab[run.Claim]) {
	at, held := all.find(key.Attribute)
	if !held {
		*all = slices.Insert(*all, at, run.Entry{Key: key})
	}
	(*all)[at].Claims = room.concat((*all)[at].Claims, claims)
}

type sentEntry struct {
	_         struct{} `cbor:",toarray"`
	Attribute string
	Claims    []sentClaim
}

type sentClaim struct {
	_                struct{} `cbor:",toarray"`
	Teller           [5]string
	Seq              uint64
	Text             string
	Mant             int64
	Exp              int16
	Kind             record.Kind
	Era              record.Era
	Earliest, Latest int32
	Reading          int64
	Confidence       uint8
	Lineage          verdict.Lineage
	Marks            verdict.Marks
	Until            record.Until
	Ref              string
	Extra            *run.Extra
	HomeOnly         bool
}

// MarshalCBOR spells the entries for another store. Those that stay in a store are never encoded.
func (all Entries) MarshalCBOR() ([]byte, error) {
	sent := make([]sentEntry, len(all))
	for i, e := range all {
		sent[i].Attribute = e.Key.Attribute
		for _, c := range e.Claims {
			t := c.Teller
			sent[i].Claims = append(sent[i].Claims, sentClaim{
				Teller: [...]string{t.Network, t.Source, t.JoinedBoot, t.Authority, t.Level}, Seq: c.Seq,
				Text: c.Value.Text, Mant: c.Value.Mant, Exp: c.Value.Exp, Kind: c.Value.Kind, Era: c.Stamp.Era, Earliest: c.Stamp.Earliest, Latest: c.Stamp.Latest,
				Reading: c.Reading, Confidence: c.Confidence, Lineage: c.Lineage, Marks: c.Marks, Until: c.Until, Ref: c.Ref, Extra: c.Extra, HomeOnly: c.HomeOnly,
			})
		}
	}
	return wire.Marshal(sent)
}

// UnmarshalCBOR undoes MarshalCBOR, but for the things of the keys.
func (all *Entries) UnmarshalCBOR(b []byte) error {
	var sent []sentEntry
	err := wire.Unmarshal(b, &sent)
	for _, s := range sent {
		e := run.Entry{Key: run.Key{Attribute: s.Attribute, Fact: true}}
		for _, c := range s.Claims {
			e.Claims = append(e.Claims, run.Claim{Extra: c.Extra, HomeOnly: c.HomeOnly, Claim: verdict.Claim{
				Teller: record.Intern(c.Teller[0], c.Teller[1], c.Teller[2], c.Teller[3], c.Teller[4]), Seq: c.Seq,
				Value: record.Value{Text: c.Text, Mant: c.Mant, Exp: c.Exp, Kind: c.Kind}, Stamp: record.Stamp{Era: c.Era, Earliest: c.Earliest, Latest: c.Latest},
				Reading: c.Reading, Confidence: c.Confidence, Lineage: c.Lineage, Marks: c.Marks, Until: c.Until, Ref: c.Ref,
			}})
		}
		*all = append(*all, e)
	}
	return err
}
