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

// Send reports, as a source, what the file changes. It leaves out wrong rows, and
// if there are any it takes no thing to have gone. After an error some of the
// file may have been saved, and sending it again adds only the rest. After
// ErrCutShort or ErrOtherList none has been.
func (f *File) Send(ctx context.Context, source *client.Client) (Summary, error) {
	s, err := f.compare(ctx, source, workers, nil)
	if err == nil && f.mapping.Snapshot && !s.Late && f.Problems.Count() == 0 {
		err = f.leaveTrace(ctx, source)
	}
	return s, err
}

// Preview shows what Send would report. With no source, the feed is taken to be new.
func (f *File) Preview(ctx context.Context, source *client.Client, show func(*Report) error) (Summary, error) {
	return f.compare(ctx, source, 1, show)
}

func (f *File) boot() string { return answer.ImportBoot + f.mapping.Feed }

func (f *File) compare(ctx context.Context, source *client.Client, workers int, show func(*Report) error) (total Summary, err error) {
	c, heard := &comparison{File: f}, source != nil
	if source != nil {
		me, err := source.Me(ctx)
		if err != nil {
			return total, err
		}
		c.teller = me.Network + "\n" + me.Name + "\n"
		if err := f.checkEnd(ctx, source); err != nil {
			return total, err
		}
	}
	if source != nil && f.mapping.Snapshot {
		s, err := c.survey(ctx, source)
		if err != nil {
			return total, err
		}
		if f.late(&s) {
			return Summary{Unchanged: s.Unchanged, Older: f.values - s.Unchanged, Late: true}, nil
		}
		if err := f.doubt(&s); err != nil {
			return total, err
		}
		if heard = !s.unheard; s.Reports() == 0 && s.known == f.things {
			return s.Summary, nil
		}
	}
	var mu sync.Mutex
	err = f.eachShare(ctx, workers, func(ctx context.Context, sh share) error {
		p := &pass{comparison: c, source: source, show: show}
		statements, err := f.load(sh)
		if err == nil && heard {
			p.histories, err = f.recall(ctx, source, sh)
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
	source    *client.Client
	show      func(*Report) error // in place of sending
	histories map[answer.Key]*history
	summary   Summary

	ended   time.Time // the latest that any history has
	token   client.TimeToken
	batches [datings][]client.Observation
	rows    [datings][]int // of the batches' observations
	weight  int
}

func (p *pass) run(ctx context.Context, statements []*statement) error {
	for _, h := range p.histories {
		if h.ended.After(p.ended) {
			p.ended = h.ended
		}
	}
	for rows := range runs(statements, sameFact) {
		key := answer.Key{Thing: rows[0].Thing, Attribute: rows[0].Attribute}
		var h history
		if known := p.histories[key]; known != nil {
			h = *known
			delete(p.histories, key)
		}
		if err := p.fact(ctx, rows, &h); err != nil {
			return err
		}
	}
	// A wrong row may be that of any thing that seems to have gone.
	if p.mapping.Snapshot && p.Problems.Count() == 0 {
		for _, key := range slices.SortedFunc(maps.Keys(p.histories), func(a, b answer.Key) int {
			return cmp.Or(strings.Compare(a.Thing, b.Thing), strings.Compare(a.Attribute, b.Attribute))
		}) {
			r := p.missing(key, p.histories[key])
			if err := p.report(ctx, &r); err != nil {
				return err
			}
		}
	}
	return p.flush(ctx)
}

// fact reports the rows on one fact, oldest first. Only the source's own dated rows
// are history worth keeping. Of any others, the newest is all that the feed says.
func (p *pass) fact(ctx context.Context, rows []*statement, h *history) error {
	if undated := rows[0].ObservedAt.IsZero(); undated || p.Own || p.mapping.Issuer != "" || p.mapping.Snapshot {
		newest := len(rows) - 1
		if edited := slices.IndexFunc(rows, func(s *statement) bool { return s.Repeats == nil }); p.Own && edited >= 0 {
			newest = edited
		} else if undated && !p.Own {
			newest = 0 // it is as of the file itself
		}
		for i, s := range rows {
			if i != newest && sameMoment(s, rows[newest]) {
				p.summary.Unchanged++
			} else if i != newest {
				p.summary.Older++
			}
		}
		rows = rows[newest : newest+1]
	}
	for _, s := range rows {
		r := p.row(s, h)
		if err := p.report(ctx, &r); err != nil {
			return err
		}
		if r.Seq != 0 {
			h.own = told{seq: seq(r.Seq), value: r.Value, at: r.ObservedAt}
			h.last, h.by = h.own, answer.ToldByCaller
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
	p.batches[r.dating], p.rows[r.dating] = append(p.batches[r.dating], r.Observation), append(p.rows[r.dating], r.Row)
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
			if len(result.Warnings) > 0 {
				p.Warned.add(p.rows[d][i], errors.New(strings.Join(result.Warnings, "; ")))
			}
		}
		p.batches[d], p.rows[d] = observations[:0], p.rows[d][:0]
	}
	p.weight = 0
	return nil
}

func (p *pass) header(ctx context.Context, d dating) (client.Header, error) {
	// The feed's last words are looked up under the names sent, and a respelt one would seem to have gone.
	h := client.Header{Boot: p.boot(), Exact: true}
	if d == undated {
		return h, nil
	}
	// A bulletin with no edition replaces the last one only if its token is ticks later than that one's stamp.
	const gap = 4 * record.Tick
	if wait := min(p.ended.Sub(p.options.Clock.network())+gap, 2*gap); d == imported && p.mapping.Issuer != "" && wait > 0 {
		host.Sleep(ctx, wait)
		p.ended, p.token = time.Time{}, client.TimeToken{}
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
