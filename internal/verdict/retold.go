package verdict

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"entente/internal/record"
	"entente/internal/treaty"
)

// doubtTakenBack lists the tellings by which a session took back a bulletin's warning or restriction, if it has told that
// again since. It reads superseded tellings too, but only the first and last of each value, which a store keeps.
func (j *Judge) doubtTakenBack(session []int32) {
	slices.SortStableFunc(session, func(x, y int32) int { return strings.Compare(j.claims[x].Ref, j.claims[y].Ref) })
	var named []int32
	for rest := session; len(rest) > 0; {
		named, rest = j.cut(rest, func(a, b *Claim) bool { return a.Ref == b.Ref })
		if len(named) > 2 && j.claims[named[0]].feed() == "" {
			j.doubtTakenBackOf(named)
		}
	}
}

// doubtTakenBackOf takes a session's tellings of one name, from the highest number down.
func (j *Judge) doubtTakenBackOf(named []int32) {
	firstWarning, lastWarning := uint64(math.MaxUint64), uint64(0)
	warners, first, last := map[*record.Teller]bool{}, map[record.Value]uint64{}, map[record.Value]uint64{}
	for _, i := range named {
		c := &j.claims[i]
		first[c.Value] = c.Seq
		if last[c.Value] = max(last[c.Value], c.Seq); j.rule.Sense(c.Value).Warns() {
			firstWarning, lastWarning = c.Seq, max(lastWarning, c.Seq)
			warners[c.Teller] = cmp.Or(warners[c.Teller], c.Seq == lastWarning)
		}
	}
	// Only the last word counts as a restriction, or each number of a wavering series would queue the fact.
	word := &j.claims[named[0]]
	said := j.rule.Read(word.Value)
	restricts := j.rule.Graded() && said.Sense == treaty.Clear &&
		!slices.ContainsFunc(named, func(i int32) bool {
			c := &j.claims[i]
			return c.Seq == word.Seq && (c.Value != word.Value || c.Teller != word.Teller)
		})
	for _, i := range named {
		c := &j.claims[i]
		between := func(from, to uint64) bool { return from < last[c.Value] && last[c.Value] < to }
		if warners[c.Teller] && between(firstWarning, lastWarning) && !j.rule.Sense(c.Value).Warns() ||
			restricts && c.Teller == word.Teller && between(first[word.Value], word.Seq) && j.outranks(&said, new(j.rule.Read(c.Value))) {
			j.doubted = append(j.doubted, doubted{i, ReadsLater})
		}
	}
}

// doubtOldEchoes takes a session's tellings of one name, from the highest number down. The highest is not its last word
// if it is provably the older, so it does not undo what the session had told again.
func (j *Judge) doubtOldEchoes(named []int32) {
	if !j.rule.Graded() || !j.hasTwoValues(named) {
		return
	}
	word, lasts := j.wordBehindEcho(named)
	if word < 0 {
		return
	}
	last := map[record.Value]uint64{}
	for _, i := range lasts {
		last[j.claims[i].Value] = j.claims[i].Seq
	}
	w := &j.claims[word]
	said := j.rule.Read(w.Value)
	lifts := func(i int32) bool { return j.outranks(&said, new(j.rule.Read(j.claims[i].Value))) }
	alike := slices.DeleteFunc(slices.Clone(named), func(i int32) bool { return j.claims[i].Value != w.Value })
	from := j.claims[alike[len(alike)-1]].Seq
	if from == w.Seq {
		return
	}
	if first, told := j.firstByLevel(alike)[w.Teller.Level]; told && j.addsNothingTo(word, first) {
		j.doubted = append(j.doubted, doubted{word, ReadsLater})
	}
	for _, i := range named {
		if c := &j.claims[i]; j.inputs[i].Role == undecided && c.Teller == w.Teller && last[c.Value] > from && lifts(i) && !j.rule.Sense(c.Value).Warns() {
			j.doubted = append(j.doubted, doubted{i, ReadsLater})
		}
	}
}

// doubtOldEchoesAfterRestart takes a witness's tellings of one name, by session: what one has told again, another may have told first.
func (j *Judge) doubtOldEchoesAfterRestart(named []int32) {
	if !j.rule.Graded() || !j.hasTwoValues(named) {
		return
	}
	alike, firsts := map[record.Value][]int32{}, map[record.Value]map[string]int32{}
	for _, i := range named {
		alike[j.claims[i].Value] = append(alike[j.claims[i].Value], i)
	}
	for value, tellings := range alike {
		firsts[value] = j.firstByLevel(tellings)
	}
	var session []int32
	for rest := named; len(rest) > 0; {
		session, rest = j.cut(rest, sameSession)
		if word, _ := j.wordBehindEcho(session); word >= 0 && j.inputs[word].Role == undecided {
			w := &j.claims[word]
			if first, told := firsts[w.Value][w.Teller.Level]; told && j.addsNothingTo(word, first) {
				j.doubted = append(j.doubted, doubted{word, ReadsLater})
			}
		}
	}
}

// wordBehindEcho returns a session's lasts of one name, and the newest of them if a higher number would lift it, or else -1.
func (j *Judge) wordBehindEcho(named []int32) (word int32, lasts []int32) {
	lasts = slices.SortedFunc(maps.Keys(j.lastTellings(named)), func(x, y int32) int {
		if c := j.byStream(x, y); c != 0 {
			return c
		}
		return j.compareTwins(x, y)
	})
	word = -1
	for _, i := range lasts {
		if word < 0 || j.eras.lead(&j.entries[i].span, &j.entries[word].span) > 0 {
			word = i
		}
	}
	if word < 0 || j.claims[word].Value.Kind == record.Withdrawn || !slices.ContainsFunc(lasts, func(i int32) bool {
		c, w := &j.claims[i], &j.claims[word]
		return c.Seq > w.Seq && j.outranks(new(j.rule.Read(w.Value)), new(j.rule.Read(c.Value)))
	}) {
		return -1, lasts
	}
	return word, lasts
}

// outranks is Graver, but for null: to withdraw a restriction or a limit is to lift it.
func (j *Judge) outranks(x, y *treaty.Reading) bool {
	switch {
	case x.Sense == treaty.NoValue:
		return j.rule.AllClear(y.Value)
	case y.Sense == treaty.NoValue:
		return !j.rule.AllClear(x.Value)
	}
	return x.Graver(y)
}

// flagTellings ends steps 3.9 and 3.10. What is told again may be old and replayed, so these stay in sight.
func (j *Judge) flagTellings(superseded bool) {
	for _, d := range j.doubted {
		if in := &j.inputs[d.claim]; in.Role == undecided || superseded && in.Role == RoleSuperseded {
			in.Role, in.Flags, j.entries[d.claim].doubt = RoleReplaced, in.Flags|d.flag, d.flag
		}
	}
}
