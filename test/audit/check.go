package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
)

// A promise is one thing that the audit checks.
type promise string

const (
	neverLost     promise = "P1 saved is never lost"
	freshReads    promise = "P1 a read reflects all saved at home"
	arrives       promise = "P2 it arrives in every network"
	unchanged     promise = "P2 it is unchanged"
	staysHome     promise = "P2 home-only never crosses"
	once          promise = "P3 it counts once"
	noEchoes      promise = "P3 echoes add no weight"
	sameAnswer    promise = "P4 equal holdings give equal verdicts"
	goesOn        promise = "P5 writes and reads go on"
	honestAsOf    promise = "P5 import points claim only what is held"
	honestPicture promise = "P5 picture points claim only what is shown"
	converges     promise = "P5 all comes to rest by itself"
	escalated     promise = "P6 conflicts are contested and queued"
	trueStamps    promise = "P7 intervals hold the true time"
	trueOrder     promise = "P7 only what is later counts as later"

	followed    promise = "a follower ends equal to a fresh list"
	revoked     promise = "a revocation holds everywhere"
	failsOpenly promise = "calls fail only as documented"
)

var promises = []promise{neverLost, freshReads, arrives, unchanged, staysHome, once, noEchoes,
	sameAnswer, goesOn, honestAsOf, honestPicture, converges, escalated, trueStamps, trueOrder, followed, revoked, failsOpenly}

// Findings are how often each promise was put to the test, and where it broke.
type findings struct {
	tested     map[promise]int
	broken     map[promise][]string
	rivals     int // eras that were never read, whose import points were placed by a change of era
	summarised int // inputs that came from a summary
}

// expect tests a promise once.
func (f *findings) expect(p promise, kept bool, format string, args ...any) {
	f.tested[p]++
	if !kept {
		f.broken[p] = append(f.broken[p], fmt.Sprintf(format, args...))
	}
}

// print fails if a promise broke, or if nothing in the record tested it.
func (f *findings) print(out io.Writer) error {
	var err error
	for _, p := range promises {
		broken := f.broken[p]
		fmt.Fprintf(out, "  %-44s %9d checks, %d failed\n", p, f.tested[p], len(broken))
		for _, example := range broken[:min(len(broken), 4)] {
			fmt.Fprintf(out, "      %s\n", example)
		}
		if len(broken) > 0 {
			err = errBroken
		} else if f.tested[p] == 0 && err == nil {
			err = fmt.Errorf("nothing tested %q", p)
		}
	}
	if f.summarised > 0 {
		fmt.Fprintf(out, "  %d inputs came from summaries\n", f.summarised)
	}
	if f.rivals > 0 {
		fmt.Fprintf(out, "  import points named %d eras that were too brief to be read\n", f.rivals)
	}
	return err
}

// A send is a report, or an upload of several.
type send struct {
	*Report
	count int
}

// A checker is a record with its indexes.
type checker struct {
	*Record
	findings
	sends     []send
	byName    map[Name]*Report
	byThing   map[string][]*Report
	timelines map[string]*timeline
}

// judge checks a record against every promise.
func judge(r *Record) *findings {
	c := &checker{
		Record:    r,
		findings:  findings{tested: map[promise]int{}, broken: map[promise][]string{}},
		byName:    map[Name]*Report{},
		byThing:   map[string][]*Report{},
		timelines: map[string]*timeline{},
	}
	reports := slices.Clone(r.Reports)
	for _, report := range r.Reports {
		c.sends = append(c.sends, send{report, 1})
	}
	for _, u := range r.Uploads {
		c.sends = append(c.sends, send{u.whole(), u.Count})
		reports = append(reports, u.sample(r.Tag)...)
	}
	for _, report := range reports {
		c.byName[report.name(report.Seq)] = report
		c.byThing[report.Thing] = append(c.byThing[report.Thing], report)
	}
	for _, network := range r.Networks {
		c.timelines[network] = newTimeline(network, r.Readings)
	}
	slices.SortStableFunc(r.Reads, func(a, b *Read) int { return cmp.Compare(a.End.Real, b.End.Real) })
	c.checkIDs()
	c.checkHoldings()
	c.checkVerdicts()
	c.checkAgreement()
	c.checkQueues()
	c.checkTwins()
	c.checkTime()
	c.checkProgress()
	c.checkCopies()
	c.checkRevocation()
	c.checkCodes()
	for _, t := range c.timelines {
		c.rivals += len(t.glimpses)
	}
	return &c.findings
}
