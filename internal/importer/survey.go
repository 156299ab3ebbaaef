package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"entente/client"
	"entente/internal/answer"
)

// The reasons for which nothing of a snapshot is sent until its loader vouches for it.
var (
	// ErrCutShort means that it lacks things that its feed has reported, and that nothing
	// shows it to be whole. Options.Whole answers it.
	ErrCutShort = errors.New("it may have been cut short")
	// ErrOtherList means that it has next to nothing in common with its feed.
	// Options.Replace answers it.
	ErrOtherList = errors.New("it looks like another list")
)

const (
	// A list of one or two things often turns over whole, and a short one often halves.
	leastOtherList = 3
	leastHalved    = 10
	// Two lists are unlike if fewer than one thing in this many is in both: ids can meet by chance.
	unlike = 10
)

// A survey is what a whole snapshot would do to its feed. It counts things, not facts.
type survey struct {
	Summary
	known   int        // in the file, that the feed has ever reported
	going   int        // that the file lacks, and that would go
	theirs  int        // facts that colleagues have reported
	common  int        // of those, that the file or its loader has too
	lacks   answer.Key // the first fact that would go
	newest  time.Time  // a snapshot at least this new has been loaded
	unheard bool       // the feed has said nothing
}

// survey goes through a snapshot without sending any of it. What colleagues have
// loaded under the feed's name is taken for this list unless the two are unlike.
func (c *comparison) survey(ctx context.Context, source *client.Client) (survey, error) {
	loaded, err := source.Loaded(ctx, c.snapshot())
	if err != nil {
		return survey{}, fmt.Errorf("ask for the feed's newest snapshot: %w", err)
	}
	c.Apart = false
	s, err := c.surveyShares(ctx, source)
	if err == nil && s.theirs > 0 && !c.options.Replace && s.common*unlike < max(1, min(c.values, s.theirs)) {
		c.Apart = true
		s, err = c.surveyShares(ctx, source)
	} else if s.theirs > 0 {
		c.noteLoad(&s, loaded.Colleagues)
	}
	c.noteLoad(&s, loaded.Feed)
	return s, err
}

// noteLoad takes in the time of a snapshot that may have changed nothing. One that
// lies in the future came from a wrong clock.
func (f *File) noteLoad(s *survey, at time.Time) {
	if at.After(s.newest) && at.Sub(f.options.Clock.latest()) <= f.mapping.Accuracy {
		s.newest = at
	}
}

func (f *File) snapshot() client.Snapshot {
	return client.Snapshot{Boot: f.boot(), Issuer: cmp.Or(f.mapping.Issuer, answer.SelfIssuer)}
}

// leaveTrace tells the network how new a snapshot has been loaded.
func (f *File) leaveTrace(ctx context.Context, source *client.Client) error {
	s := f.snapshot()
	if s.AsOf = f.asOf; s.AsOf.IsZero() {
		s.AsOf = f.options.Clock.earliest(f.options.Clock.network()).Add(-f.mapping.Accuracy) // as a file that is true now might state it
	}
	if _, err := source.Loaded(ctx, s); err != nil {
		return fmt.Errorf("record the snapshot's time: %w", err)
	}
	return nil
}

func (c *comparison) surveyShares(ctx context.Context, source *client.Client) (survey, error) {
	all := survey{unheard: true}
	var mu sync.Mutex
	err := c.eachShare(ctx, workers, func(ctx context.Context, sh share) error {
		histories, err := c.recall(ctx, source, sh)
		if err != nil {
			return err
		}
		s := survey{unheard: len(histories) == 0}
		if !s.unheard {
			err = c.surveyShare(ctx, &s, sh, histories)
		}
		mu.Lock()
		defer mu.Unlock()
		all.merge(&s)
		return err
	})
	return all, err
}

func (c *comparison) surveyShare(ctx context.Context, s *survey, sh share, histories map[answer.Key]*history) error {
	statements, err := c.load(sh)
	if err != nil {
		return err
	}
	for key, h := range histories {
		if h.colleague.seq != 0 {
			if s.theirs++; h.exists() || lists(statements, key.Thing) {
				s.common++
			}
		}
		if theirs := h.handedOver(); theirs != nil && !h.junior {
			h = theirs
		}
		at := h.last.at
		if !h.last.stated {
			at = at.Add(-c.mapping.Accuracy) // as a file that was true then might state it
		}
		if (h.by == answer.ToldByCaller || h.by == answer.ToldByPeer) && at.After(s.newest) {
			s.newest = at
		}
	}
	for rows := range runs(statements, sameThing) {
		for _, row := range rows {
			if histories[answer.Key{Thing: row.Thing, Attribute: row.Attribute}] != nil {
				s.known++
				break
			}
		}
	}
	var previous string
	p := &pass{comparison: c, histories: histories, show: func(r *Report) error {
		if r.Outcome == Gone && r.Thing != previous {
			if previous = r.Thing; s.lacks.Thing == "" {
				s.lacks = answer.Key{Thing: r.Thing, Attribute: r.Attribute}
			}
			if !lists(statements, r.Thing) {
				s.going++
			}
		}
		return nil
	}}
	err = p.run(ctx, statements)
	s.Summary = p.summary
	return err
}

func (s *survey) merge(t *survey) {
	s.add(t.Summary)
	s.theirs, s.common = s.theirs+t.theirs, s.common+t.common
	s.known, s.going, s.unheard = s.known+t.known, s.going+t.going, s.unheard && t.unheard
	if t.lacks.Thing != "" && (s.lacks.Thing == "" || t.lacks.Thing < s.lacks.Thing) {
		s.lacks = t.lacks
	}
	if t.newest.After(s.newest) {
		s.newest = t.newest
	}
}

// late reports whether a newer snapshot has been loaded. That one spoke for
// every thing, also by leaving it out, so nothing in this one is news.
func (f *File) late(s *survey) bool {
	return !f.asOf.IsZero() && s.newest.After(f.asOf) && s.newest.After(f.newestRow)
}

// doubt returns why the things that a snapshot lacks cannot be taken to have gone, or nil.
func (f *File) doubt(s *survey) error {
	// --whole is routine for a format that marks no end, so there it vouches for nothing else.
	vouched := f.options.Replace || f.options.Whole && f.about.Ends
	switch {
	case s.Gone == 0:
		return nil
	case !vouched && f.things > 0 && s.going >= leastOtherList && s.known*unlike < min(f.things, s.going):
		return fmt.Errorf("%w: the feed knows %d of its %d things, and %d others would go", ErrOtherList, s.known, f.things, s.going)
	case f.options.Whole || f.options.Replace:
		return nil
	case f.about.Page != "":
		return fmt.Errorf("%w: its %.80s says that it is one page of a longer list, and it has no %s for %.80q", ErrCutShort, f.about.Page, s.lacks.Attribute, s.lacks.Thing)
	case !f.about.Ends:
		return fmt.Errorf("%w: it has no %s for %.80q", ErrCutShort, s.lacks.Attribute, s.lacks.Thing)
	case s.going >= leastHalved && s.going > s.known:
		return fmt.Errorf("%w, or filtered: it lacks %d of the feed's things, such as %.80q, and has only %d", ErrCutShort, s.going, s.lacks.Thing, s.known)
	}
	return nil
}
