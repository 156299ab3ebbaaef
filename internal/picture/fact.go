package picture

import (
	"iter"
	"math"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/verdict"
)

// none ends a list of facts, and stands for no teller.
const none = math.MaxUint32

type thing struct {
	name  name
	first uint32 // its newest fact
	hash  uint32 // of name
}

// A fact is the claims on one attribute of a thing, and the last verdict on them.
type fact struct {
	plots     [2]plot
	thing     uint32
	attribute uint32 // a word
	next      uint32 // the thing's next fact

	lead        uint32 // the teller of the leading input, or none
	reportedBy  uint32 // that input's Latest in Unix seconds, or zero
	inputs      uint32
	leadSeq     uint64
	leadEra     record.Era
	hash        uint64 // of the verdict without home-only claims; zero if that leaves none
	changed     uint64 // the partition's count of changes when this last changed; zero until judged
	authorities uint64 // of the inputs; see authorities
	mant        int64  // of the value; a word if that is text
	exp         int16
	rank        uint16
	reasons     verdict.Reasons
	kind        record.Kind
	rule        verdict.Rule
	marks       uint8
}

// The marks of a fact.
const (
	isDirty        = 1 << iota // it is on the partition's dirty list
	spansEras                  // its verdict depends on crossings
	countsAsQueued             // it is among Totals.Contested
	showsHazard                // its value is one
	revealsHome                // one of its inputs is home-only
)

func (p *Partition) findThing(name string) (uint32, bool) {
	hash := hashText(name)
	for id := range p.thingIndex.candidates(hash) {
		if t := p.things.at(id); t.hash == hash && p.names.text(t.name) == name {
			return id, true
		}
	}
	return 0, false
}

// thingID finds or adds a thing.
func (p *Partition) thingID(name string) uint32 {
	if id, ok := p.findThing(name); ok {
		return id
	}
	id := p.things.add(thing{name: p.names.add(name), first: none, hash: hashText(name)})
	p.thingIndex.insert(id, func(id uint32) uint32 { return p.things.at(id).hash })
	return id
}

func (p *Partition) nameOf(thing uint32) string { return p.names.text(p.things.at(thing).name) }

func hashFact(thing, attribute uint32) uint32 {
	return hashNumber(uint64(thing)<<32 | uint64(attribute))
}

// listedFacts is how many of a thing's facts are found by walking its list. Any
// further down are in the fact index, which is therefore nearly empty.
const listedFacts = 4

func (p *Partition) findFact(thing uint32, attribute string) (uint32, bool) {
	id := p.things.at(thing).first
	for range listedFacts {
		if id == none || p.text(p.facts.at(id).attribute) == attribute {
			return id, id != none
		}
		id = p.facts.at(id).next
	}
	if word, ok := p.ids[attribute]; ok {
		for id := range p.factIndex.candidates(hashFact(thing, word)) {
			if f := p.facts.at(id); f.thing == thing && f.attribute == word {
				return id, true
			}
		}
	}
	return 0, false
}

// factID finds or adds a fact.
func (p *Partition) factID(thing uint32, attribute string) uint32 {
	if id, ok := p.findFact(thing, attribute); ok {
		return id
	}
	t := p.things.at(thing)
	t.first = p.facts.add(fact{thing: thing, attribute: p.hold(attribute), next: t.first, kind: record.Withdrawn})
	depth := 0
	for id := range p.factsOf(thing) {
		if depth++; depth > listedFacts {
			p.factIndex.insert(id, func(id uint32) uint32 { return hashFact(p.facts.at(id).thing, p.facts.at(id).attribute) })
			break
		}
	}
	if t.first%64 == 0 {
		p.escalated = append(p.escalated, 0)
	}
	if t.first%pageSize == 0 {
		p.newest = append(p.newest, 0)
	}
	return t.first
}

// factsOf yields a thing's facts, in an order that must reach no answer.
func (p *Partition) factsOf(thing uint32) iter.Seq2[uint32, *fact] {
	return func(yield func(uint32, *fact) bool) {
		for id := p.things.at(thing).first; id != none && yield(id, p.facts.at(id)); {
			id = p.facts.at(id).next
		}
	}
}

func (p *Partition) key(f *fact) answer.Key {
	return answer.Key{Thing: p.nameOf(f.thing), Attribute: p.text(f.attribute)}
}

// soil marks a fact's verdict as out of date.
func (p *Partition) soil(id uint32) {
	if f := p.facts.at(id); f.marks&isDirty == 0 {
		f.marks |= isDirty
		p.dirty = append(p.dirty, id)
	}
}

// touch tells the change feed of a fact.
func (p *Partition) touch(id uint32) {
	n := p.changes.Add(1)
	p.facts.at(id).changed, p.newest[id/pageSize] = n, n
}

func (f *fact) totals() Totals {
	if f.hash == 0 {
		return Totals{}
	}
	// The second half makes a chance cancellation among millions of facts no likelier than a collision.
	t := Totals{Digest: record.Sum{Hi: f.hash, Lo: f.hash * (f.hash>>32 | 1)}, Facts: 1}
	if f.marks&countsAsQueued != 0 {
		t.Contested = 1
	}
	return t
}
