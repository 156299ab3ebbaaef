package picture

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A mirror rests on claims in other partitions. These tell its keeper which of those have changed. They take views that are not Mirrored.

// Version changes with any verdict or its inputs, and is the same on every replica that holds the same.
func (v View) Version() uint64 { return mix(v.feed.News, v.feed.Totals.Digest.Hi) | 1 }

// HasLinks reports whether the partition may have a statement on a link. It reads no page.
func (v View) HasLinks() bool {
	return slices.ContainsFunc(v.verdictSet.verdictRuns, func(s *verdictRun) bool {
		has, err := s.HasLinks()
		return has || err != nil
	})
}

// A Watermark is how far Touched has read. The zero Watermark is before everything.
type Watermark struct{ Life, Count, Serial uint64 }

// Watermark returns the mark of a caller who has read all that the view shows.
func (v View) Watermark() Watermark {
	return Watermark{v.read.picture.life, v.feed.Changes, v.feed.Serial}
}

// ReadSince is Read for a caller who needs nothing newer than a mark. If that is this picture's, it judges no later write.
func (p *Partition) ReadSince(mark Watermark, look func(View)) {
	v := &view{read: p, edition: p.edition()}
	p.mu.Lock()
	v.verdictSet, v.feed, v.generation = p.verdictSet, p.verdictSet.rollup, p.generation.Load()
	hold(v.verdictSet.verdictRuns)
	// A summary may go before it is judged, and no label would then tell that it had been read.
	fleeting := slices.ContainsFunc(p.overlays, func(o overlay) bool { return o.use == standsIn && o.Serial > v.verdictSet.Serial })
	p.mu.Unlock()
	defer func() { release(v.verdictSet.verdictRuns) }()
	if !fleeting && mark.Life == p.picture.life && v.verdictSet.edition == v.edition.number {
		look(View{v})
	} else {
		p.Read(look)
	}
}

// Touched is the things whose claims may have changed after a Watermark.
type Touched struct {
	All    bool     // any may have, since the mark means nothing here
	Things []string // otherwise, these
	Linked []string // those whose statements on links may have
	Next   Watermark
}

// Touched returns what may have changed after a mark. It lists the Linked only if they are wanted.
func (v View) Touched(after Watermark, linked bool) Touched {
	for {
		if t, err := v.touched(after, linked); err == nil || !v.reopen(err) {
			return t
		}
	}
}

func (v View) touched(after Watermark, linked bool) (t Touched, _ error) {
	t.Next = v.Watermark()
	if t.All = after.Life != t.Next.Life || after.Count < v.read.remembers.Load(); t.All && (!linked || !v.HasLinks()) {
		return t, nil
	}
	cursors := cursorsOf(slices.DeleteFunc(slices.Clone(v.verdictSet.verdictRuns), func(s *verdictRun) bool { return !t.All && s.Serial <= after.Serial }))
	add := func(things *[]string, thing string) {
		if n := len(*things); n == 0 || (*things)[n-1] != thing {
			*things = append(*things, strings.Clone(thing))
		}
	}
	var r row
	cursors.Seek(run.Key{})
	for c := cursors.Least(); c != nil; c = cursors.After(c) {
		if !c.Key.Fact || c.Size() == 0 {
			continue
		}
		// The count of changes is blind to some claims of a row that has news of its own.
		if r.glance(c); !t.All && r.changed <= after.Count && r.marks&hasOwnNews == 0 {
			continue
		}
		if !t.All {
			add(&t.Things, c.Key.Thing)
		}
		if linked && record.IsLink(c.Key.Attribute) {
			add(&t.Linked, c.Key.Thing)
		}
	}
	return t, cursors.Err()
}

// Stored is what a partition's own rows of a thing add up to.
type Stored struct {
	_                struct{} `cbor:",toarray"`
	Label            uint64   // changes with its claims, its place and its counts, and is the same on every replica that holds the same
	Facts, Contested int64
}

// Stored returns that of each of some things, which are in order.
func (v View) Stored(things []string) []Stored {
	for {
		all, cursors := make([]Stored, len(things)), cursorsOf(v.verdictSet.verdictRuns)
		var r row
		for i, thing := range things {
			cursors.Seek(run.Key{Thing: thing})
			for c := cursors.Least(); c != nil && c.Key.Thing == thing; c = cursors.After(c) {
				if all[i].Label += c.Label; c.Size() > 0 && !c.Key.Fact {
					all[i].Label += new(choiceAt(c)).label()
				} else if c.Size() > 0 {
					r.glance(c)
					all[i].Facts, all[i].Contested = all[i].Facts+r.totals().Facts, all[i].Contested+r.totals().Contested
				}
			}
			all[i].Label += uint64(all[i].Contested)
		}
		if err := cursors.Err(); err == nil || !v.reopen(err) {
			return all
		}
	}
}

// Shown is a digest of what lists show of a thing, whatever the time.
type Shown struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Digest uint64
}

// Shown returns that of each thing. It is the same whether or not the rows are a mirror's, so it takes a Mirrored view too.
func (v View) Shown() (all []Shown) {
	for r := range v.Facts(Filter{}) {
		if thing := r.key.Thing; len(all) == 0 || all[len(all)-1].Name != thing {
			m := v.memoOf(thing)
			seed := r.place.hash(thing) + uint64(mark(m.Unsafe, 1))
			all = append(all, Shown{Name: strings.Clone(thing), Digest: xxh3.HashStringSeed(strings.Join(m.SameAs, "\x00"), seed)})
		}
		flags := uint64(r.rank)<<16 | uint64(r.rule)<<8 | uint64(r.marks&(showsHazard|showsClear))
		all[len(all)-1].Digest += xxh3.HashStringSeed(r.key.Attribute+"\x00"+r.value.String(), uint64(r.inputs)<<32|flags)
	}
	return all
}
