package picture

import (
	"cmp"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A Cargo is what one partition copies of another's things.
type Cargo uint8

// The cargoes.
const (
	Claims   Cargo = iota // all that is held under an id, whatever the policy
	HostRows              // what a host has judged for the other ids of its group
	Cargoes  = 2
)

// A PackedBatch is copies of some things, still as the runs spell them. Decoded they would take ten times the room.
type PackedBatch struct {
	Copies []Packed
	parts  []packedPart
	clips  run.Clips
	loose  []run.Entry // what lies in no run

	looseBytes int
	plain      bool // see SendTo
}

// Packed is one thing's copy in a PackedBatch. It has no parts if there is nothing to copy.
type Packed struct {
	Thing string
	Label uint64

	batch    *PackedBatch
	from, to uint32 // among its parts
	load     int    // if it has been abridged; see Member.Load
}

type packedPart struct {
	attribute string
	run.Clip
	kind  partKind
	loose uint32 // one more than its place among the loose entries, or zero
}

type partKind uint8

const (
	ofSightings partKind = iota
	ofClaims             // of one origin
	ofEntries            // of a summary
	ofMemo
	ofChoice
	ofRow
	partKinds
)

func (m *Packed) parts() []packedPart { return m.batch.parts[m.from:m.to] }

// Size returns about how many bytes the batch takes.
func (all *PackedBatch) Size() int {
	const copyBytes, partBytes = 48, 40
	return all.clips.Size() + all.looseBytes + copyBytes*len(all.Copies) + partBytes*len(all.parts)
}

func (all *PackedBatch) begin(thing string) Packed {
	return Packed{Thing: thing, batch: all, from: uint32(len(all.parts)), to: uint32(len(all.parts))}
}

func (m *Packed) add(part packedPart) {
	m.batch.parts = append(m.batch.parts[:m.to], part)
	m.to++
}

// reset empties a batch whose copies nobody else has, and keeps its room.
func (all *PackedBatch) reset() {
	all.clips.Reset()
	all.Copies, all.parts, all.loose, all.looseBytes = all.Copies[:0], all.parts[:0], all.loose[:0], 0
}

// takeClaims copies the thing in hand.
func (all *PackedBatch) takeClaims(w *thingWalk) Packed {
	m := all.begin(w.thing)
	for key := range w.keys {
		kind := partKind(mark(key.Fact, uint8(ofClaims)))
		for _, row := range w.parts(key, func(c *run.Cursor, isRow bool) {
			m.add(packedPart{key.Attribute, all.clips.Add(c, c.Body()), kind + partKind(mark(isRow && key.Fact, 1)), 0})
		}) {
			const claimBytes = 128
			all.loose, all.looseBytes = append(all.loose, row.Entry), all.looseBytes+row.Load()+claimBytes*(len(row.Claims)+len(row.Sightings))
			m.add(packedPart{attribute: key.Attribute, kind: kind, loose: uint32(len(all.loose))})
		}
	}
	m.Label = w.sum
	return m
}

// takeGuest copies the entry that a cursor is at, which a repacker wrote.
func (all *PackedBatch) takeGuest(c *run.Cursor) Packed {
	m, in := all.begin(c.Key.Thing), c.Body()
	for m.Label, m.load = c.Label, int(in.Number()); in.More(); {
		m.add(packedPart{kind: partKind(in.Byte()) % partKinds, attribute: in.Word(), Clip: all.clips.Add(c, in.Part())})
	}
	return m
}

// Pack returns copies of some things, which are in order, until they have about so many bytes. It also returns how far the partition had got before.
// Heavy ones are abridged, since the caller holds a batch of each partition at once.
func (p *Partition) Pack(cargo Cargo, things []string, room int) (all *PackedBatch, at Labels) {
	const usualParts = 5
	all = &PackedBatch{Copies: make([]Packed, 0, len(things)), parts: make([]packedPart, 0, usualParts*len(things))}
	if cargo == HostRows {
		return all, p.packRows(all, things, room)
	}
	p.eachThing(things, func(w *thingWalk) (bool, error) {
		m := all.takeClaims(w)
		if err := w.failure(); err != nil {
			return false, err
		}
		if len(all.Copies) == 0 {
			at = w.at
		} else if at.Next != w.at.Next { // it has been rebuilt meanwhile
			at = Labels{}
		}
		all.Copies = append(all.Copies, m)
		return all.Size() < room, nil
	})
	p.note(all.abridge())
	return all, at
}

// abridge gives up the long texts of the heavy copies, if there are any.
func (all *PackedBatch) abridge() error {
	var w repacker
	for i := range all.Copies {
		if w.loadIfHeavy(&all.Copies[i]) > 0 {
			spelt, err := all.spell()
			return cmp.Or(err, all.takeRun(spelt))
		}
	}
	return nil
}

// An unpacker decodes copies into room that it uses again.
type unpacker struct {
	run.ClipReader
	claims    []run.Claim
	sightings []run.Sighting
}

// decode adds a part's claims or sightings to those in hand.
func (u *unpacker) decode(all *PackedBatch, part *packedPart) {
	if part.loose > 0 {
		e := &all.loose[part.loose-1]
		u.claims, u.sightings = append(u.claims, e.Claims...), append(u.sightings, e.Sightings...)
		return
	}
	switch body := u.Body(&all.clips, part.Clip); part.kind {
	case ofSightings:
		u.sightings = body.Sightings(u.sightings)
	case ofClaims:
		u.claims = body.Claims(u.claims)
	case ofEntries:
		u.claims = body.Entries(u.claims)
	}
}

// unpack reuses the lists of the member that it fills. It leaves that one's sightings in hand, and does not place it.
func (u *unpacker) unpack(m *Member, from *Packed) {
	m.reset(from.Thing)
	u.sightings = u.sightings[:0]
	parts, first := from.parts(), len(u.claims)
	for i := range parts {
		part, before := &parts[i], len(u.claims)
		u.decode(from.batch, part)
		key, isLink := run.Key{Thing: m.Thing, Attribute: part.attribute, Fact: true}, record.IsLink(part.attribute)
		if !isLink && len(u.claims) > before {
			m.noteReporter(u.claims[before:])
		}
		if i+1 < len(parts) && parts[i+1].attribute == part.attribute || first == len(u.claims) {
			continue
		} else if isLink {
			m.Links.add(key, u.claims[first:])
		} else {
			m.keep(key, u.claims[first:])
		}
		m.Load, first = m.Load+loadOf(u.claims[first:]), len(u.claims)
	}
	if from.load > 0 {
		m.Load, m.Abridged = from.load, true
	}
}

// A repacker writes copies into a run.
type repacker struct {
	*run.Writer
	unpacker
	member  Member
	row     row
	entries []verdict.Entry
}

// loadIfHeavy returns the load of a copy, or zero unless it is heavy. It decodes only a large one.
func (w *repacker) loadIfHeavy(m *Packed) int {
	parts, bytes := m.parts(), 0
	for i := range parts {
		if bytes += parts[i].Size(); parts[i].loose > 0 {
			bytes += m.batch.loose[parts[i].loose-1].Load()
		}
	}
	if w.claims = w.claims[:0]; m.load == 0 && bytes > relativeLoad/2 {
		if w.unpack(&w.member, m); w.member.Heavy() {
			return w.member.Load
		}
	}
	return m.load
}

// put abridges a heavy one, since that is how the groups of other ids see it.
func (w *repacker) put(key run.Key, m *Packed) {
	parts, load := m.parts(), w.loadIfHeavy(m)
	w.Number(uint64(load))
	for i := range parts {
		w.Byte(uint8(parts[i].kind))
		w.Word(parts[i].attribute)
		begun := w.BeginPart()
		w.putPart(m.batch, &parts[i], load > 0 && !record.IsLink(parts[i].attribute))
		w.EndPart(begun)
	}
	w.End(key, m.Label)
}

func (w *repacker) putPart(all *PackedBatch, part *packedPart, abridge bool) {
	w.claims, w.sightings = w.claims[:0], w.sightings[:0]
	if part.kind <= ofEntries {
		w.decode(all, part)
	}
	if abridge {
		w.claims = abridged(w.claims)
	}
	switch part.kind {
	case ofSightings:
		w.Sightings(w.sightings)
	case ofClaims:
		w.Claims(w.claims)
	case ofEntries:
		w.entries = w.entries[:0]
		for i := range w.claims {
			w.entries = append(w.entries, w.claims[i].Entry())
		}
		w.Entries(w.entries)
	case ofMemo:
		w.Bytes(new(w.Body(&all.clips, part.Clip)).Bytes())
	case ofChoice:
		var c choice
		c.readFrom(w.Body(&all.clips, part.Clip))
		c.write(w.Writer)
	case ofRow:
		w.row.readFrom(w.Body(&all.clips, part.Clip))
		w.row.changed, w.row.transition, w.row.trail = 0, transition{}, trail{} // which are one replica's own
		w.row.write(w.Writer)
	}
}

// spell returns the copies as a run.
func (all *PackedBatch) spell() ([]byte, error) {
	w := repacker{Writer: writers.Take()}
	defer writers.GiveBack(w.Writer)
	for i := range all.Copies {
		w.put(run.Key{Thing: all.Copies[i].Thing}, &all.Copies[i])
	}
	spelt := w.Close()
	return spelt, w.Err()
}

// MarshalCBOR spells the copies for another store, as a run unless SendTo has said otherwise.
func (all *PackedBatch) MarshalCBOR() ([]byte, error) {
	spelt, err := all.spell()
	if err != nil {
		return nil, err
	} else if all.plain {
		return plainOf(spelt)
	}
	return wire.Marshal(spelt)
}

// UnmarshalCBOR undoes MarshalCBOR.
func (all *PackedBatch) UnmarshalCBOR(b []byte) error {
	const array = 4 // a major type of CBOR
	var spelt []byte
	var err error
	if len(b) > 0 && b[0]>>5 == array {
		spelt, err = runOfPlain(b)
	} else {
		err = wire.Unmarshal(b, &spelt)
	}
	if err != nil {
		return err
	}
	return all.takeRun(spelt)
}

// takeRun makes the batch the copies in a run that a repacker wrote.
func (all *PackedBatch) takeRun(spelt []byte) error {
	const cacheBytes = 1 << 20
	r, err := run.NewDir(nil, cacheBytes).Load(spelt)
	if err != nil {
		return err
	}
	*all = PackedBatch{}
	c := r.Scan()
	for c.Seek(run.Key{}); c.Valid; c.Next() {
		all.Copies = append(all.Copies, all.takeGuest(c))
	}
	return run.Cursors{c}.Err()
}
