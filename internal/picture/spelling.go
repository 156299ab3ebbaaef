package picture

import (
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/verdict"
)

// A Bookmark says how far OddNames has read a partition. Its zero value is the start.
type Bookmark struct {
	Things, Facts uint32
	Last          uint32 // the hash of the last thing read, by which another copy knows that it is not meant
}

// OddNames returns the names, of things and of attributes, that differ from their folded
// form, among those that came after a bookmark. It reads a bounded stretch at a time.
func (p *Partition) OddNames(from Bookmark) (things, attributes []string, next Bookmark) {
	const stretch = 4096
	p.mu.Lock()
	defer p.mu.Unlock()
	if from.Things > 0 && from.Things <= p.things.used && from.Facts <= p.facts.used && p.things.at(from.Things-1).hash == from.Last {
		next = from
	}
	for end := min(p.things.used, next.Things+stretch); next.Things < end; next.Things++ {
		if name := p.nameOf(next.Things); name != record.FoldThing(name) {
			things = append(things, name)
		}
		next.Last = p.things.at(next.Things).hash
	}
	seen := map[uint32]bool{}
	for end := min(p.facts.used, next.Facts+stretch); next.Facts < end; next.Facts++ {
		word := p.facts.at(next.Facts).attribute
		if name := p.text(word); name != record.Fold(name) && !seen[word] {
			attributes, seen[word] = append(attributes, name), true
		}
	}
	return things, attributes, next
}

// Holds reports whether anything was reported on a fact or, if the key has no attribute, on a thing.
func (p *Partition) Holds(key answer.Key) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	id, ok := p.findThing(key.Thing)
	if ok && key.Attribute != "" {
		_, ok = p.findFact(id, key.Attribute)
	}
	return ok
}

// HighestSeq returns the highest number under which a teller's session has reported on a fact.
func (p *Partition) HighestSeq(key answer.Key, teller *record.Teller) (seq uint64, reported bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	id, ok := p.findThing(key.Thing)
	if ok {
		id, ok = p.findFact(id, key.Attribute)
	}
	if !ok {
		return 0, false
	}
	var whole verdict.Claim
	for c := range p.claimsOf(p.facts.at(id)) {
		if record.TellerAt(c.teller).Session == teller.Session {
			p.unpack(c, &whole)
			seq, reported = max(seq, whole.Seq), true
		}
	}
	return seq, reported
}
