package picture

import (
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// MostLoad bounds the long texts and shapes that one source has standing on one thing, which is judged and
// summarised in memory; and twice that, those of a network. It follows no budget, since a partner's stores may have the least.
const MostLoad = 16 << 20

// Overloads reports whether some unsaved records, of one source and thing, would add to that source's load on it, and leave it past
// what its network has left there. So one source alone gets MostLoad, and however many there are, some room is left.
func (p *Partition) Overloads(records []record.Record) bool {
	thing, teller := records[0].Thing, records[0].Teller
	var fresh run.Table
	fresh.Add(records, 0)
	if p.bulk(thing)+fresh.Size() < MostLoad/2 {
		return false
	}
	var e run.Entry
	loadAmong := func(among func(*record.Teller) bool) int {
		e.Claims = slices.DeleteFunc(e.Claims, func(c run.Claim) bool { return !among(c.Teller) || c.Marks != 0 })
		e.Sightings = slices.DeleteFunc(e.Sightings, func(s run.Sighting) bool { return !among(s.Teller) })
		e.Prune()
		return e.Load()
	}
	var others, before, after int
	count := func() bool {
		all := loadAmong(func(t *record.Teller) bool { return t.Network == teller.Network })
		own := loadAmong(func(t *record.Teller) bool { return t.SourceIndex == teller.SourceIndex })
		if row := fresh.Get(e.Key); row != nil {
			e.Claims, e.Sightings = append(e.Claims, row.Claims...), append(e.Sightings, row.Sightings...)
			row.Claims, row.Sightings = nil, nil
			e.Prune()
		}
		others, before, after = others+all-own, before+own, after+e.Load()
		return true
	}
	p.note(p.facts(&e, thingFrom(thing, ""), count))
	_, err := p.entry(&e, run.Key{Thing: thing})
	p.note(err)
	count()
	for row := range fresh.Rows() { // those that have been counted are empty
		e.Reset(row.Key)
		count()
	}
	return after > 2*MostLoad-others-after && after > before
}

// bulk returns about how many bytes a thing's claims and sightings take, spent ones included. It decodes none.
func (p *Partition) bulk(thing string) (bytes int) {
	p.note(p.attempt(func() error {
		s, err := p.snapshot((*run.Run).Lookup, func() []run.Row {
			bytes = p.recentBytes()
			return nil
		})
		if err != nil {
			return err
		}
		defer s.close()
		for _, l := range s.layers {
			n, err := l.Bulk(thing)
			if bytes += n; err != nil {
				return err
			}
		}
		return nil
	}))
	return bytes
}

// RoomFor waits until there is memory to read any one of some things whole. Each small write to a bulky thing may have to.
func (p *Partition) RoomFor(ctx context.Context, things []string) (release func(), _ error) {
	const slight = 256 << 10
	most := 0
	for _, thing := range things {
		most = max(most, p.bulk(thing))
	}
	if most < slight {
		return func() {}, nil
	}
	bytes := int64(min(most, p.picture.CacheBytes))
	if err := p.picture.reading.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { p.picture.reading.Release(bytes) }, nil
}

// Surplus returns how many claims each source of a network has standing on a fact, beyond one for each of its sessions.
func (p *Partition) Surplus(key answer.Key, network string) map[string]int64 {
	var e run.Entry
	_, err := p.entry(&e, keyOf(key))
	p.note(err)
	claims := run.PruneClaims(slices.DeleteFunc(e.Claims, func(c run.Claim) bool { return c.Teller.Network != network }))
	sessions, own := map[uint32]bool{}, map[string]int64{}
	for i := range claims {
		if t := claims[i].Teller; !sessions[t.Session] {
			sessions[t.Session] = true
		} else {
			own[t.Source]++
		}
	}
	return own
}
