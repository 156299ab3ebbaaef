package verdict

import (
	"cmp"
	"encoding/json"
	"math/bits"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
)

// An original is how a repeat names the observation that it retells.
type original struct {
	boot
	Seq     uint64
	Witness string
}

type boot struct{ Network, Source, Boot string }

func parseOriginal(ref string) (original, bool) {
	if o, ok := plainOriginal(ref); ok {
		return o, true
	}
	var o original
	if json.Unmarshal([]byte(ref), &o) != nil {
		return original{}, false
	}
	return o, true
}

// plainOriginal reads a reference as a store writes it, if its names needed no escapes. Every
// judgement reads all of a fact's repeats, and the general decoder takes twenty times as long.
func plainOriginal(ref string) (o original, ok bool) {
	name := func(before string) (text string) {
		rest, found := strings.CutPrefix(ref, before)
		text, ref, _ = strings.Cut(rest, `"`)
		ok = ok && found && !strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c == '\\' || c == utf8.RuneError })
		return text
	}
	ok = true
	o.Network = name(`{"network":"`)
	o.Source = name(`,"source":"`)
	o.Boot = name(`,"boot":"`)
	rest, begins := strings.CutPrefix(ref, `,"seq":`)
	end := max(strings.IndexAny(rest, ",}"), 0)
	digits := rest[:end]
	if ref = rest[end:]; ref != "}" {
		o.Witness = name(`,"witness":"`)
	}
	if !ok || !begins || ref != "}" || len(digits) > 1 && digits[0] == '0' {
		return o, false
	}
	seq, err := strconv.ParseUint(digits, 10, 64)
	o.Seq = seq
	return o, err == nil
}

// A holding is what the claims of an original's network show of it.
type holding struct {
	value record.Value // the most cautious of the inputs that have its name, or null
	marks Marks        // isEcho if its witness has a higher number
	frail bool         // one of those inputs can be superseded, and leave no higher number
}

// A search is the scratch space for finding originals.
type search struct {
	place     uint8 // of the id whose repeats are in hand
	anyPlace  bool  // a withdrawal under another id makes an echo too
	ownLater  bool  // a higher number under another id makes none
	repeats   []int32
	originals []original // of those
	sought    []sought   // each of them once, in order
	held      []holding
	sieve     []uint64 // a bit for the key of each
}

// A sought original has what has been found of it.
type sought struct {
	*original
	key uint32 // see keyOfBoot
	holding
}

func keyOfBoot(source, boot string) uint32 {
	return uint32(xxh3.HashString(source) + 3*xxh3.HashString(boot))
}

func (x *sought) compareWitness(key uint32, o *original) int {
	if x.key != key {
		return cmp.Compare(x.key, key)
	} else if x.boot != o.boot {
		return cmp.Or(strings.Compare(x.Network, o.Network), strings.Compare(x.Source, o.Source), strings.Compare(x.Boot, o.Boot))
	}
	return strings.Compare(x.Witness, o.Witness)
}

func (x *sought) compare(key uint32, o *original) int {
	if c := x.compareWitness(key, o); c != 0 {
		return c
	}
	return cmp.Compare(x.Seq, o.Seq)
}

// countsAsLater reports whether a claim's id is one under which a higher number makes an echo.
func (s *search) countsAsLater(c *Claim) bool { return !s.ownLater || c.Place() == s.place }

// find returns the place that an original has among those sought, or would have.
func (s *search) find(key uint32, o *original) (at int, found bool) {
	return sort.Find(len(s.sought), func(k int) int { return -s.sought[k].compare(key, o) })
}

// mayQueue reports whether a repeat's value could give the fact a reason: it is a warning, or some other value can be less cautious.
func (j *Judge) mayQueue(v record.Value) bool {
	said := j.rule.Read(v)
	return said.Sense.Warns() || j.rule.Restricts(&said)
}

// originalOf returns the original of a repeat that is not known to be an echo, if it names one.
func (j *Judge) originalOf(i int32) (o original, sought bool) {
	if e := &j.entries[i]; e.kind != repeat || e.echo || e.lapsed {
		return o, false
	}
	o, ok := parseOriginal(j.claims[i].Ref)
	own := j.nameOf(i)
	return o, ok && (j.claims[i].Marks != 0 || o.boot != own.boot || o.Seq != own.Seq)
}

// Strays returns, in order, the repeats under the first of a thing's ids that could queue it for lack of their
// originals, and those there that are no inputs. Here an original's withdrawal counts under any id.
// Its witness's higher number counts under another id only with anyLater.
func (j *Judge) Strays(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID, anyLater bool) (strays, spent []int) {
	j.begin(p, thing, attribute, claims, idOf)
	j.search.anyPlace, j.search.ownLater = true, !anyLater
	j.findEntries()
	for i := range claims {
		switch e := &j.entries[i]; {
		case claims[i].Lineage != Repeat || claims[i].Place() != 0:
		case !j.inputs[i].Role.IsInput():
			spent = append(spent, i)
		case e.kind == repeat && !e.echo:
			strays = append(strays, i)
		}
	}
	j.claims, j.idOf, j.search.anyPlace, j.search.ownLater = nil, nil, false, false
	return strays, spent
}

// findOriginals marks as echoes the repeats that their originals account for, here or by a row's word.
func (j *Judge) findOriginals() {
	for j.search.place = 0; j.findOriginalsUnder(j.search.place); j.search.place++ {
		continue
	}
}

// findOriginalsUnder takes the repeats under one of a thing's ids, and reports whether a later id may have any.
func (j *Judge) findOriginalsUnder(place uint8) (more bool) {
	s := &j.search
	s.repeats, s.originals = s.repeats[:0], s.originals[:0]
	answers := map[string]holding{}
	for _, i := range j.odd {
		if o, sought := j.originalOf(i); sought && j.claims[i].Place() == place {
			s.repeats, s.originals = append(s.repeats, i), append(s.originals, o)
		} else if sought && j.claims[i].Place() > place {
			more = true
		}
		// A network can vouch only for its own reports.
		if c := &j.claims[i]; c.Marks&answersOriginal != 0 && (c.Marks&isEcho == 0 || s.countsAsLater(c)) {
			if o, _ := parseOriginal(c.Ref); o.Network == c.Teller.Network {
				answers[c.Ref] = holding{value: c.Value, marks: c.Marks}
			}
		}
	}
	for k, held := range j.holds(s.originals) {
		j.account(s.repeats[k], held)
		if answer, given := answers[j.claims[s.repeats[k]].Ref]; given {
			j.account(s.repeats[k], answer)
		}
	}
	return more
}

// account compares a repeat with what is held of its original. One that says something else was edited or misnumbered.
// Another witness's higher number is no sign that the original has come, even if the repeat names no witness.
func (j *Judge) account(i int32, held holding) {
	e, said, original := &j.entries[i], j.rule.Read(j.claims[i].Value), j.rule.Read(held.value)
	e.echo, e.frail = e.echo || held.marks&isEcho != 0 || j.rule.Agrees(&said, &original), held.frail
}

// holds returns what the inputs show of each original. Only a first-hand report or a listing
// counts as a higher number, since only so is the answer the same after pruning.
func (j *Judge) holds(originals []original) []holding {
	s, null := &j.search, record.Value{Kind: record.Withdrawn}
	s.sought, s.held = s.sought[:0], s.held[:0]
	words := uint32(1) << bits.Len(uint(len(originals)/2))
	s.sieve = append(s.sieve[:0], make([]uint64, words)...)
	for k := range originals {
		key := keyOfBoot(originals[k].Source, originals[k].Boot)
		s.sought = append(s.sought, sought{&originals[k], key, holding{value: null}})
		s.sieve[key/64&(words-1)] |= 1 << (key % 64)
	}
	slices.SortFunc(s.sought, func(x, y sought) int { return x.compare(y.key, y.original) })
	s.sought = slices.CompactFunc(s.sought, func(x, y sought) bool { return x.compare(y.key, y.original) == 0 })
	for i := 0; i < len(j.claims) && len(originals) > 0; i++ {
		if c, key := &j.claims[i], j.now.standings[i].bootKey(); s.sieve[key/64&(words-1)]>>(key%64)&1 != 0 && j.inputs[i].Role != RoleSuperseded && c.Marks == 0 && c.Lineage != Doubt {
			j.noteHeld(int32(i), key)
		}
	}
	for k := len(s.sought) - 1; k > 0; k-- {
		if x := &s.sought[k]; x.marks == isEcho && s.sought[k-1].compareWitness(x.key, x.original) == 0 {
			s.sought[k-1].marks = isEcho
		}
	}
	for k := range originals {
		at, _ := s.find(keyOfBoot(originals[k].Source, originals[k].Boot), &originals[k])
		held := s.sought[at].holding
		if held.marks == isEcho {
			held = holding{value: null, marks: isEcho}
		}
		s.held = append(s.held, held)
	}
	return s.held
}

// noteHeld enters a claim at the originals that have its name, and at the last of its witness that has a lower number.
func (j *Judge) noteHeld(i int32, key uint32) {
	s, c, name := &j.search, &j.claims[i], j.nameOf(i)
	if c.Value.Kind == record.Withdrawn && c.Place() != s.place && !s.anyPlace {
		return
	}
	enter := func(x *sought) {
		if x.value.Kind == record.Withdrawn || new(j.rule.Read(c.Value)).Compare(new(j.rule.Read(x.value))) < 0 {
			x.value = j.rule.Read(c.Value).Value
		}
		x.frail = x.frail || c.Lineage != FirstHand || x.Witness != c.Teller.WitnessName
	}
	at, found := s.find(key, &name)
	if found {
		enter(&s.sought[at])
	}
	if at > 0 && s.countsAsLater(c) && s.sought[at-1].compareWitness(key, &name) == 0 && (c.Lineage == FirstHand || c.feed() != "" && strings.HasPrefix(name.Boot, record.ListBoot)) {
		s.sought[at-1].marks = isEcho
	}
	if name.Witness == "" {
		return
	}
	name.Witness = ""
	if at, found := s.find(key, &name); found {
		enter(&s.sought[at])
	}
}

func (j *Judge) nameOf(i int32) original {
	t := j.claims[i].Teller
	return original{boot{t.Network, t.Source, t.Boot}, j.claims[i].Seq, t.WitnessName}
}
