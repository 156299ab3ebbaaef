// Package sameas decides which ids are one thing. It is pure. internal/model/sameas/README.md states the rules.
//
// A network says that two ids are the same or apart, or that one is a part of the other, or undoes that, in a record under each of
// them. Its statement of the highest generation stands, and no other network's clock matters. A Graph is the ids that
// one id leads to, by anyone's "same" or by spelling. Those on which every reporting network agrees
// are judged as one. The rest can only warn, and so can the parts and wholes of its Family.
package sameas

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

// A Say is what a statement says of a pair of ids, or a set of such.
type Say uint8

// What can be said.
const (
	Same Say = 1 << iota
	Apart
	Undo
	// Lapsed is any statement whose author has since been revoked or lost the class for it. It only warns.
	Lapsed
	// Part says that the id under which it stands is a part of the other, and Whole the reverse. Neither lapses, since both only warn.
	Part
	Whole
)

var words = map[string]Say{"same": Same, "apart": Apart, "undo": Undo, "part": Part, "whole": Whole}

// ParseSay returns the Say of a word that an officer may say of a pair, or false.
func ParseSay(word string) (Say, bool) { return words[word] &^ Whole, words[word]&^Whole != 0 }

// Reversed returns what is said as it stands under the pair's other id.
func (s Say) Reversed() Say { return s&^(Part|Whole) | s&Part<<1 | s&Whole>>1 }

// The boots of the records of statements. Each record is numbered by its generation.
const (
	Boot     = "entente:links"
	PartBoot = "entente:parts" // for Part and Whole
)

// MaxID bounds the bytes of a linked id after its kind, since it goes into an attribute.
const MaxID = 256 - len(record.LinkPrefix)

// A Statement is what stands of one network's word on a pair, under one of its ids.
// Officers who did not hear of each other can leave several Says, if no date tells them apart.
type Statement struct {
	Other      string // the pair's other id
	Network    string
	Says       Say
	Generation uint32
	Made       int64 // in Unix milliseconds of its network's timeline
	date       int64 // its record's own, which orders the words of one generation, or record.NoReading
	wasApart   bool  // a word of its generation that withheld the signature has lapsed
}

// Next returns the generation that replaces a statement.
func (s Statement) Next() uint32 { return min(s.Generation, math.MaxUint32-1) + 1 }

func cutKind(thing string) (kindAndSlash, id string) {
	n := strings.IndexByte(thing, '/') + 1
	return thing[:n], thing[n:]
}

// WithoutKind returns what follows the kind of an id, as a link attribute spells it.
func WithoutKind(thing string) string {
	_, id := cutKind(thing)
	return id
}

// Check says why two ids cannot be a pair.
func Check(a, b string) error {
	kindA, idA := cutKind(a)
	kindB, idB := cutKind(b)
	switch {
	case a == b:
		return fmt.Errorf("both ids are %.100q", a)
	case kindA != kindB:
		return fmt.Errorf("%.100q and %.100q are not of one kind", a, b)
	case idA == "" || idB == "":
		return fmt.Errorf("%.100q has no id after its kind", kindA)
	case max(len(idA), len(idB)) > MaxID:
		return fmt.Errorf("a linked id can have %d bytes after its kind", MaxID)
	}
	return nil
}

// Records returns those of a statement on a pair, without their stamps. The word is one that ParseSay takes, and the teller's boot is Boot.
// Its generation is own, unless it must be more to be at least next.
//
// Release 0.4.0 passes over "part" and "whole", and would go by an earlier "same". So they follow a word that it reads as
// a dispute, which joins nothing, and has the part warn the whole. They have a boot of their own, so that they do not replace that word's records.
func Records(pair [2]string, word string, next, own uint32, teller *record.Teller) (records []record.Record) {
	add := func(first, second string, generation uint32, teller *record.Teller) {
		records = append(records, Record(pair[0], pair[1], first, generation), Record(pair[1], pair[0], second, generation))
		records[len(records)-2].Teller, records[len(records)-1].Teller = teller, teller
	}
	if words[word] != Part {
		add(word, word, max(next, own), teller)
		return records
	}
	generation := max(Statement{Generation: next}.Next(), own)
	add("apart", "same", generation-1, teller)
	add("part", "whole", generation, record.Intern(teller.Network, teller.Source, PartBoot, teller.Authority, teller.Level))
	return records
}

// Record returns the record of a word under one id, without its teller and stamp.
func Record(thing, other, word string, generation uint32) record.Record {
	if generation > 1 {
		word += " " + strconv.FormatUint(uint64(generation), 10)
	}
	_, id := cutKind(other)
	return record.Record{Thing: thing, Attribute: record.LinkPrefix + id, Seq: uint64(generation), Value: record.TextValue(word), ObservedAt: record.NoReading}
}

func parse(v record.Value) (say Say, generation uint32) {
	word, number, numbered := strings.Cut(v.Text, " ")
	if v.Kind != record.Text {
		return 0, 0
	} else if !numbered {
		return words[word], 1
	} else if n, err := strconv.ParseUint(number, 10, 32); err == nil {
		return words[word], uint32(n)
	}
	return 0, 0
}

// LeastClass returns the class that may link things of a kind, in any member. That is the one that may rule on them.
func LeastClass(t *treaty.Treaty, kind string) (class int, anyone bool) {
	if t == nil {
		return 0, false
	}
	kind, _ = t.SpellKind(kind)
	if m := t.Mandate(kind); m != nil {
		return m.Class, true
	}
	return 0, false
}

// Other returns the id that a thing's link attribute names.
func Other(thing, attribute string) string {
	kind, _ := cutKind(thing)
	return kind + attribute[len(record.LinkPrefix):]
}

// Add takes the claims on one of a thing's link attributes into its statements.
func Add(statements []Statement, policy *verdict.Policy, thing, attribute string, n int, claim func(i int) *verdict.Claim) []Statement {
	other := Other(thing, attribute)
	if Check(thing, other) != nil {
		return statements
	}
	least, anyone := LeastClass(policy.Treaty, record.KindOf(thing))
	said := make([]Statement, 0, 4)
	for i := range n {
		c := claim(i)
		s := Statement{Other: other, Network: c.Teller.Network, date: c.Reading}
		if s.Says, s.Generation = parse(c.Value); s.Says == 0 || c.Marks != 0 && !c.Marks.IsClaim() {
			continue
		}
		origin, lost := lostWord(policy, c, n, claim)
		if lost {
			s.Network = origin
		} else if c.Lineage != verdict.FirstHand {
			continue
		}
		if s.Made = c.Reading / 1000; c.Reading == record.NoReading {
			s.Made = c.Stamp.Era.LabelMS(c.Stamp.Latest - 1)
		}
		if class, counts := policy.Counts(c.Teller); lost || !counts || policy.MayBeForged(c) || !anyone || int(class) < least {
			if s.lapse(); !lost && !everEmpowered(policy, record.KindOf(thing), c.Teller) {
				continue
			}
		}
		said = append(said, s)
	}
	slices.SortFunc(said, func(a, b Statement) int { return cmp.Compare(b.date, a.date) })
	for _, s := range said {
		statements = s.addTo(statements)
	}
	return statements
}

// lapse leaves a word that only warns. One of the last generation cannot be outranked, so it must not stand in another's way.
func (s *Statement) lapse() {
	if last := s.Generation == math.MaxUint32; last || s.Says&(Part|Whole) == 0 {
		s.Says, s.wasApart = Lapsed, s.Says != Same && !last
	}
}

// addTo takes the words on a pair from the latest date down.
func (s Statement) addTo(statements []Statement) []Statement {
	for i := len(statements) - 1; i >= 0 && statements[i].Other == s.Other; i-- {
		if held := &statements[i]; held.Network == s.Network {
			overtaken := s.date != record.NoReading && s.date < held.date && s.Generation < math.MaxUint32
			if held.Generation == s.Generation && !overtaken {
				held.Says, held.Made = held.Says|s.Says, max(held.Made, s.Made)
				held.wasApart = held.wasApart || s.wasApart
			} else if held.Generation < s.Generation {
				*held = s
			}
			if held.Says != Lapsed && !held.wasApart {
				held.Says &^= Lapsed // or the last generation of a thief's could never be replaced
			}
			return statements
		}
	}
	return append(statements, s)
}

func everEmpowered(policy *verdict.Policy, kind string, teller *record.Teller) bool {
	return empowers(policy.Treaty, kind, teller) || slices.ContainsFunc(policy.Earlier, func(t *treaty.Treaty) bool { return empowers(t, kind, teller) })
}
