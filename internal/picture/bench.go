package picture

import (
	"slices"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/verdict"
)

// A bench is where copies of facts are judged, away from the partition's lock.
type bench struct {
	picture *Picture
	judge   verdict.Judge
	met     int // see meetTellers
	buf     []byte
	inHand  docket
	idOf    func(i int) record.ID // of a claim of that; made once, as it would be on the heap for each fact

	cases    []docket
	claims   []verdict.Claim
	details  []detail
	extras   []extra
	lineages []retelling // of each extra
}

// A retelling is the texts of an extra, which outlast the partition's lock.
type retelling struct {
	lineage
	bulletin string
}

// A docket is the copy of one fact.
type docket struct {
	id       uint32
	key      answer.Key
	from, to int                    // its part of the bench's claims and details
	shelves  [2]struct{ at, n int } // where each plot's shelved claims lie in that part
}

// A detail is what a verdict.Claim leaves out of a claim.
type detail struct {
	value     uint64 // the mantissa, or the hash of the text
	teller    uint64 // its Hash, once met
	hash      uint64 // of the stamped observation, once weighed
	billing   uint32 // once weighed; see billingOf
	extra     int32  // one more than an index of the bench's extras, or zero
	authority uint8  // see tellerBits; once met
	homeOnly  bool
}

func (p *Picture) takeBench() *bench {
	if b, ok := p.benches.Get().(*bench); ok {
		b.clear()
		return b
	}
	b := &bench{picture: p}
	b.idOf = func(i int) record.ID {
		_, id := b.record(b.inHand.key, b.inHand.from+i)
		return id
	}
	return b
}

func (b *bench) giveBack() { b.picture.benches.Put(b) }

func (b *bench) clear() {
	b.cases, b.claims, b.details, b.extras = b.cases[:0], b.claims[:0], b.details[:0], b.extras[:0]
	b.lineages, b.met = b.lineages[:0], 0
}

// full reports whether the bench has as much as one hold of the lock should copy.
func (b *bench) full() bool { return len(b.claims) >= 1024 }

// copy adds a fact to the bench. The caller holds the partition's lock.
func (b *bench) copy(p *Partition, id uint32) {
	f := p.facts.at(id)
	d := docket{id: id, key: p.key(f), from: len(b.claims)}
	for side, plot := range f.plots {
		b.unpack(p, p.claimsIn(plot))
		if shelved := p.shelvedIn(plot); len(shelved) > 0 {
			d.shelves[side].at, d.shelves[side].n = len(b.claims)-d.from, len(shelved)
			b.unpack(p, shelved)
		}
	}
	d.to = len(b.claims)
	b.cases = append(b.cases, d)
}

func (b *bench) unpack(p *Partition, held []claim) {
	from := len(b.claims)
	b.claims = slices.Grow(b.claims, len(held))[:from+len(held)]
	b.details = slices.Grow(b.details, len(held))[:from+len(held)]
	claims, details := b.claims[from:][:len(held)], b.details[from:][:len(held)]
	for i := range held {
		s, value := p.unpack(&held[i], &claims[i])
		detail := &details[i]
		detail.value, detail.extra, detail.homeOnly = value, 0, s.marks&isHomeOnly != 0
		if s.marks&hasExtra != 0 {
			e := p.extra(&held[i])
			told := retelling{p.lineage(&e), claims[i].Ref}
			if s.lineage != verdict.Bulletin { // else unpack has the name, which takes a lock that all partitions share
				told.bulletin = e.bulletin.name()
			}
			b.extras, b.lineages = append(b.extras, e), append(b.lineages, told)
			detail.extra = int32(len(b.extras))
		}
	}
}

// meetTellers notes what weighing needs of the tellers of the claims added since
// the last call. Tellers are seldom in the cache, and in a loop this short and
// this long the misses overlap.
func (b *bench) meetTellers() {
	claims, details := b.claims[b.met:], b.details[b.met:]
	known := b.picture.authorities.known()
	for i := range claims {
		t, d := claims[i].Teller, &details[i]
		if d.teller, d.authority = t.Hash, known.of(t); d.authority == 0 {
			d.authority = b.picture.authorities.learn(t)
			known = b.picture.authorities.known()
		}
	}
	b.met = len(b.claims)
}

// shareable returns a copy of a fact without its home-only claims.
func (b *bench) shareable(d docket) docket {
	from := len(b.claims)
	for i := d.from; i < d.to; i++ {
		if !b.details[i].homeOnly {
			b.claims, b.details = append(b.claims, b.claims[i]), append(b.details, b.details[i])
		}
	}
	d.from, d.to = from, len(b.claims)
	return d
}

// record returns the record behind claim i, with only the lineage of its Extra, and its ID.
func (b *bench) record(key answer.Key, i int) (record.Record, record.ID) {
	c, d := &b.claims[i], &b.details[i]
	r := record.Record{
		Thing: key.Thing, Attribute: key.Attribute, Teller: c.Teller, Seq: c.Seq, Value: c.Value,
		ObservedAt: c.Reading, Stamp: c.Stamp, Confidence: c.Confidence, HomeOnly: d.homeOnly,
	}
	if d.extra == 0 {
		return r, r.IDWith(record.ExtraDigest{})
	}
	if l := b.lineages[d.extra-1]; l != (retelling{}) {
		r.Extra = &record.Extra{Bulletin: l.bulletin, Repeats: l.repeats, Ruling: l.ruling, Cites: l.cites}
	}
	return r, r.IDWith(b.extras[d.extra-1].digest)
}

func (b *bench) decide(policy *verdict.Policy, d docket) verdict.Verdict {
	b.inHand = d
	return b.judge.Decide(policy, d.key.Thing, d.key.Attribute, b.claims[d.from:d.to], b.idOf)
}
