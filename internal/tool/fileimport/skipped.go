package fileimport

import (
	"cmp"
	"context"
	"slices"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// A row that cannot be reported may still be a warning, so it is a doubt: with its value or, if that cannot be read, with null.

// SendDoubts is for a file that has been refused while nobody is there to mend it. It saves the file's plans, casts a doubt for each
// of its warnings that the feed lacks, and returns how many doubts there are. It lifts nothing.
func (f *File) SendDoubts(ctx context.Context, source *client.Client) (int, error) {
	c, err := f.begin(ctx, source)
	if err != nil {
		return 0, err
	}
	c.partial = "it has been refused"
	doubted, err := c.sendDoubts(ctx, true)
	if err != nil {
		return doubted, err
	}
	sooner, _, err := c.comparePlans(ctx, nil)
	for _, r := range sooner {
		r.Seq &^= uint64(hashBits)
	}
	return doubted, cmp.Or(err, c.savePlans(ctx, sooner))
}

// sendDoubts saves those of the wrong rows and, if the file has been refused, of the others.
func (c *comparison) sendDoubts(ctx context.Context, refused bool) (int, error) {
	total, err := c.eachPass(ctx, workers, true, func(ctx context.Context, p *pass, statements []*statement) error {
		out := sender{comparison: c}
		p.take = func(ctx context.Context, r *Report) error { return out.add(ctx, r.sent()...) }
		var newest []*statement
		for rows := range runs(statements, sameFact) {
			if s := rows[p.newestOf(rows)]; refused && !s.Withdrawn {
				newest = append(newest, s)
			}
		}
		if err := p.castDoubts(ctx, newest); err != nil {
			return err
		}
		return out.flush(ctx)
	})
	return total.Doubted, err
}

// castDoubts takes the share's wrong rows, and some others.
func (p *pass) castDoubts(ctx context.Context, rows []*statement) error {
	all, err := p.spool.load(p.share)
	if err != nil || p.Own {
		return err
	}
	rows = append(rows, slices.DeleteFunc(all, func(s *statement) bool { return s.Withdrawn || !p.Problems.has(int(s.Seq)) })...)
	for i := range p.skipped {
		if n := int(record.PartitionOf(p.skipped[i].Thing)); p.share.first <= n && n <= p.share.last {
			rows = append(rows, &p.skipped[i])
		}
	}
	histories := map[answer.Key]*answer.Listed{}
	for _, s := range rows {
		key := answer.Key{Thing: s.Thing, Attribute: s.Attribute}
		h := cmp.Or(histories[key], p.facts[key], new(answer.Listed))
		histories[key] = h
		r := p.doubtOf(s, h)
		for _, sent := range r.more {
			h.Doubts = append(h.Doubts, answer.Listing{Value: valueOf(&sent.Observation), Doubt: true, HomeOnly: sent.HomeOnly, Bulletin: sent.Bulletin})
		}
		if err := p.report(ctx, r, h); err != nil {
			return err
		}
	}
	return nil
}

// isWarning reports whether the report's value is a hazard or a limit.
func (d *decision) isWarning() bool {
	said := d.rule.Read(d.value)
	return d.rule.Graded() && (said.Sense.Warns() || d.rule.NeedsEvidence(&said))
}

// doubtOf returns a report that has only a row's doubt, unless the row is harmless or the feed has a word that is later or as grave.
func (p *pass) doubtOf(s *statement, h *answer.Listed) Report {
	o := statement{Thing: s.Thing, Attribute: s.Attribute, Value: s.Value, Withdrawn: s.Withdrawn, ObservedAt: s.ObservedAt, HomeOnly: s.HomeOnly, Seq: s.Seq}
	if o.Check() != nil {
		o.Value, o.Withdrawn = record.Value{}, true
	}
	if o.ObservedAt.IsZero() && p.list.At.IsZero() {
		o.ObservedAt = p.read.Earliest.Add(-p.options.Clock.ahead)
	}
	d := p.decide(Report{Observation: o, Row: int(s.Seq)}, h)
	if o.Check() != nil || !d.rule.Graded() || !d.Withdrawn && !d.isWarning() {
		return Report{}
	}
	if !slices.ContainsFunc(d.standing, func(l answer.Listing) bool {
		covers := d.rule.Sense(l.Value).Warns()
		if !d.Withdrawn {
			covers = l.Value.Kind != record.Withdrawn && !d.graver(d.value, l.Value)
		}
		follows := d.place(&l) == later || d.timed && !l.HasGone() && d.mapping.Follows(l.ObservedAt, d.ObservedAt)
		return !l.Weak && (d.HomeOnly || !l.HomeOnly) && (covers || follows)
	}) {
		d.suspect(d.value)
	}
	return Report{more: d.more}
}
