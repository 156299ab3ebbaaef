package check

import (
	"fmt"
	"maps"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A Glimpse is what a network said of one thing in the course of a merge, once it claimed to have the picture.
type Glimpse struct {
	Stage, Thing string
	Facts        map[string]Outline // by attribute

	// The answer owes each network's reports that were made before this true time,
	// and can know of none made after EndedMS.
	OwedMS  map[string]int64
	EndedMS int64

	PolicyVersion string
	Summarised    bool
	Orders        []Order `cbor:"-"` // the network's, just before and after
}

// An Outline is the part of a verdict that the history must not change.
type Outline struct {
	Status, Rule        string
	Value               record.Value
	Rank                int
	Support, Opposition int64
	Votes               []Vote // on the first page of inputs
	// CutAt is the last input of that page, if votes may follow it. They are listed by role, and then from the heaviest down.
	CutAt *Vote
}

// A Vote is an input with some weight: who said so.
type Vote struct {
	Network, Authority, Level, Source, Role string
	Weight                                  int64
}

// OutlineOf returns the outline of a network's verdict.
func OutlineOf(v *answer.Verdict) Outline {
	o := Outline{Status: v.Status, Rule: v.Rule, Value: v.Value, Rank: v.Rank, Support: v.Support, Opposition: v.Opposition}
	for _, in := range v.Inputs {
		if in.Weight > 0 {
			o.Votes = append(o.Votes, Vote{in.Network, in.Authority, in.Level, in.Source, in.Role, in.Weight})
		}
	}
	if v.NextOffset > 0 {
		// Counted inputs come first, so a page that ends in another role has every vote.
		if last := v.Inputs[len(v.Inputs)-1]; last.Role == "supports" || last.Role == "opposes" {
			o.CutAt = &Vote{Role: last.Role, Weight: last.Weight}
		}
	}
	return o
}

func (o Outline) String() string {
	return fmt.Sprintf("%s %v by %s, rank %d, weighing %d against %d", o.Status, o.Value, o.Rule, o.Rank, o.Support, o.Opposition)
}

// GlimpseFigures count the facts that were read in the course of a merge.
type GlimpseFigures struct {
	Compared   int64 `json:"compared"`
	Summarised int64 `json:"on_a_summary"` // of those compared
	InFlight   int64 `json:"in_flight"`    // not compared, since a report on the fact may or may not have arrived
}

// Add counts those of g too.
func (f *GlimpseFigures) Add(g GlimpseFigures) {
	f.Compared, f.Summarised, f.InFlight = f.Compared+g.Compared, f.Summarised+g.Summarised, f.InFlight+g.InFlight
}

// reviewGlimpses compares each glimpse of a fact with what the reports that it owed now give.
func (a *Audit) reviewGlimpses(f *fact, final *answer.Fact, into *Findings) {
	for _, g := range a.Glimpses[f.Thing] {
		var owed []Held
		inFlight := false
		for _, h := range f.held {
			if when := a.Truth.When(&h.Observation); when.Storm || when.TrueMS < g.OwedMS[h.Network] {
				owed = append(owed, h)
			} else if when.TrueMS <= g.EndedMS {
				inFlight = true
			}
		}
		if inFlight {
			into.Glimpsed.InFlight++
			continue
		}
		if into.Glimpsed.Compared++; g.Summarised {
			into.Glimpsed.Summarised++
		}
		var same *answer.Verdict
		if len(owed) == len(f.held) && g.PolicyVersion == final.PolicyVersion {
			same = &final.Verdict
		}
		if how := a.faultOf(g, f.Attribute, owed, same); how != "" && len(into.Premature) < maxProblems {
			into.Premature = append(into.Premature, fmt.Sprintf("the %s was claimed while %s %s %s", g.Stage, f.Thing, f.Attribute, how))
		}
	}
}

// faultOf says what was wrong with a glimpse of one fact, or returns "". The finished
// merge's own verdict is given if it rests on the same reports and policy.
func (a *Audit) faultOf(g Glimpse, attribute string, owed []Held, finished *answer.Verdict) (how string) {
	seen, shown := g.Facts[attribute]
	switch {
	case shown && len(owed) == 0:
		return "was shown before anybody had reported on it"
	case len(owed) == 0:
		return ""
	case !shown:
		return fmt.Sprintf("was missing, with its %d reports", len(owed))
	}
	if finished != nil {
		if want := OutlineOf(finished); seen.String() != want.String() {
			return fmt.Sprintf("was %v; the finished merge says %v", seen, want)
		}
	}
	for _, order := range g.Orders {
		model := a.Model
		model.Order = order
		if how = model.Decide(owed).differsInOutline(seen); how == "" {
			break
		}
	}
	return how
}

// invented names the glimpsed facts on which nobody ever reported.
func (a *Audit) invented() (problems []string) {
	for thing, glimpses := range a.Glimpses {
		for _, g := range glimpses {
			for _, attribute := range slices.Sorted(maps.Keys(g.Facts)) {
				if a.facts[answer.Key{Thing: thing, Attribute: attribute}] == nil {
					problems = append(problems, fmt.Sprintf("the %s had %s %s, on which nobody reported", g.Stage, thing, attribute))
				}
			}
		}
	}
	return problems
}

func (v Verdict) differsInOutline(got Outline) string {
	if got.Status != v.Status || got.Rule != v.Rule || got.Value != v.Value || !v.allowsRank(got.Rank) {
		return fmt.Sprintf("was %v; the model says %s %v by %s, rank %d", got, v.Status, v.Value, v.Rule, v.Rank)
	}
	votes, voters := map[Vote]int{}, where(v.inputs, func(c *claim) bool { return c.weight > 0 })
	for _, c := range voters {
		votes[Vote{c.Network, c.Authority, c.Level, c.Source, c.role, c.weight}]++
	}
	for _, vote := range got.Votes {
		if votes[vote]--; votes[vote] < 0 {
			return fmt.Sprint("had a vote that the model lacks: ", vote)
		}
	}
	for vote, lacking := range votes {
		cut := got.CutAt
		if lacking > 0 && (cut == nil || vote.Role == "supports" && cut.Role == "opposes" || vote.Role == cut.Role && vote.Weight > cut.Weight) {
			return fmt.Sprintf("had %d of the model's %d votes", len(got.Votes), len(voters))
		}
	}
	return ""
}
