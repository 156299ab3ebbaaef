package verdict

import (
	"cmp"
	"encoding/json"
	"slices"
	"sort"
	"strconv"
	"strings"
	"unicode/utf8"

	"entente/internal/record"
)

// An original is how a repeat names the observation that it retells.
type original struct {
	boot
	Seq uint64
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
	digits, begins := strings.CutPrefix(ref, `,"seq":`)
	digits, ends := strings.CutSuffix(digits, "}")
	if !ok || !begins || !ends || len(digits) > 1 && digits[0] == '0' {
		return o, false
	}
	seq, err := strconv.ParseUint(digits, 10, 64)
	o.Seq = seq
	return o, err == nil
}

// A keyed is an original with the SourceKey of its source, which tells most apart with no look at their names.
type keyed struct {
	key uint64
	original
}

func compareKeyed(a, b keyed) int {
	switch {
	case a.key != b.key:
		return cmp.Compare(a.key, b.key)
	case a.Boot != b.Boot:
		return strings.Compare(a.Boot, b.Boot)
	case a.boot != b.boot:
		return cmp.Or(strings.Compare(a.Source, b.Source), strings.Compare(a.Network, b.Network))
	}
	return cmp.Compare(a.Seq, b.Seq)
}

// A search is the scratch space for finding originals.
type search struct {
	repeats            []int32
	originals          []original // of those
	keys, sought       []uint64   // the SourceKey of each; and the same, sorted
	sessions           []uint64   // the SessionKey of each claim
	warning, firstHand []keyed    // the inputs of those sources
	held               []bool
}

// originalOf returns the original of a repeat that is not known to be an echo, if it names one.
func (j *Judge) originalOf(i int32) (o original, sought bool) {
	if e := &j.entries[i]; e.kind != repeat || e.echo {
		return o, false
	}
	o, ok := parseOriginal(j.claims[i].Ref)
	return o, ok && (j.claims[i].Marks != 0 || o != j.nameOf(i))
}

// findOriginals marks as echoes the repeats whose original is held, here or by a row's word.
func (j *Judge) findOriginals() {
	s := &j.search
	s.repeats, s.originals = s.repeats[:0], s.originals[:0]
	var vouched []string
	for _, i := range j.odd {
		if o, sought := j.originalOf(i); sought {
			s.repeats, s.originals = append(s.repeats, i), append(s.originals, o)
		}
		if c := &j.claims[i]; c.Marks&answersOriginal != 0 && c.Marks&isEcho != 0 {
			// A network can vouch only for its own reports.
			if o, _ := parseOriginal(c.Ref); o.Network == c.Teller.Network {
				vouched = append(vouched, c.Ref)
			}
		}
	}
	elsewhere := setOf(vouched)
	for k, held := range j.holds(s.originals) {
		j.entries[s.repeats[k]].echo = held || elsewhere[j.claims[s.repeats[k]].Ref]
	}
}

// holds reports of each original whether it is an input, or a later first-hand report or
// listing of that boot is. One that gives no warning is no original of a repeat that does, which was edited or
// misnumbered. Only so is the answer the same after pruning.
func (j *Judge) holds(originals []original) []bool {
	s := &j.search
	s.keys, s.warning, s.firstHand, s.held = s.keys[:0], s.warning[:0], s.firstHand[:0], s.held[:0]
	for k := range originals {
		s.keys = append(s.keys, record.SourceKey(originals[k].Source))
	}
	s.sought = append(s.sought[:0], s.keys...)
	slices.Sort(s.sought)
	resize(&s.sessions, len(j.claims))
	for i := range s.sessions { // by itself, so that the cache misses overlap
		s.sessions[i] = j.claims[i].Teller.SessionKey
	}
	for i, session := range s.sessions {
		c, key := &j.claims[i], session>>record.BootKeyBits<<record.BootKeyBits
		if _, named := slices.BinarySearch(s.sought, key); !named || j.inputs[i].Role == RoleSuperseded || c.Marks != 0 || c.Lineage == Doubt {
			continue
		}
		if j.rule.Sense(c.Value).Warns() {
			s.warning = append(s.warning, keyed{key, j.nameOf(int32(i))})
		}
		if c.Lineage == FirstHand || c.feed() != "" && strings.HasPrefix(c.Teller.Boot, record.ListBoot) {
			s.firstHand = append(s.firstHand, keyed{key, j.nameOf(int32(i))})
		}
	}
	slices.SortFunc(s.warning, compareKeyed)
	slices.SortFunc(s.firstHand, compareKeyed)
	for k := range originals {
		o := keyed{s.keys[k], originals[k]}
		_, held := slices.BinarySearchFunc(s.warning, o, compareKeyed)
		if !held {
			next := sort.Search(len(s.firstHand), func(k int) bool { return compareKeyed(s.firstHand[k], o) > 0 })
			held = next < len(s.firstHand) && s.firstHand[next].boot == o.boot
		}
		s.held = append(s.held, held)
	}
	return s.held
}

func (j *Judge) nameOf(i int32) original {
	t := j.claims[i].Teller
	return original{boot{t.Network, t.Source, t.Boot}, j.claims[i].Seq}
}
