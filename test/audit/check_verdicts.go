package main

import (
	"slices"
	"strings"
	"time"
)

// The example treaty, as docs/treaty.md gives it.
const (
	window   = 10 * time.Minute
	halfLife = time.Hour
	// quickFade is the half-life of a number behind a more cautious one.
	quickFade = 10 * time.Minute
)

var (
	classWeights = map[string]int64{"unverified": 1, "routine": 2, "trained": 3, "professional": 5, "authoritative": 8}
	credible     = []string{"trained", "professional", "authoritative"}
)

func (c *checker) checkVerdicts() {
	for _, read := range c.Reads {
		if read.Kind == fact && len(read.Answer.Rows) > 0 {
			c.checkWeights(read)
			c.checkConflict(read)
			if !read.Answer.FromSummary { // whose inputs cannot be dated
				c.checkOrder(read)
			}
		}
	}
}

// fullWeight is an input's weight before it ages.
func fullWeight(row Row) int64 {
	if row.Confidence == 0 || row.Bulletin != "" {
		return classWeights[row.Class] * 1000
	}
	return classWeights[row.Class] * int64(row.Confidence) * 10
}

// checkWeights: a repeat weighs nothing, a bulletin counts once, and so does a source.
func (c *checker) checkWeights(read *Read) {
	witnesses := map[string]bool{}
	onlyRepeats := true
	for _, row := range read.Answer.Rows {
		if row.Repeats != nil || row.FromSummary && row.Role == "repeat" {
			c.expect(noEchoes, row.Weight == 0 && !row.counted(), "%v gives the repeat %s the role %s and weight %d", read, row.ID, row.Role, row.Weight)
			continue
		}
		onlyRepeats = false
		if !row.counted() {
			c.expect(noEchoes, row.Weight == 0, "%v gives %s the role %s but weight %d", read, row.ID, row.Role, row.Weight)
			continue
		}
		witness := text([]any{row.Network, row.Source})
		if row.Bulletin != "" {
			witness = text([]any{row.Bulletin, row.Value})
		}
		c.expect(noEchoes, !witnesses[witness] || row.Weight == 0 || splitsOneVote(read, row), "%v counts %s twice", read, witness)
		c.expect(noEchoes, row.Weight <= fullWeight(row), "%v gives %s, of class %s, weight %d", read, row.ID, row.Class, row.Weight)
		witnesses[witness] = witnesses[witness] || row.Weight > 0
	}
	c.expect(noEchoes, onlyRepeats == (read.Answer.Status == "hearsay"), "%v is %v, and having only repeats is %v", read, read.Answer.Status, onlyRepeats)
}

// splitsOneVote reports whether a row's source has one vote, divided among different values. That is
// right only while a graver report stands beside the source's entry in a summary, and the fact is queued.
func splitsOneVote(read *Read, of Row) bool {
	own := slices.DeleteFunc(slices.Clone(read.Answer.Rows), func(row Row) bool {
		return row.Network != of.Network || row.Source != of.Source || row.Bulletin != "" || row.Weight == 0
	})
	values, summarised := map[string]bool{}, 0
	for _, row := range own {
		if values[text(row.Value)] || row.Weight*int64(len(own)) > fullWeight(row) {
			return false
		}
		if values[text(row.Value)] = true; row.FromSummary {
			summarised++
		}
	}
	return of.Bulletin == "" && 0 < summarised && summarised < len(own) && slices.Contains(read.Answer.Reasons, "incomplete-summary")
}

// checkConflict: a tie is contested, and a credible hazard is never outvoted.
func (c *checker) checkConflict(read *Read) {
	a := read.Answer
	var witnesses []*Report
	for _, row := range a.Rows {
		report := c.byName[row.name(row.Seq)]
		if report == nil || !report.firstHand() {
			continue
		}
		witnesses = append(witnesses, report)
		hazard := row.Value == "closed" && (strings.HasPrefix(read.Thing, "bridge/") || strings.HasPrefix(read.Thing, "road/"))
		if hazard && row.counted() && row.Confidence == 0 && slices.Contains(credible, row.Class) && !c.answered(read, report) {
			c.expect(escalated, a.Value == "closed", "%v is %v as %v over the hazard %s", read, a.Status, a.Value, row.ID)
		}
	}
	if len(witnesses) != 2 || a.FromSummary || slices.ContainsFunc(a.Rows, func(row Row) bool { return row.Bulletin != "" }) {
		return
	}
	x, y := witnesses[0], witnesses[1]
	equals := x.Top && y.Top && x.Confidence == y.Confidence && x.Teller != y.Teller
	opposed := x.Value == "open" && y.Value == "closed" || x.Value == "closed" && y.Value == "open"
	if equals && opposed && (x.Made.True-y.Made.True).Abs() < window {
		c.expect(escalated, a.Status == "contested", "%v is %v, though two of the highest sources disagree", read, a.Status)
	}
}

// answered reports whether a hazard on a road may have been answered: any credible class can do that, after the window.
func (c *checker) answered(read *Read, hazard *Report) bool {
	return strings.HasPrefix(read.Thing, "road/") && slices.ContainsFunc(read.Answer.Rows, func(row Row) bool {
		if !row.counted() || !slices.Contains(credible, row.Class) || row.Confidence != 0 && row.Confidence < 50 {
			return false
		}
		report := c.byName[row.name(row.Seq)]
		if report == nil {
			return row.FromSummary
		}
		later := report.Made.True - hazard.Made.True
		return later+drift(later) > window
	})
}

// vote returns the weight of all that an input's witness says of its value. Only the heaviest of those inputs carries it.
func vote(read *Read, of Row) (weight int64) {
	for _, row := range read.Answer.Rows {
		sameWitness := row.Bulletin != "" && of.Bulletin != "" || row.Bulletin == of.Bulletin && row.Network == of.Network && row.Source == of.Source
		if sameWitness && row.Value == of.Value {
			weight += row.Weight
		}
	}
	return weight
}

// behindDeeper returns the most by which a depth may be older than a counted, greater one that it does not agree with.
func (c *checker) behindDeeper(read *Read, of Row) (lead time.Duration) {
	const hazardAt, tolerance, share = 30, 2, 0.1
	depth, isNumber := of.Value.(float64)
	for _, row := range read.Answer.Rows {
		deeper, _ := row.Value.(float64)
		agrees := (depth < hazardAt) == (deeper < hazardAt) && deeper-depth <= max(tolerance, share*deeper)
		if report := c.byName[row.name(row.Seq)]; isNumber && report != nil && row.counted() && depth >= 0 && deeper > depth && !agrees {
			lead = max(lead, report.Made.True-c.byName[of.name(of.Seq)].Made.True)
		}
	}
	return lead + drift(lead)
}

// checkOrder: an input is set aside or loses weight only if another truly was
// that much later, whatever any wall clock said.
func (c *checker) checkOrder(read *Read) {
	var newest time.Duration
	for _, row := range read.Answer.Rows {
		if report := c.byName[row.name(row.Seq)]; report != nil && row.counted() {
			newest = max(newest, report.Made.True)
		}
	}
	sharing := 0 // the bulletins are of one issuer, whose weight they divide
	for _, row := range read.Answer.Rows {
		if row.counted() && row.Bulletin != "" {
			sharing++
		}
	}
	for _, row := range read.Answer.Rows {
		report := c.byName[row.name(row.Seq)]
		if report == nil {
			continue
		}
		age := newest - report.Made.True
		most := age + drift(age)
		switch {
		case row.Role == "set-aside":
			c.expect(trueOrder, most > window, "%v sets %s aside, which is only %v older than the newest", read, row.ID, age)
		case row.counted():
			least := fullWeight(row) >> min(62, max(most/halfLife, c.behindDeeper(read, row)/quickFade))
			if row.Bulletin != "" {
				least /= int64(sharing)
			}
			c.expect(trueOrder, vote(read, row) >= least, "%v weighs %s at %d, not %d, though it is only %v older than the newest", read, row.ID, vote(read, row), least, age)
		}
	}
}

// checkAgreement: under one policy version, the same holdings give the same
// picture, and the same stamped inputs the same verdict, order and roles.
func (c *checker) checkAgreement() {
	type first struct {
		read   *Read
		answer string
	}
	firsts := map[string]first{}
	compare := func(read *Read, given, answer any) {
		key, got := text(given), text(answer)
		if f, seen := firsts[key]; seen {
			c.expect(sameAnswer, got == f.answer, "%v and %v differ: %.600s against %.600s", f.read, read, f.answer, got)
		} else {
			firsts[key] = first{read, got}
		}
	}
	for _, read := range c.Reads {
		a := read.Answer
		if a.FromSummary || read.Kind == status && a.onSummary() {
			c.expect(converges, !read.Final, "%v still rests on a summary", read)
			continue
		}
		switch read.Kind {
		case status:
			if compare(read, []any{a.Holdings, a.Policy}, []any{a.Counts, a.Picture}); a.Joint != "" {
				compare(read, []any{"joint", a.Holdings, a.Policy}, a.Joint)
			}
			if read.Final {
				compare(read, "at rest", state(read))
			}
		case fact:
			var inputs []string
			for _, row := range a.Rows {
				inputs = append(inputs, text([]any{row.ID, row.Era, row.Earliest, row.Latest}))
			}
			slices.Sort(inputs)
			compare(read, []any{inputs, a.Policy}, []any{a.Status, a.Value, a.Rows})
			if read.Final && !c.hasHomeOnly(read) {
				compare(read, Fact{read.Thing, read.Attribute}, []any{a.Status, a.Value, a.Rows})
			}
		case history:
			for _, row := range a.Rows {
				if read.Final {
					compare(read, row.name(row.Seq), []any{row.Era, row.Earliest, row.Latest})
				}
			}
		}
	}
}

func (c *checker) hasHomeOnly(read *Read) bool {
	return slices.ContainsFunc(c.byThing[read.Thing], func(r *Report) bool { return r.HomeOnly && r.Attribute == read.Attribute })
}

// checkQueues: at rest, each store's queue has its network's contested and ranked facts, once, and no other.
func (c *checker) checkQueues() {
	for _, list := range c.Reads {
		if list.Kind != queue {
			continue
		}
		listed := map[Fact]int{}
		for _, f := range list.Answer.Facts {
			listed[f]++
		}
		for _, read := range c.Reads {
			if read.Final && read.Kind == fact && read.Network == list.Network {
				got, want := listed[Fact{read.Thing, read.Attribute}], 0
				if read.Answer.Status == "contested" || read.Answer.Rank > 0 {
					want = 1
				}
				c.expect(escalated, got == want, "%v is %v, and is in the queue of %s %d times", read, read.Answer.Status, list.Store, got)
			}
		}
	}
}
