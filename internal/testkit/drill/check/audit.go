package check

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/drill/histogram"
)

// A Moment is the truth about when an observation was made.
type Moment struct {
	TrueMS  int64
	Storm   bool // it belongs to the storm, not to the traffic around it
	Covered bool // its device could upload it at once
	Revoked bool // its source has been since
}

// A Sample says how closely a thing's facts are examined.
type Sample uint8

// The kinds of sample.
const (
	Skipped  Sample = iota
	Modelled        // its verdicts are compared with the model's
	Scored          // it was drawn at random, so its status is also compared with the truth
)

// Truth is what really happened, which no network sees.
type Truth interface {
	When(o *Observation) Moment
	Sample(thing string) Sample
	// Status returns a scored thing's real status when a report of the storm was made.
	Status(thing string, trueMS int64) string
}

// Findings are what an audit of some things found. Those of several audits add up.
type Findings struct {
	Held     Tally
	Envelope Envelope
	Figures
	Problems  []string
	Premature []string // glimpses that were not yet the picture
}

// Figures measure how well time and verdicts did on the storm's own reports.
type Figures struct {
	// Interval widths in milliseconds, and the count of those open at one end.
	Covered, Uncovered histogram.Histogram
	Unbounded          int64

	// Pairs are reports on one fact that followed each other in true time.
	Pairs, MisorderedByDevices int64

	// Modelled facts were compared with the model. The rest count sampled status facts.
	Modelled                                          int64
	StatusFacts, Contested, SettledWrong, NewestWrong int64
	Escalated, FalseClear                             int64

	// These count the sampled facts whose values are numbers.
	NumberFacts, NumbersEscalated int64

	Glimpsed GlimpseFigures
}

const maxProblems = 10

// NewFindings returns findings about nothing.
func NewFindings() *Findings { return &Findings{Held: Tally{}, Envelope: Envelope{}} }

// Merge adds what another audit found.
func (f *Findings) Merge(g *Findings) {
	f.Held.Merge(g.Held)
	f.Envelope.merge(g.Envelope)
	f.Covered.Merge(g.Covered)
	f.Uncovered.Merge(g.Uncovered)
	f.Unbounded += g.Unbounded
	f.Pairs += g.Pairs
	f.MisorderedByDevices += g.MisorderedByDevices
	f.Modelled += g.Modelled
	f.StatusFacts += g.StatusFacts
	f.Contested += g.Contested
	f.SettledWrong += g.SettledWrong
	f.NewestWrong += g.NewestWrong
	f.Escalated += g.Escalated
	f.FalseClear += g.FalseClear
	f.NumberFacts += g.NumberFacts
	f.NumbersEscalated += g.NumbersEscalated
	f.Glimpsed.Add(g.Glimpsed)
	f.Problems, f.Premature = firstFew(f.Problems, g.Problems), firstFew(f.Premature, g.Premature)
}

func firstFew(problems, more []string) []string {
	return append(problems, more[:min(len(more), maxProblems-len(problems))]...)
}

// maxModelled is the most observations of one fact that an audit keeps for the model.
const maxModelled = 400_000

// An Audit goes through part of one network's export, which must hold each of
// its facts whole, in any order. It is not safe for concurrent use.
type Audit struct {
	Model Model
	Truth Truth
	// NoFigures spares the measuring of the storm, which every network would give alike. All is still checked.
	NoFigures bool
	// Ask returns the network's own verdict.
	Ask func(ctx context.Context, thing, attribute string) (*answer.Fact, error)
	// Under, if it is set, gives the model for each verdict, with the order of eras that the verdict's policy has.
	Under func(policyVersion string) Model

	Glimpses map[string][]Glimpse // by thing; only of things that the audit is given

	findings *Findings
	facts    map[answer.Key]*fact

	// Observations come in runs, so these save most look-ups.
	last    *fact
	era     Era
	minutes map[int64]*Edges
}

type fact struct {
	answer.Key
	partition byte
	sample    Sample
	readings  []reading // of the storm's reports
	held      []Held    // only in the sample
}

// A reading is a report's true time, and what its device's clock said.
type reading struct{ trueMS, deviceUS int64 }

// Take examines one exported observation. It asks for the id only of those in the sample.
func (a *Audit) Take(h *Held, id func() record.ID) {
	a.begin()
	if record.IsLink(h.Attribute) { // it is no fact, and no device made it
		a.findings.Held.Add(undated(h.Observation))
		return
	}
	f, when := a.keep(h, id)
	if era := (Era{h.Network, h.Stamp.Era}); era != a.era {
		a.era, a.minutes = era, a.findings.Envelope.of(era)
	}
	a.findings.Held.of(h.Network)[f.partition].add(h.sum())
	if addEdges(a.minutes, when.TrueMS/sliceMS, edgesOf(h.Stamp, when.TrueMS)); when.Storm && !a.NoFigures {
		a.findings.addWidth(h.Stamp, when.Covered)
	}
}

// undated returns a link without the generation and the date that its store gave it, of which its sender is not told.
// One that lacks either, or whose value and number differ, stays as it is, and so matches nothing that was sent.
func undated(link Observation) *Observation {
	if word, dated := strings.CutSuffix(link.Value.Text, fmt.Sprint(" ", link.Seq)); dated && link.ObservedAt != record.NoReading {
		link.Seq, link.Value.Text, link.ObservedAt = 0, word, 0
	}
	return &link
}

// Borrow gives the model an observation that was made under another id of its thing, and that another audit takes.
func (a *Audit) Borrow(h *Held, id func() record.ID) {
	if a.begin(); !record.IsLink(h.Attribute) {
		a.keep(h, id)
	}
}

func (a *Audit) begin() {
	if a.findings == nil {
		a.findings, a.facts = NewFindings(), map[answer.Key]*fact{}
	}
}

// keep adds an observation to its fact.
func (a *Audit) keep(h *Held, id func() record.ID) (*fact, Moment) {
	if key := (answer.Key{Thing: h.Thing, Attribute: h.Attribute}); a.last == nil || a.last.Key != key {
		if a.last = a.facts[key]; a.last == nil {
			key = answer.Key{Thing: strings.Clone(h.Thing), Attribute: strings.Clone(h.Attribute)}
			a.last = &fact{Key: key, partition: partitionOf(h.Thing), sample: a.Truth.Sample(h.Thing)}
			a.facts[key] = a.last
		}
	}
	f, when := a.last, a.Truth.When(&h.Observation)
	if when.Storm && !a.NoFigures {
		f.readings = append(f.readings, reading{when.TrueMS, h.ObservedAt})
	}
	if len(f.held) == maxModelled {
		f.sample, f.held = Skipped, nil
	} else if f.sample != Skipped {
		h.ID, h.Revoked = id(), when.Revoked
		f.held = append(f.held, *h)
	}
	return f, when
}

// Finish judges each fact, once the export has ended.
func (a *Audit) Finish(ctx context.Context) (*Findings, error) {
	found := cmp.Or(a.findings, NewFindings())
	for _, f := range a.facts {
		slices.SortFunc(f.readings, func(x, y reading) int { return cmp.Compare(x.trueMS, y.trueMS) })
		for i := 1; i < len(f.readings); i++ {
			if found.Pairs++; f.readings[i].deviceUS < f.readings[i-1].deviceUS {
				found.MisorderedByDevices++
			}
		}
		if f.sample == Skipped {
			continue
		}
		got, err := a.Ask(ctx, f.Thing, f.Attribute)
		if err != nil {
			return nil, err
		}
		if found.Modelled++; a.Under != nil {
			a.Model = a.Under(got.PolicyVersion)
		}
		v := a.Model.Decide(f.held)
		if how := v.differs(&got.Verdict); how != "" && !a.Model.isExplainedByCopies(f.held, v, &got.Verdict) && len(found.Problems) < maxProblems {
			found.Problems = append(found.Problems, fmt.Sprintf("%s %s %s", f.Thing, f.Attribute, how))
		}
		a.reviewGlimpses(f, got, found)
		if f.sample == Scored && len(f.readings) > 0 {
			a.score(f, v, &found.Figures)
		}
	}
	found.Premature = firstFew(found.Premature, a.invented())
	return found, nil
}

func (f *Figures) addWidth(s record.Stamp, covered bool) {
	switch width := (int64(s.Latest) - int64(s.Earliest)) * tickMS; {
	case !s.Bounded() || s.Latest == record.NoLatest:
		f.Unbounded++
	case covered:
		f.Covered.Add(width)
	default:
		f.Uncovered.Add(width)
	}
}

// score sets the rule against newest-timestamp-wins, by the truth at the last
// report. It leaves out the traffic of the merge, whose fresh reports would flatter both.
func (a *Audit) score(f *fact, v Verdict, into *Figures) {
	storm := slices.DeleteFunc(f.held, func(h Held) bool { return !a.Truth.When(&h.Observation).Storm })
	if len(storm) < len(f.held) {
		v = a.Model.Decide(storm)
	}
	tally := func(n *int64, counts bool) {
		if counts {
			*n++
		}
	}
	if f.Attribute != "status" {
		numeric := storm[0].Value.Kind == record.Number
		tally(&into.NumberFacts, numeric)
		tally(&into.NumbersEscalated, numeric && v.Rank > 0)
		return
	}
	r, truth := a.Model.ruleFor(f.Thing, f.Attribute), a.Truth.Status(f.Thing, f.readings[len(f.readings)-1].trueMS)
	into.StatusFacts++
	tally(&into.Contested, v.Status == "contested")
	tally(&into.Escalated, v.Rank > 0)
	tally(&into.SettledWrong, v.Status != "contested" && v.Value.Text != truth)
	tally(&into.FalseClear, r.hazard(record.TextValue(truth)) && !r.hazard(v.Value) && v.Rank == 0)
	newest := slices.MaxFunc(storm, func(x, y Held) int { return cmp.Compare(x.ObservedAt, y.ObservedAt) })
	tally(&into.NewestWrong, newest.Value.Text != truth)
}
