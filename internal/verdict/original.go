package verdict

import (
	"encoding/json"
	"strings"
)

// An original is how a repeat names the observation that it retells.
type original struct {
	boot
	Seq uint64
}

type boot struct{ Network, Source, Boot string }

func parseOriginal(ref string) (o original, ok bool) {
	if json.Unmarshal([]byte(ref), &o) != nil {
		return original{}, false
	}
	return o, true
}

// parsedOriginals remembers parseOriginal, since a busy fact's repeats are read at each judgement.
type parsedOriginals map[string]*original

func (all *parsedOriginals) original(ref string) (original, bool) {
	const most, longest = 4096, 512
	if len(ref) > longest {
		return parseOriginal(ref)
	}
	known, seen := (*all)[ref]
	if !seen {
		if *all == nil || len(*all) == most {
			*all = parsedOriginals{}
		}
		if o, ok := parseOriginal(ref); ok {
			known = &o
		}
		(*all)[strings.Clone(ref)] = known
	}
	if known == nil {
		return original{}, false
	}
	return *known, true
}

// originalOf returns the original of a repeat that is not known to be an echo, if it names one.
func (j *Judge) originalOf(i int32) (o original, sought bool) {
	if e := &j.entries[i]; e.kind != repeat || e.echo {
		return o, false
	}
	o, ok := j.parsed.original(j.claims[i].Ref)
	return o, ok && (j.claims[i].Marks != 0 || o != j.nameOf(i))
}

// findOriginals marks as echoes the repeats whose original is held, here or by a row's word.
func (j *Judge) findOriginals() {
	var repeats []int32
	var originals []original
	var vouched []string
	for _, i := range j.odd {
		if o, sought := j.originalOf(i); sought {
			repeats, originals = append(repeats, i), append(originals, o)
		}
		if c := &j.claims[i]; c.Marks&answersOriginal != 0 && c.Marks&isEcho != 0 {
			// A network can vouch only for its own reports.
			if o, _ := parseOriginal(c.Ref); o.Network == c.Teller.Network {
				vouched = append(vouched, c.Ref)
			}
		}
	}
	elsewhere := setOf(vouched)
	for k, held := range j.holds(originals) {
		j.entries[repeats[k]].echo = held || elsewhere[j.claims[repeats[k]].Ref]
	}
}

// holds reports of each original whether it is an input, or a later first-hand report of that
// boot is. One that gives no warning is no original of a repeat that does, which was edited or
// misnumbered. Only so is the answer the same after pruning.
func (j *Judge) holds(originals []original) []bool {
	sources := map[string]bool{}
	for _, o := range originals {
		sources[o.Source] = true
	}
	warns, highest := map[original]bool{}, map[boot]uint64{}
	for i := range j.claims {
		if c := &j.claims[i]; j.inputs[i].Role != RoleSuperseded && c.Marks == 0 && sources[c.Teller.Source] {
			o := j.nameOf(int32(i))
			if warns[o] = warns[o] || j.rule.Sense(c.Value).Warns(); c.Lineage == FirstHand {
				highest[o.boot] = max(highest[o.boot], o.Seq)
			}
		}
	}
	held := make([]bool, len(originals))
	for k, o := range originals {
		held[k] = warns[o] || highest[o.boot] > o.Seq
	}
	return held
}

func (j *Judge) nameOf(i int32) original {
	t := j.claims[i].Teller
	return original{boot{t.Network, t.Source, t.Boot}, j.claims[i].Seq}
}
