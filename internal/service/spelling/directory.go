package spelling

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// mostSpellings bounds the spellings that a write looks for, and so the work that one name can cause.
const mostSpellings = 8

// A directory lists the network's odd names, those that differ from their folded form,
// by that form. Twins hash to different partitions, so no one partition could find them.
type directory struct {
	used atomic.Bool // most networks have no odd name, and their writes take no lock
	// watched sums, for each partition, the plain names there that would be twins of odd ones. It is the same in every store that knows the same.
	watched [record.Partitions]atomic.Uint64

	mu         sync.RWMutex
	things     map[uint64]listing
	further    map[uint64]bool // the spellings after the first of each listing
	attributes map[uint64][]string
	facts      map[uint64]oddFact // by thing and folded attribute
	// twinned are the folded names of things that may have twins, or twin attributes.
	twinned map[string]bool
}

// A listing is the odd spellings of a thing.
type listing struct {
	spellings []string
	checked   bool // one is held, and its folded form has been looked for
}

// An oddFact is a fact whose attribute is odd.
type oddFact struct {
	spelling uint64
	checked  bool
}

func newDirectory() *directory {
	return &directory{
		things: map[uint64]listing{}, further: map[uint64]bool{}, attributes: map[uint64][]string{},
		facts: map[uint64]oddFact{}, twinned: map[string]bool{},
	}
}

var seed = maphash.MakeSeed()

func hash[T comparable](name T) uint64 { return maphash.Comparable(seed, name) }

// Folded returns what a key shares with its twins.
func Folded(key answer.Key) answer.Key {
	return answer.Key{Thing: record.FoldThing(key.Thing), Attribute: record.Fold(key.Attribute)}
}

// plainForms returns a key's thing in its folded form, and its fact with the attribute in its folded form.
func plainForms(key answer.Key) (thing, fact answer.Key) {
	folded := Folded(key)
	return answer.Key{Thing: folded.Thing}, answer.Key{Thing: key.Thing, Attribute: folded.Attribute}
}

// lone reports whether a thing's name is known to be the only spelling, and the one to use.
func (d *directory) lone(thing string) bool {
	folded := record.FoldThing(thing)
	if !d.used.Load() {
		return thing == folded
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	l := d.things[hash(folded)]
	if thing == folded {
		return l.spellings == nil
	}
	return l.checked && l.spellings[0] == thing && !d.twinned[folded] && thing == record.Tidy(thing)
}

// odd returns the odd spellings of a folded key's thing, and of its attribute.
func (d *directory) odd(folded answer.Key) (things, attributes []string) {
	if !d.used.Load() {
		return nil, nil
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.things[hash(folded.Thing)].spellings, d.attributes[hash(folded.Attribute)]
}

func choiceOf(folded, sent, own string, odd []string) *choice {
	spellings := append([]string{folded, sent, own}, odd[:min(len(odd), mostSpellings)]...)
	slices.Sort(spellings)
	return &choice{sent, own, slices.Compact(spellings)}
}

// concerns reports whether a plain key may be the twin of an odd one.
func (d *directory) concerns(key answer.Key) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	_, fact := d.facts[hash(key)]
	return fact || d.things[hash(key.Thing)].spellings != nil
}

// note takes in a key that is held, or is about to be. It reports whether
// the key is odd, and its plain forms have yet to be looked for.
func (d *directory) note(key answer.Key) (unchecked bool) {
	thing, fact := plainForms(key)
	if oddThing, oddAttribute := key.Thing != thing.Thing, key != fact; !oddThing && !oddAttribute && (!d.used.Load() || !d.concerns(key)) {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.used.Store(true)
	l := d.things[hash(thing.Thing)]
	twinned := l.spellings != nil && l.spellings[0] != key.Thing
	if key.Thing != thing.Thing {
		if unchecked = !l.checked; l.spellings == nil || twinned && !d.further[hash(key.Thing)] {
			if l.spellings = append(l.spellings, strings.Clone(key.Thing)); twinned {
				d.further[hash(key.Thing)] = true
			} else {
				d.watch(thing)
			}
			d.things[hash(thing.Thing)] = l
		}
	}
	f, known := d.facts[hash(fact)]
	twinned = twinned || known && f.spelling != hash(key.Attribute)
	if unchecked = unchecked || key != fact && !f.checked; key != fact && !known {
		d.facts[hash(fact)] = oddFact{spelling: hash(key.Attribute)}
		d.watch(fact)
		if others := d.attributes[hash(fact.Attribute)]; len(others) < mostSpellings && !slices.Contains(others, key.Attribute) {
			d.attributes[hash(fact.Attribute)] = append(slices.Clip(others), strings.Clone(key.Attribute))
		}
	}
	if twinned {
		d.twinned[strings.Clone(thing.Thing)] = true
	}
	return unchecked
}

func (d *directory) watch(plain answer.Key) {
	d.watched[record.PartitionOf(plain.Thing)].Add(xxh3.HashStringSeed(plain.Attribute, xxh3.HashString(plain.Thing)))
}

// check records that the plain forms of a key, which is held and has been noted, were looked for.
func (d *directory) check(key answer.Key) {
	thing, fact := plainForms(key)
	d.mu.Lock()
	defer d.mu.Unlock()
	if key.Thing != thing.Thing {
		d.things[hash(thing.Thing)] = listing{d.things[hash(thing.Thing)].spellings, true}
	}
	if key != fact {
		d.facts[hash(fact)] = oddFact{d.facts[hash(fact)].spelling, true}
	}
}

// kin returns every spelling of those of some things that may have twins.
func (d *directory) kin(keys []answer.Key) []string {
	if !d.used.Load() {
		return nil
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	some := map[string]bool{}
	for _, key := range keys {
		if folded := record.FoldThing(key.Thing); d.twinned[folded] {
			some[folded] = true
		}
	}
	return d.spellingsOf(some)
}

// allKin is kin of every thing.
func (d *directory) allKin() []string {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.spellingsOf(d.twinned)
}

func (d *directory) spellingsOf(folded map[string]bool) (things []string) {
	for name := range folded {
		things = append(append(things, name), d.things[hash(name)].spellings...)
	}
	return things
}
