package picture

import (
	"cmp"
	"slices"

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
	// Its place, the class that gives that, and the networks that have reported on it: at home, and without home-only reports.
	Place, SharedPlace           geometry.Place
	PlaceClass, SharedPlaceClass int
	Reporters, SharedReporters   []string
	HomeOnly                     bool     // some of its Facts, or its place, rest on a home-only report
	Twins                        []string // its odd spellings, if it is a folded name that has twins
	Load                         int      // of all its facts, wanted or not; see heavyLoad
	Abridged                     bool     // it is Heavy, and its Facts lack their long texts
	OtherPolicy                  bool     `cbor:",omitempty"` // see Partition.NoteOtherPolicy

	Skipped []Skipped `cbor:",omitempty"` // see Wanted.Live
	Large   bool      `cbor:",omitempty"` // it was wanted AtOnce, and is not whole. Nothing may be judged with it.

	label uint64 // of all that it was read from

	// Members.Add derives the rest.
	node          sameas.Node
	oddAttributes map[string][]string // by folded form
	shared        *Member             // as it is without home-only reports
}

// Wanted says which facts of a Member are needed.
type Wanted struct {
	None      bool
	IfLinked  bool   // nothing at all, unless it has links
	Attribute string // if given, only those that are spelt like this
	Brief     bool   // a heavy member may be abridged, and with None no shape is needed
	Live      *Live  `cbor:",omitempty"`
	Pace      Pace   `cbor:",omitempty"`
}

// A Pace says what becomes of a member with many claims to judge. With none, it is read at once.
type Pace uint8

// The paces of a read of one thing.
const (
	AtOnce Pace = 1 + iota // it is only marked as Large
	InTurn                 // it waits for a turn, as ErrLarge says
)

func (w Wanted) has(attribute string) bool {
	return !w.None && (w.Attribute == "" || attribute == w.Attribute || record.FoldName(attribute) == record.FoldName(w.Attribute))
}

// Members returns one for each of some things, which are in order, until they have about so many bytes.
func (p *Partition) Members(things []string, wanted Wanted, room int) (members []*Member) {
	var claims slab[run.Claim]
	if wanted.Pace == InTurn {
		defer p.picture.TakeTurn()()
		wanted.Pace = 0
	}
	p.eachThing(things, func(w *thingWalk) (bool, error) {
		m := &Member{Thing: w.thing, OtherPolicy: p.otherPolicy}
		if !wanted.IfLinked || wanted.Brief || p.HasLinks(m.Thing) {
			m.read(w, wanted, &claims)
		}
		if err := w.failure(); err != nil {
			return false, err
		}
		members, room = append(members, m), room-m.Size()
		return room > 0, nil
	})
	for i, m := range members {
		if whole := wanted; m.Heavy() && wanted.Live != nil && !m.Large { // or its Load is only too high
			whole.Live = nil
			copy(members[i:], p.Members([]string{m.Thing}, whole, 1))
		}
	}
	return members
}

func (m *Member) read(w *thingWalk, wanted Wanted, room *slab[run.Claim]) {
	e := &w.workspace.entry
	w.admits = wanted.Live != nil
	for key := range w.facts {
		if w.admits && !record.IsLink(key.Attribute) && m.readBusy(w, key, wanted) {
			continue
		}
		if m.putsOff(w, key, wanted, w.size(key)) {
			return
		}
		if _, err := w.gather(e, key); err != nil {
			return
		}
		load := loadOf(e.Claims)
		switch m.Load += load; {
		case !record.IsLink(key.Attribute) && !wanted.has(key.Attribute):
			m.add(key, e.Claims, wanted)
		case load > 0: // the slab would keep long texts alive
			m.add(key, slices.Clone(e.Claims), wanted)
		default:
			m.add(key, room.clone(e.Claims), wanted)
		}
	}
	m.label = w.sum
	if m.situate(w.place); wanted.Brief {
		if m.abridge(); wanted.None {
			m.Place.Shape, m.SharedPlace.Shape = "", ""
		}
	}
}

// putsOff marks the member as Large, if it is wanted at once and so many of a fact's claims would have to be read. It reports whether it is.
func (m *Member) putsOff(w *thingWalk, key run.Key, wanted Wanted, claims int) bool {
	// A group of two ids, each with so many times the claims of a busy fact, takes over a millisecond.
	const longRead = 2
	m.Large = m.Large || wanted.Pace == AtOnce && wanted.has(key.Attribute) && claims >= longRead*w.read.picture.BusyClaims
	return m.Large
}

func (m *Member) situate(c rankedChoice) {
	m.PlaceClass, m.SharedPlaceClass = c.shownClass, c.sharedClass
	m.Place, m.SharedPlace, m.HomeOnly = c.shown, c.shared, m.HomeOnly || c.shown != c.shared
}

// reset empties a member whose lists nobody else has, and keeps their room.
func (m *Member) reset(thing string) {
	*m = Member{Thing: thing, Facts: m.Facts[:0], Links: m.Links[:0], Reporters: m.Reporters[:0], SharedReporters: m.SharedReporters[:0]}
}

// add keeps the claims, if they are wanted. They must not change.
func (m *Member) add(key run.Key, claims []run.Claim, wanted Wanted) {
	if len(claims) == 0 {
		return
	} else if record.IsLink(key.Attribute) {
		m.Links.add(key, claims)
		return
	}
	for i := range claims {
		m.noteReporter(claims[i : i+1])
	}
	if wanted.has(key.Attribute) {
		m.keep(key, claims)
	}
}

func (m *Member) keep(key run.Key, claims []run.Claim) {
	m.HomeOnly = m.HomeOnly || homeOnlyAmong(claims) > 0
	m.Facts.add(key, claims)
}

// noteReporter takes some claims of one network.
func (m *Member) noteReporter(claims []run.Claim) {
	m.noteLostReporters(claims)
	m.noteOwnReporter(claims)
}

// noteOwnReporter is noteReporter for claims that stand in for no lost network's.
func (m *Member) noteOwnReporter(claims []run.Claim) {
	network := claims[0].Teller.Network
	for i := 0; i < len(claims) && !slices.Contains(m.SharedReporters, network); i++ {
		c := &claims[i]
		if !suspends(c) {
			continue
		}
		if !slices.Contains(m.Reporters, network) {
			m.Reporters = append(m.Reporters, network)
		}
		if !c.HomeOnly {
			m.SharedReporters = append(m.SharedReporters, network)
		}
	}
}

func homeOnlyAmong(claims []run.Claim) (n int) {
	for i := range claims {
		n += int(mark(claims[i].HomeOnly, 1))
	}
	return n
}

// Size returns about how many bytes the member takes.
func (m *Member) Size() int {
	const claimBytes = 128
	size := claimBytes + len(m.Place.Shape) + len(m.SharedPlace.Shape) + claimBytes*(len(m.Links)+len(m.Facts))
	for _, e := range m.Facts {
		for i := range e.Claims {
			size += claimBytes + len(e.Claims[i].Value.Text) + len(e.Claims[i].Ref)
			if extra := e.Claims[i].Extra; extra != nil {
				size += len(extra.Cites)
			}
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

// on returns the claims on an attribute.
func (all Entries) on(attribute string) []run.Claim {
	if at, held := all.find(attribute); held {
		return all[at].Claims
	}
	return nil
}

func (all *Entries) add(key run.Key, claims []run.Claim) {
	if at, held := all.find(key.Attribute); held {
		(*all)[at].Claims = slices.Concat((*all)[at].Claims, claims)
	} else {
		*all = slices.Insert(*all, at, run.Entry{Key: key, Claims: slices.Clip(claims)})
	}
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
