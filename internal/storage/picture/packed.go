package picture

import (
	"iter"
	"slices"
	"sync/atomic"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/run"
)

// A PackedBatch is many Members of one partition, with their claims still as the runs spell them. A batch for
// a mirror waits long before it is judged, and decoded it would outgrow every cache and keep the collector busy.
type PackedBatch struct {
	Members []Packed
	parts   []packedPart
	clips   run.Clips
	room    int

	looseBytes int
}

// Packed is a Member in a PackedBatch.
type Packed struct {
	Thing  string
	Label  uint64
	Handle uint32 // for whoever has gathered it to know it by

	amended     atomic.Bool
	packedBatch *PackedBatch
	from, to    uint32  // among its parts
	loose       *Member // all of it that lies in no run, or nil
	weighed     bool    // loose is all of it, and has its Load
}

type packedPart struct {
	attribute string
	run.Clip
	isRow bool // of a summary
}

// Pack returns a packed batch of some things, which are in order, until it has about so many bytes. Unless they are wanted whole, the heavy may be abridged.
func (p *Partition) Pack(things []string, room int, whole bool) (_ *PackedBatch, before Watermark) {
	const usualParts = 5
	all := &PackedBatch{Members: make([]Packed, 0, len(things)), parts: make([]packedPart, 0, usualParts*len(things)), room: room}
	defer all.clips.Detach()
	p.eachThing(things, func(w *thingWalk) (bool, error) {
		if before.Life == 0 {
			before = Watermark{p.picture.life, w.generation, w.serial}
		}
		m := &all.Members[:len(all.Members)+1][len(all.Members)]
		m.Thing, m.packedBatch, m.from, m.loose = w.thing, all, uint32(len(all.parts)), nil
		if w.mayBeHeavy() {
			m.loose, m.weighed = &Member{Thing: w.thing}, true
			m.loose.read(w, Wanted{Brief: !whole}, new(slab[run.Claim]))
		} else {
			all.clip(m, w)
		}
		if err := w.failure(); err != nil {
			return false, err
		}
		if w.place.choice != (choice{}) {
			m.Loose().situate(w.place)
		}
		m.Label = w.sum
		m.to, all.Members = uint32(len(all.parts)), all.Members[:len(all.Members)+1]
		if m.loose != nil {
			all.looseBytes += m.loose.Size()
		}
		return all.Size() < room, nil
	})
	return all, before
}

func (all *PackedBatch) clip(m *Packed, w *thingWalk) {
	m.weighed = false
	for key := range w.facts {
		for _, row := range w.parts(key, func(c *run.Cursor, isRow bool) {
			all.parts = append(all.parts, packedPart{key.Attribute, all.clips.Add(c), isRow})
		}) {
			m.Loose().add(key, row.Claims, Wanted{})
		}
	}
}

// Size returns about how many bytes the packed batch takes.
func (all *PackedBatch) Size() int { return all.clips.Size() + all.looseBytes }

// Abridged reports whether the member must be fetched whole for its own rows.
func (m *Packed) Abridged() bool { return m.loose != nil && m.loose.Abridged }

// isHub reports whether the member may have statements on more ids than a group can have.
func (m *Packed) isHub() bool {
	return m.to-m.from > 4*sameas.MaxIDs || m.loose != nil && len(m.loose.Links) > 4*sameas.MaxIDs
}

// Loose returns the part of the member that is not packed, which may be given Twins.
func (m *Packed) Loose() *Member {
	if m.loose == nil {
		m.loose = new(Member)
	}
	return m.loose
}

// Amended reports whether some GroupEvaluator has given the member's Amendment.
func (m *Packed) Amended() bool { return m.amended.Load() }

// Leads yields the first few ids that the member's statements name. Its group is likely to need them.
func (m *Packed) Leads() iter.Seq[string] {
	return func(yield func(string) bool) {
		last, left := "", sameas.MaxIDs
		lead := func(attribute string) bool {
			if !record.IsLink(attribute) || attribute == last {
				return true
			}
			last, left = attribute, left-1
			return yield(sameas.Other(m.Thing, attribute)) && left > 0
		}
		for i := m.from; i < m.to; i++ {
			if !lead(m.packedBatch.parts[i].attribute) {
				return
			}
		}
		for i := 0; m.loose != nil && i < len(m.loose.Links) && lead(m.loose.Links[i].Key.Attribute); {
			i++
		}
	}
}

// An unpacker decodes members into room that it uses again.
type unpacker struct {
	run.ClipReader
	claims []run.Claim
}

// unpack reuses the lists of the member that it fills.
func (u *unpacker) unpack(m *Member, from *Packed) {
	if m.reset(from.Thing); from.loose != nil {
		loose := from.loose
		m.Place, m.SharedPlace, m.HomeOnly, m.Twins = loose.Place, loose.SharedPlace, loose.HomeOnly, loose.Twins
		m.PlaceClass, m.SharedPlaceClass = loose.PlaceClass, loose.SharedPlaceClass
		m.Facts, m.Links = append(m.Facts, loose.Facts...), append(m.Links, loose.Links...)
		m.Reporters, m.SharedReporters = append(m.Reporters, loose.Reporters...), append(m.SharedReporters, loose.SharedReporters...)
	}
	m.Label = from.Label
	for i, first := from.from, len(u.claims); i < from.to; i++ {
		part, before := &from.packedBatch.parts[i], len(u.claims)
		if body := u.Body(&from.packedBatch.clips, part.Clip); part.isRow {
			u.claims = body.Entries(u.claims)
		} else {
			u.claims = body.Claims(u.claims)
		}
		key, isLink := run.Key{Thing: m.Thing, Attribute: part.attribute, Fact: true}, record.IsLink(part.attribute)
		if !isLink && len(u.claims) > before { // a layer has one origin
			m.noteReporter(u.claims[before:])
		}
		if i+1 < from.to && from.packedBatch.parts[i+1].attribute == part.attribute || first == len(u.claims) {
			continue
		} else if isLink {
			m.Links.add(key, u.claims[first:])
		} else {
			m.keep(key, u.claims[first:])
		}
		first = len(u.claims)
	}
	if from.weighed {
		m.Load, m.Abridged = from.loose.Load, from.loose.Abridged
		return
	}
	for _, entries := range [...]Entries{m.Facts, m.Links} {
		for i := range entries {
			m.Load += loadOf(entries[i].Claims)
		}
	}
}

// MarshalCBOR spells the members for another store. They then take more room, so it may leave out the last.
func (all *PackedBatch) MarshalCBOR() ([]byte, error) {
	var u unpacker
	var members []*Member
	for room := all.room; len(members) < len(all.Members) && room > 0; u.claims = u.claims[len(u.claims):] {
		m := new(Member)
		u.unpack(m, &all.Members[len(members)])
		members, room = append(members, m), room-m.Size()
	}
	if err := u.Err(); err != nil {
		return nil, err
	}
	return wire.Marshal(members)
}

// UnmarshalCBOR undoes MarshalCBOR.
func (all *PackedBatch) UnmarshalCBOR(b []byte) error {
	var members []Member
	err := wire.Unmarshal(b, &members)
	all.Members = slices.Grow(all.Members[:0], len(members))
	for i := range members {
		all.Members = append(all.Members, Packed{Thing: members[i].Thing, Label: members[i].Label, loose: &members[i], weighed: true})
		all.looseBytes += members[i].Size()
	}
	return err
}
