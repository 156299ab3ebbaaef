package verdict

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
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
}

// A search is the scratch space for finding originals.
type search struct {
	repeats   []int32
	originals []original // of those
	sought    []uint64   // the SourceKey of each, sorted
	sessions  []uint64   // the SessionKey of each claim
	held      []holding
}

// mayQueue reports whether a repeat's value could give the fact a reason: it is a warning, or some other value can be less cautious.
func (j *Judge) mayQueue(v record.Value) bool {
	sense := j.rule.Sense(v)
	return sense.Warns() || sense == treaty.Clear && j.rule.Graded() && !j.rule.AllClear(v)
}

// originalOf returns the original of a repeat that is not known to be an echo, if it names one.
func (j *Judge) originalOf(i int32) (o original, sought bool) {
	if e := &j.entries[i]; e.kind != repeat || e.echo {
		return o, false
	}
	o, ok := parseOriginal(j.claims[i].Ref)
	own := j.nameOf(i)
	return o, ok && (j.claims[i].Marks != 0 || o.boot != own.boot || o.Seq != own.Seq)
}

// findOriginals marks as echoes the repeats that their originals account for, here or by a row's word.
func (j *Judge) findOriginals() {
	s := &j.search
	s.repeats, s.originals = s.repeats[:0], s.originals[:0]
	answers := map[string]holding{}
	for _, i := range j.odd {
		if o, sought := j.originalOf(i); sought {
			s.repeats, s.originals = append(s.repeats, i), append(s.originals, o)
		}
		// A network can vouch only for its own reports.
		if c := &j.claims[i]; c.Marks&answersOriginal != 0 {
			if o, _ := parseOriginal(c.Ref); o.Network == c.Teller.Network {
				answers[c.Ref] = holding{c.Value, c.Marks}
			}
		}
	}
	for k, held := range j.holds(s.originals) {
		j.account(s.repeats[k], held)
		if answer, given := answers[j.claims[s.repeats[k]].Ref]; given {
			j.account(s.repeats[k], answer)
		}
	}
}

// account compares a repeat with what is held of its original. One that says something else was edited or misnumbered.
// Another witness's higher number is no sign that the original has come, even if the repeat names no witness.
func (j *Judge) account(i int32, held holding) {
	e, said, original := &j.entries[i], j.rule.Read(j.claims[i].Value), j.rule.Read(held.value)
	e.echo = e.echo || held.marks&isEcho != 0 || j.rule.Agrees(&said, &original)
}

// holds returns what the inputs show of each original. Only a first-hand report or a listing
// counts as a higher number, since only so is the answer the same after pruning.
func (j *Judge) holds(originals []original) []holding {
	s := &j.search
	s.sought, s.held = s.sought[:0], s.held[:0]
	for k := range originals {
		s.sought = append(s.sought, record.SourceKey(originals[k].Source))
	}
	slices.Sort(s.sought)
	resize(&s.sessions, len(j.claims))
	for i := range s.sessions { // by itself, so that the cache misses overlap
		s.sessions[i] = j.claims[i].Teller.SessionKey
	}
	values, highest := map[original]treaty.Reading{}, map[original]uint64{}
	for i, session := range s.sessions {
		c, key := &j.claims[i], session>>record.BootKeyBits<<record.BootKeyBits
		if _, named := slices.BinarySearch(s.sought, key); !named || j.inputs[i].Role == RoleSuperseded || c.Marks != 0 || c.Lineage == Doubt {
			continue
		}
		name, said := j.nameOf(int32(i)), j.rule.Read(c.Value)
		for _, as := range [...]original{name, {boot: name.boot, Seq: name.Seq}} {
			if held, known := values[as]; !known || said.Compare(&held) < 0 {
				values[as] = said
			}
		}
		if name.Seq = 0; c.Lineage == FirstHand || c.feed() != "" && strings.HasPrefix(c.Teller.Boot, record.ListBoot) {
			highest[name] = max(highest[name], c.Seq)
		}
	}
	for _, o := range originals {
		held := holding{value: record.Value{Kind: record.Withdrawn}}
		if said, known := values[o]; highest[original{boot: o.boot, Witness: o.Witness}] > o.Seq {
			held.marks = isEcho
		} else if known {
			held.value = said.Value
		}
		s.held = append(s.held, held)
	}
	return s.held
}

func (j *Judge) nameOf(i int32) original {
	t := j.claims[i].Teller
	return original{boot{t.Network, t.Source, t.Boot}, j.claims[i].Seq, t.WitnessName}
}
