package fileimport

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/treaty"
)

// A recollection is what the network says of the feed in a share.
type recollection struct {
	facts   map[answer.Key]*answer.Listed
	lists   map[answer.List]bool
	points  map[string][2]float64
	lost    time.Time // see answer.FeedPage
	present time.Time // the network's timeline had not passed this
}

func (f *File) issuer() string { return cmp.Or(f.mapping.Issuer, answer.SelfIssuer) }

// recall asks the network what the feed says in a share.
func (c *comparison) recall(ctx context.Context, sh share) (recollection, error) {
	r := recollection{facts: map[answer.Key]*answer.Listed{}, lists: map[answer.List]bool{}, points: map[string][2]float64{}}
	err := c.source.Listed(ctx, c.boot(), c.issuer(), sh.first, sh.last, func(page *client.FeedPage) error {
		maps.Copy(r.points, page.Places)
		r.lost = latest(r.lost, page.Lost)
		withheld := slices.ContainsFunc(page.Partial, func(kind string) bool { return c.kinds[kind] || kind == sharing.EveryKind })
		for _, l := range page.Lists {
			l.Whole = l.Whole && (!l.Partners || !withheld)
			r.lists[l] = true
		}
		for i := range page.Facts {
			h := &page.Facts[i]
			if err := seq(h.Revision << record.RevisionShift).check(); err != nil {
				return err
			}
			c.complete(h)
			r.facts[answer.Key{Thing: h.Thing, Attribute: h.Attribute}] = h
		}
		return nil
	})
	if err != nil {
		return r, fmt.Errorf("ask what the feed last said: %w", err)
	}
	now, err := c.source.Time(ctx)
	if err == nil {
		r.present = now.Latest
	}
	return r, err
}

// complete gives a history its last word, where that is not among the claims that stand, and what its doubts and notices add.
func (c *comparison) complete(h *answer.Listed) {
	switch {
	case len(h.Standing) > 0:
	case c.Own && h.Ended != nil: // the editor has since reported by hand
		h.Standing = []answer.Listing{*h.Ended}
	case !c.Own && h.Repeat != nil: // all reports of a source that only retells are repeats
		h.Standing = []answer.Listing{*h.Repeat}
	}
	// A cell with no time of its own is as new as its last confirmation.
	if slices.ContainsFunc(h.Standing, func(l answer.Listing) bool { return l.ObservedAt.IsZero() || l.ObservedAt.Equal(l.List.At) }) {
		for _, l := range h.Doubts {
			if !l.Weak {
				h.Seen = latest(h.Seen, l.List.At)
			}
		}
	}
	for _, l := range h.Notices {
		taken := record.Revision(l.Seq)
		if l.List.File == c.list.File && l.List.At.Equal(c.list.At) { // it was taken for this list's report
			taken = max(taken, 1) - 1
		}
		h.Revision = max(h.Revision, taken)
	}
}

// readTreaty returns the treaty in force, which says which of two values is the graver.
func readTreaty(ctx context.Context, source *client.Client) (*treaty.Treaty, error) {
	vocabulary, err := source.Vocabulary(ctx, "")
	if err != nil || vocabulary.Treaty == "" {
		return new(treaty.Treaty), err
	}
	return treaty.Parse([]byte(vocabulary.Treaty))
}
