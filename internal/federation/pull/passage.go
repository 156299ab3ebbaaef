package pull

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/federation/verify"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/column"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
)

// While an origin's account is full, its spans are still fetched, but only to be skimmed. A block that has a warning, or is of
// an urgent kind, is stored if the allowance has room. The rest stays lacking, so no import point passes it.

// A passage is an importer's business with an origin whose account has been full.
// It rests on blocks that have not been verified, so each partner has its own.
type passage struct {
	allowance quota.Passage
	treaty    *treaty.Treaty                   // by which blocks were skimmed
	waiting   map[frontier.Log]frontier.Ranges // what has nothing that may pass
	mixed     map[frontier.Span]bool           // blocks that have been asked for again in parts
	unqueued  bool                             // some wants have been dropped or put off since the watches began
}

// A deferral says how a skimmed block is to be asked for again.
type deferral struct {
	span    frontier.Span
	after   time.Time
	inParts bool
}

const (
	// A block passes whole if it has at most companions records for each warning and fewRecords besides, and no more than manyRecords.
	companions, fewRecords, manyRecords = 4, 32, 1024
	// One that cannot be had in parts passes whole too, unless it has over mostRecords, whose names could fill a small store.
	mostRecords = 1 << 16
	// Any other is asked for in so many parts, each of which costs its origin as much as the whole. That is charged as splitCost.
	parts, splitCost = 8, 2 * parts * quota.ReportCost
)

func (pl *Puller) isFull(origin string) bool {
	return errors.Is(pl.Verifier.AccountOpen(origin), quota.ErrFull)
}

// passage returns that of an origin. The caller holds im.mu.
func (im *importer) passage(origin string) *passage {
	if im.passages[origin] == nil {
		im.passages[origin] = &passage{treaty: im.puller.Picture.Policy().Treaty, waiting: map[frontier.Log]frontier.Ranges{}, mixed: map[frontier.Span]bool{}}
	}
	return im.passages[origin]
}

// unskimmed returns the parts of some claimed spans that may have something to pass, and releases the rest. The caller holds im.mu.
func (im *importer) unskimmed(claimed []frontier.Span) (spans []frontier.Span) {
	for _, span := range claimed {
		p, skipped := im.passage(span.Log.Origin), frontier.Ranges{span.Range}
		for _, r := range p.waiting[span.Log].Lacks(span.Range) {
			spans, skipped = append(spans, frontier.Span{Log: span.Log, Range: r}), skipped.Minus(r)
		}
		p.unqueued = p.unqueued || len(skipped) > 0
		im.puller.Fetcher.Claims.Release(skipped.Spans(span.Log))
	}
	return spans
}

// mustReoffer reports whether wants that were dropped or put off should be fetched after all, so that the watches must begin again. The caller holds im.mu.
func (im *importer) mustReoffer() (must bool) {
	terms := im.puller.Picture.Policy().Treaty
	for origin, p := range im.passages {
		if p.treaty != terms {
			clear(p.waiting)
		} else if !p.unqueued || im.puller.Verifier.AccountOpen(origin) != nil {
			continue
		}
		clear(p.mixed)
		must, p.treaty, p.unqueued = must || p.unqueued, terms, false
	}
	return must
}

// admit is Verifier.Admit, which also takes those blocks that may pass a full account. It says what is to become of the others.
// The job is the one that fetched them, or nil if a bulletin enclosed them.
func (im *importer) admit(from rpc.Endpoint, blocks []block.Block, job schedule.Job, done func()) (deferred []deferral, err error) {
	pl := im.puller
	var open, passing []block.Block
	full := map[string]bool{}
	for _, b := range blocks {
		origin := b.Span.Log.Origin
		if _, known := full[origin]; !known {
			full[origin] = pl.Board.State().EverMember(origin) && pl.isFull(origin)
		}
		if !full[origin] {
			open = append(open, b)
		} else if d, passes, why := im.skim(b, job); passes {
			passing = append(passing, b)
		} else if err = errors.Join(err, why); why == nil {
			deferred = append(deferred, d)
		}
	}
	if len(passing) > 0 {
		err = errors.Join(err, pl.Verifier.AdmitPastAccount(im.partner, from, passing))
	}
	admit := pl.Verifier.Admit
	if job != nil {
		admit = pl.Verifier.AdmitFetched
	}
	return deferred, errors.Join(err, admit(im.partner, from, open, done))
}

// skim decides on one block of an origin whose account is full.
func (im *importer) skim(b block.Block, job schedule.Job) (d deferral, passes bool, err error) {
	pl, log, n := im.puller, b.Span.Log, b.Span.Len()
	d.span = b.Span
	// A new watch may enclose what is partly held, and a warning in that part must not carry the rest through. The rest is offered too.
	if lacking := frontier.Count(pl.Ledger.Lacks(b.Span)); lacking == 0 || lacking < n && job == nil {
		return d, false, nil
	}
	free, policy := pl.Verifier.CoreFor(b.Span), pl.Picture.Policy()
	load, warnings, err := loadOf(&b, policy)
	if free(); err != nil {
		return d, false, fmt.Errorf("%w: %s: %w", verify.ErrBadBlock, b.Span, err)
	}
	load.Backlog = job != nil && (!job[0].News || job[0].Old)

	im.mu.Lock()
	defer im.mu.Unlock()
	p := im.passage(log.Origin)
	tooMany := n > manyRecords || warnings > 0 && n > fewRecords+companions*warnings
	splits := tooMany && log.Origin == im.partner && !p.mixed[b.Span] // only its origin can sign a part of a block
	switch {
	case len(load.Sources) == 0 || n > mostRecords && !splits:
		if policy.Treaty == p.treaty {
			p.waiting[log] = p.waiting[log].Plus(b.Span.Range)
		}
		return d, false, nil
	case splits && job == nil:
		return d, false, nil // it is offered too
	case splits:
		load.Bytes = splitCost
		for source := range load.Sources {
			load.Sources[source] = quota.ReportCost
		}
	case tooMany && warnings > 0:
		load.Way = quota.Uncut
	}
	passes = p.allowance.Take(time.Now(), load)
	if d.inParts = passes && splits; d.inParts {
		p.mixed[b.Span] = true
	} else if !passes && job != nil {
		d.after, p.unqueued = p.allowance.Turn(time.Now(), load), true
	}
	return d, passes && !splits, nil
}

// loadOf returns what a block would cost, and how many warnings it has. The load has no sources if nothing in it may pass.
func loadOf(b *block.Block, policy *verdict.Policy) (load quota.Load, warnings int, err error) {
	urgent := b.Span.Log.Lane.Plain() == frontier.Urgent
	load = quota.Load{Way: quota.Urgent, Sources: map[string]int64{}}
	err = column.Skim(b.Body, b.Span.Len(), func(source string, r *record.Record) {
		r.Teller = record.Nobody
		bytes, isWarning := int64(max(quota.ReportCost, column.Size(r))), warns(policy, r)
		if load.Bytes += bytes; isWarning {
			if warnings++; warnings == 1 {
				load.Way, load.Sources = quota.Warnings, map[string]int64{}
			}
		}
		if _, known := load.Sources[source]; (isWarning || urgent && warnings == 0) && (known || len(load.Sources) < manyRecords) {
			load.Sources[strings.Clone(source)] += bytes
		}
	})
	return load, warnings, err
}

// warns reports whether a record gives a hazard, a listed restriction, a value that a named attribute cannot have, or a notice.
func warns(policy *verdict.Policy, r *record.Record) bool {
	if policy.Treaty == nil {
		return false
	}
	rule := policy.Rule(r.Thing, r.Attribute)
	switch said := rule.Read(r.Value); said.Sense {
	case treaty.Unlisted:
		_, named := policy.Treaty.SpellAttribute(r.Attribute)
		return named && rule.Graded()
	case treaty.NoValue:
		return record.IsDoubt(r.Confidence)
	default:
		return said.Sense == treaty.Hazard || rule.IsListedRestriction(&said)
	}
}

// putOff queues again what a job has brought only to be skimmed, and returns the rest of the job. The caller holds im.mu.
func (im *importer) putOff(job schedule.Job, deferred []deferral) (rest schedule.Job) {
	if len(deferred) == 0 {
		return job
	}
	for _, whole := range job {
		left := frontier.Ranges{whole.Span.Range}
		for _, d := range deferred {
			if !d.span.Overlaps(whole.Span) || len(left) == 0 {
				continue
			}
			r := d.span.Range.Within(whole.Span.Range)
			if !slices.ContainsFunc(left, func(l frontier.Range) bool { return l.Contains(r) }) {
				continue // the block came for another want too
			}
			left = left.Minus(r)
			step := uint64(r.Len())
			if d.inParts {
				step = (step + parts - 1) / parts
			}
			for from := r.From; from < r.To; from += step {
				w := whole.Part(frontier.Span{Log: whole.Span.Log, Range: frontier.Range{From: from, To: min(from+step, r.To)}})
				if w.After = d.after; im.wants(w) {
					im.scheduler.Put(w)
				}
			}
		}
		for _, span := range left.Spans(whole.Span.Log) {
			rest = append(rest, whole.Part(span))
		}
	}
	return rest
}
