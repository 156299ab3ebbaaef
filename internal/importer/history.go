package importer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/treaty"
)

// A recollection is what the network says of the feed in a share.
type recollection struct {
	facts   map[answer.Key]*answer.Listed
	lists   map[answer.List]bool
	present time.Time // the network's timeline had not passed this
}

func (f *File) issuer() string { return cmp.Or(f.mapping.Issuer, answer.SelfIssuer) }

// recall asks the network what the feed says in a share.
func (f *File) recall(ctx context.Context, source *client.Client, sh share) (recollection, error) {
	r := recollection{facts: map[answer.Key]*answer.Listed{}, lists: map[answer.List]bool{}}
	err := source.Listed(ctx, f.boot(), f.issuer(), sh.first, sh.last, func(page *client.FeedPage) error {
		for _, l := range page.Lists {
			r.lists[l] = true
		}
		for i := range page.Facts {
			h := &page.Facts[i]
			if err := seq(h.Revision << record.RevisionShift).check(); err != nil {
				return err
			}
			f.complete(h)
			r.facts[answer.Key{Thing: h.Thing, Attribute: h.Attribute}] = h
		}
		return nil
	})
	if err != nil {
		return r, fmt.Errorf("ask what the feed last said: %w", err)
	}
	now, err := source.Time(ctx)
	if err == nil {
		r.present = now.Latest
	}
	return r, err
}

// complete gives a history its last word, where that is not among the claims that stand.
func (f *File) complete(h *answer.Listed) {
	switch {
	case len(h.Standing) > 0:
	case f.Own && h.Ended != nil: // the editor has since reported by hand
		h.Standing, h.Here = []answer.Listing{*h.Ended}, answer.Contradicted
	case !f.Own && h.Repeat != nil: // all reports of a source that only retells are repeats
		h.Standing = []answer.Listing{*h.Repeat}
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
