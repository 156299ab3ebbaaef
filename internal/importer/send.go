package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/host"
	"entente/internal/record"
)

// batchWeight keeps a batch far below the request limit, and quick on a thin link.
const batchWeight = 2 << 20

// A Summary counts outcomes, one for each fact of each row.
type Summary struct {
	New       int `json:"new"`
	Changed   int `json:"changed"`
	Gone      int `json:"gone"`
	Unchanged int `json:"unchanged"`
	Older     int `json:"older"`
	Redated   int `json:"redated"` // of the reports; see Report
}

// Reports returns how many observations were, or would be, added.
func (s Summary) Reports() int { return s.New + s.Changed + s.Gone }

func (s *Summary) add(t Summary) {
	*s = Summary{s.New + t.New, s.Changed + t.Changed, s.Gone + t.Gone, s.Unchanged + t.Unchanged, s.Older + t.Older, s.Redated + t.Redated}
}

// count tallies an outcome, and reports whether it is one to send.
func (s *Summary) count(r *Report) bool {
	if r.Redated {
		s.Redated++
	}
	before := s.Reports()
	switch r.Outcome {
	case New:
		s.New++
	case Changed:
		s.Changed++
	case Gone:
		s.Gone++
	case Unchanged:
		s.Unchanged++
	case Older:
		s.Older++
	}
	return s.Reports() > before
}

// ErrCutShort means that a snapshot lacks things that its feed has reported, and
// that nothing shows it to be whole.
var ErrCutShort = errors.New("it may have been cut short")

// Send reports, as a source, what the file changes. It leaves out wrong rows, and
// if there are any it takes no thing to have gone. After an error some of the
// file may have been saved, and sending it again adds only the rest. After
// ErrCutShort none has been: the cut may have gone through the last row's value.
func (f *File) Send(ctx context.Context, source *client.Client) (Summary, error) {
	if f.mapping.Snapshot && !f.whole {
		if _, err := f.compare(ctx, source, workers, func(*Report) error { return nil }); err != nil {
			return Summary{}, err
		}
	}
	return f.compare(ctx, source, workers, nil)
}

// Preview shows what Send would report. With no source, the feed is taken to be new.
func (f *File) Preview(ctx context.Context, source *client.Client, show func(*Report) error) (Summary, error) {
	return f.compare(ctx, source, 1, show)
}

func (f *File) boot() string { return "import:" + f.mapping.Feed }

func (f *File) compare(ctx context.Context, source *client.Client, workers int, show func(*Report) error) (total Summary, err error) {
	c := &comparison{File: f, now: time.Now()}
	var ahead time.Duration
	if source != nil {
		me, err := source.Me(ctx)
		if err != nil {
			return total, err
		}
		now, err := source.Time(ctx)
		if err != nil {
			return total, err
		}
		// The least that it can be, so that no stamp is taken to have ended sooner than it did.
		c.teller, ahead = me.Network+"\n"+me.Name+"\n", time.Until(now.Earliest)
	}
	var mu sync.Mutex
	err = f.eachShare(ctx, workers, func(ctx context.Context, sh share, statements []*statement) (err error) {
		p := &pass{comparison: c, source: source, show: show}
		if source != nil {
			err = p.recall(ctx, sh, ahead)
		}
		if err == nil {
			err = p.run(ctx, statements)
		}
		mu.Lock()
		defer mu.Unlock()
		total.add(p.summary)
		return err
	})
	return total, err
}

// A pass imports one share.
type pass struct {
	*comparison
	source  *client.Client
	show    func(*Report) error // in place of sending
	summary Summary

	last    map[answer.Key]told
	newest  time.Time // the latest that any of them was made
	token   client.TimeToken
	batches [datings][]client.Observation
	weight  int
}

func (p *pass) recall(ctx context.Context, sh share, ahead time.Duration) error {
	p.last = make(map[answer.Key]told, sh.count)
	err := p.source.Reported(ctx, p.boot(), sh.first, sh.last, func(records []client.Record) error {
		for i := range records {
			r := &records[i]
			t := toldOf(r, ahead)
			if p.last[answer.Key{Thing: r.Thing, Attribute: r.Attribute}] = t; t.latest.After(p.newest) {
				p.newest = t.latest
			}
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("ask what the feed last said: %w", err)
	}
	return nil
}

func (p *pass) run(ctx context.Context, statements []*statement) error {
	statements = slices.DeleteFunc(statements, func(s *statement) bool { return p.Problems.has(int(s.Seq)) })
	for rows := range runs(statements, sameFact) {
		key := answer.Key{Thing: rows[0].Thing, Attribute: rows[0].Attribute}
		if err := p.fact(ctx, rows, p.last[key]); err != nil {
			return err
		}
		delete(p.last, key)
	}
	// A wrong row may be that of any thing that seems to have gone.
	if p.mapping.Snapshot && p.Problems.Count() == 0 {
		for _, key := range slices.SortedFunc(maps.Keys(p.last), func(a, b answer.Key) int {
			return cmp.Or(strings.Compare(a.Thing, b.Thing), strings.Compare(a.Attribute, b.Attribute))
		}) {
			r := p.missing(key.Thing, key.Attribute, p.last[key])
			if r.Outcome == Gone && !p.whole {
				return fmt.Errorf("%w: it has no %s for %.80q", ErrCutShort, key.Attribute, key.Thing)
			}
			if err := p.report(ctx, &r); err != nil {
				return err
			}
		}
	}
	return p.flush(ctx)
}

// fact reports the rows on one fact, oldest first. Only the source's own dated rows
// are history worth keeping. Of any others, the newest is all that the feed says.
func (p *pass) fact(ctx context.Context, rows []*statement, last told) error {
	if undated := rows[0].ObservedAt.IsZero(); undated || p.Own || p.mapping.Issuer != "" || p.mapping.Snapshot {
		newest := len(rows) - 1
		if undated && !p.Own {
			newest = 0 // it is as of the file itself
		}
		p.summary.Older, rows = p.summary.Older+len(rows)-1, rows[newest:newest+1]
	}
	for _, s := range rows {
		r := p.row(s, last)
		if err := p.report(ctx, &r); err != nil {
			return err
		}
		if r.Seq != 0 {
			last = told{seq: r.Seq, value: r.Value, at: r.ObservedAt}
		}
	}
	return nil
}

func (p *pass) report(ctx context.Context, r *Report) error {
	if !p.summary.count(r) {
		return nil
	}
	if p.show != nil {
		return p.show(new(*r))
	}
	p.batches[r.dating] = append(p.batches[r.dating], r.Observation)
	if p.weight += weight(&r.Observation); p.weight < batchWeight {
		return nil
	}
	return p.flush(ctx)
}

func (p *pass) flush(ctx context.Context) error {
	for d, observations := range p.batches {
		if len(observations) == 0 {
			continue
		}
		header, err := p.header(ctx, dating(d))
		if err != nil {
			return err
		}
		receipt, err := p.source.Report(ctx, &client.Batch{Header: header, Observations: observations})
		if err != nil {
			return err
		}
		for i, result := range receipt.Results {
			if !result.Saved() {
				return fmt.Errorf("save %.80q: %s", observations[i].Thing, result.Error)
			}
		}
		p.batches[d] = observations[:0]
	}
	p.weight = 0
	return nil
}

func (p *pass) header(ctx context.Context, d dating) (client.Header, error) {
	h := client.Header{Boot: p.boot()}
	if d == undated {
		return h, nil
	}
	// A bulletin replaces the last one only if its token is ticks later than that one's stamp.
	const gap = 4 * record.Tick
	if wait := min(time.Until(p.newest)+gap, 2*gap); d == imported && p.mapping.Issuer != "" && wait > 0 {
		host.Sleep(ctx, wait)
		p.newest, p.token = time.Time{}, client.TimeToken{}
	}
	if p.token.Text == "" {
		now, err := p.source.Time(ctx)
		if err != nil {
			return h, err
		}
		p.token = client.TimeToken{Text: now.Token, At: time.Now()}
	}
	if h.TimeToken = p.token.Text; d == stated {
		h.TimeTokenAt, h.SentAt, h.Accuracy = p.token.At, time.Now(), p.mapping.Accuracy.Seconds()
	}
	return h, nil
}
