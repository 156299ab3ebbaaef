package picture

import (
	"iter"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A View is a partition's verdicts under the policy of a read. It holds up nothing.
type View struct{ *view }

type view struct {
	read       *Partition
	edition    *edition
	generation uint64
	verdictSet *verdictSet
	feed       rollup // of the partition's own verdict set, which may be under a later policy
	present    timeline.Present
	reopened   int
	memos      memos
	onSummary  bool // some of its verdicts may rest on one
}

// Read settles the partition and shows it to look. The view is valid only until look returns.
func (p *Partition) Read(look func(View)) {
	v := &view{read: p, edition: p.edition()}
	v.present = p.present(v.edition.policy)
	v.open()
	defer func() { release(v.verdictSet.verdictRuns) }()
	look(View{v})
}

// open leaves the view empty if it fails.
func (v *view) open() (ok bool) {
	p := v.read
	v.onSummary = p.hasOverlays()
	defer func() { v.onSummary = v.onSummary || p.hasOverlays() }()
	err := p.attempt(func() (err error) {
		v.generation = p.generation.Load()
		if v.verdictSet, err = p.verdicts(v.edition); err != nil {
			return err
		}
		v.onSummary = v.onSummary || v.verdictSet == p.held.verdictSet && v.verdictSet.Overlaid
		// A read that a later policy has overtaken judges the difference for itself.
		if v.feed = v.verdictSet.rollup; v.verdictSet.edition > v.edition.number {
			v.verdictSet, err = p.judge(v.generation, v.verdictSet, &refreshPass{edition: v.edition})
		}
		return err
	})
	v.memos = memos{}
	if p.note(err); err != nil {
		v.verdictSet = new(verdictSet)
	}
	return err == nil
}

// reopen has a view whose verdict runs gave an error go on with rebuilt ones, and reports whether it can.
func (v *view) reopen(err error) bool {
	const most = 3
	if v.reopened++; v.reopened > most || !v.read.mend(v.generation, err) {
		v.read.note(err)
		return false
	}
	release(v.verdictSet.verdictRuns)
	return v.open()
}

// LastTotals returns the totals of the stored verdicts, without settling any.
func (p *Partition) LastTotals() Totals {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.verdictSet.Totals
}

// Totals returns the partition's totals.
func (v View) Totals() Totals { return v.verdictSet.Totals }

// A Row is one fact in a View. It is valid until the next is yielded.
type Row struct{ *listed }

type listed struct {
	view  View
	sieve *sieve
	key   run.Key
	place choice
	row
	unread run.Reader // its inputs, until whole is called
	// ofThing says that the row stands for a thing, and unsafe that some fact of that is no all-clear.
	ofThing, unsafe bool
}

func (l *listed) whole() *row {
	if l.unread.More() {
		l.readInputs(l.unread)
		l.unread = run.Reader{}
	}
	return &l.row
}

// Key returns the fact's name.
func (r Row) Key() answer.Key { return answer.Key{Thing: r.key.Thing, Attribute: r.key.Attribute} }

// Status returns the verdict's status.
func (r Row) Status() verdict.Status { return r.rule.Status() }

// Rank returns the verdict's rank.
func (r Row) Rank() int { return int(r.rank) }

// Value returns the verdict's value.
func (r Row) Value() record.Value { return r.value }

// Rule returns the rule that decided.
func (r Row) Rule() verdict.Rule { return r.rule }

// Reasons returns why the verdict is in the queue.
func (r Row) Reasons() verdict.Reasons { return r.reasons }

// Hazard reports whether the verdict's value is a danger.
func (r Row) Hazard() bool { return r.marks&showsHazard != 0 }

// Unlisted reports whether the treaty gives the fact's attribute hazards, and does not list its value.
// A time that fits its attribute needs no listing, and nor does the end of a public alert.
func (r Row) Unlisted() bool { return isUnlisted(r.view.edition.policy, r.Key(), r.concern, r.value) }

func isUnlisted(policy *verdict.Policy, key answer.Key, concern verdict.Concern, value record.Value) bool {
	if concern != verdict.Unlisted || record.EndsAlert(key.Thing, key.Attribute, value) {
		return false
	}
	rule := policy.Rule(key.Thing, key.Attribute)
	return rule.Sense(value) == treaty.Unlisted && (rule.Type != treaty.TypeTime || rule.Misfit(value) != nil)
}

// InputsDigest returns the number that an answer.Verdict's spells.
func (r Row) InputsDigest() uint64 { return r.hash }

// Place returns where the fact's thing is. It outlives the view.
func (r Row) Place() geometry.Place { return detached(r.place.shown) }

// detached returns a place that is no part of a page.
func detached(p geometry.Place) geometry.Place {
	return geometry.Place{Point: p.Point, Shape: geometry.Shape(strings.Clone(string(p.Shape)))}
}

// Summary returns the verdict. It outlives the view.
func (r Row) Summary() answer.Summary {
	s := summaryOf(r.Key(), &r.whole().outcome)
	s.HomeOnly, s.Hazard, s.Unlisted = r.marks&revealsHome != 0, r.Hazard(), r.Unlisted()
	r.annotate(&s)
	r.qualify(&s)
	r.place.situate(&s)
	return s
}

// Escalated yields the facts that have a rank and pass the filter, in order of name.
func (v View) Escalated(filter Filter) iter.Seq[Row] { return v.facts(filter, isEscalated) }

// Facts yields the facts that pass the filter, in order of name.
func (v View) Facts(filter Filter) iter.Seq[Row] { return v.facts(filter, 0) }

func (v View) facts(filter Filter, marks uint8) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		s := sieveOf(filter)
		for r := range v.rows(s, marks) {
			if s.fact(r) && !yield(Row{r}) {
				return
			}
		}
	}
}

// rows yields the facts that have some marks, of the things that pass a sieve.
func (v View) rows(s *sieve, marks uint8) iter.Seq[*listed] {
	return func(yield func(*listed) bool) {
		r := &listed{view: v, sieve: s, key: run.Key{Thing: max(s.Key.Thing, s.From)}}
		for {
			if err := v.scan(s, marks, r, yield); err == nil || !v.reopen(err) {
				return
			}
		}
	}
}

// scan goes on after the key of r, which it fills with each row in turn.
func (v View) scan(s *sieve, marks uint8, r *listed, yield func(*listed) bool) error {
	cursors, memos, after := cursorsOf(v.verdictSet.verdictRuns), run.Cursors{}, r.key
	if marks == isEscalated && s.Text == "" { // a search needs each thing's name
		if cursors = queueCursorsOf(v.verdictSet.verdictRuns); v.HasGroups() {
			memos = queueCursorsOf(v.verdictSet.verdictRuns)
		}
	}
	for _, c := range cursors {
		c.LoadTellers()
	}
	searcher := v.searcher(&s.Filter)
	var thing string
	r.place = choice{}
	sifted, passes := false, false
	cursors.Seek(run.Key{Thing: after.Thing})
	for c := cursors.Least(); c != nil && cursors.Err() == nil; c = cursors.After(c) {
		if c.Key.Thing != thing {
			if searcher != nil {
				c = searcher.skip(cursors, c)
			}
			if c == nil || s.Key.Thing != "" && c.Key.Thing != s.Key.Thing {
				break
			}
			thing, r.place, sifted = c.Key.Thing, choice{}, false
		}
		key := &c.Key
		switch {
		case c.Size() == 0, record.IsLink(key.Attribute):
		case !key.Fact:
			if r.place.read(c); marks == 0 {
				sifted, passes = true, s.thing(thing, &r.place)
			}
		case sifted && !passes, marks != 0 && !has(c, marks), after.Fact && key.Compare(after) <= 0:
		default:
			if !sifted {
				sifted, passes = true, s.thing(thing, &r.place)
			}
			if passes { // a row with no inputs is left by a fact that only a summary had
				if err := v.recallMemo(memos, thing); err != nil {
					return err
				}
				r.key.Thing, r.key.Attribute, r.key.Fact = key.Thing, key.Attribute, true
				if r.unread = r.readVerdict(c); (r.inputs > 0 || s.Gone) && !yield(r) {
					return nil
				}
			}
		}
		if sifted && !passes {
			c.Overlook(0)
		} else if marks != 0 && c == cursors[0] { // a later verdict run's row may hide one that has the marks
			c.Overlook(marks)
		}
	}
	if searcher != nil && cursors.Err() == nil {
		return searcher.cursors.Err()
	}
	return cursors.Err()
}

func has(c *run.Cursor, marks uint8) bool {
	body := c.Body()
	return body.Byte()&marks == marks
}
