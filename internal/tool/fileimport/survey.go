package fileimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// The reasons for which nothing of a snapshot is sent until its loader vouches for it.
var (
	// ErrCutShort means that it lacks things that its feed has reported, and that nothing
	// shows it to be whole. Options.Whole answers it.
	ErrCutShort = errors.New("it may have been cut short")
	// ErrOtherList means that it has next to nothing in common with its feed.
	// Options.Replace answers it.
	ErrOtherList = errors.New("it looks like another list")
	// ErrNoColumn means that it lacks an optional column in which its feed has warnings.
	// Options.Replace answers it.
	ErrNoColumn = errors.New("it lacks a column")
)

const (
	// A list of one or two things often turns over whole, and a short one often halves.
	leastOtherList = 3
	leastHalved    = 10
	// Two lists are unlike if fewer than one thing in this many is in both: ids can meet by chance.
	unlike = 10
)

// A survey is what a file would do to its feed. It counts things, not facts.
type survey struct {
	Summary
	mu       sync.Mutex // all shares add to one
	line     line
	things   int             // in the file
	known    int             // in the file, that the feed has ever reported
	others   lacking         // that the feed lists, and the file lacks
	going    lacking         // those of them that would go
	apart    int             // that colleagues listed when each source's list was its own
	common   int             // of those, that the file has too
	apartAt  time.Time       // of the newest of those lists
	wholeAt  time.Time       // of the newest whole list since, which had or ended all that was listed before it
	after    time.Time       // the edition of the newest list that is no newer than the file, and as widely shared
	lacks    answer.Key      // the first fact that would go
	last     answer.Key      // the last that would be reported
	dropped  string          // an attribute whose warnings would end because the file lacks its column
	misread  map[string]bool // the things of wrong rows that the feed has listed
	zeros    zeros
	moves    moves
	lifts    bool // some report would take caution away
	anchor   anchor
	corrects bool // another file of the same time has been loaded
	ofPlans  bool // what it lacks are plans
	unheard  bool // the feed has said nothing
}

// lacking counts things that a file lacks.
type lacking struct {
	all    int
	theirs int    // that only colleagues have listed
	such   string // the first of those
}

func (l *lacking) count(thing string, mine bool) {
	if l.all++; !mine {
		l.theirs, l.such = l.theirs+1, min(cmp.Or(l.such, thing), thing)
	}
}

// An anchor is a fact of the feed on which a list can leave its trace.
type anchor struct {
	answer.Key
	keptHome bool
}

// or chooses the same anchor each time, so that one trace supersedes the last.
func (a anchor) or(b anchor) anchor {
	if a.Thing == "" || b.Thing != "" && (a.keptHome && !b.keptHome || a.keptHome == b.keptHome && compareKeys(b.Key, a.Key) < 0) {
		return b
	}
	return a
}

// survey goes through the file without sending any of it. Any share may show that the list
// is not the newest, and then all are compared again.
func (c *comparison) survey(ctx context.Context) (s *survey, err error) {
	for {
		s = &survey{things: c.things, unheard: true, misread: map[string]bool{}, zeros: zeros{padded: map[string]string{}}, moves: moves{left: map[mark]move{}}}
		if c.mapping.Snapshot {
			loaded, err := c.source.Loaded(ctx, client.Snapshot{Boot: record.ImportBoot + c.mapping.Feed, Issuer: c.issuer()})
			if err != nil {
				return s, fmt.Errorf("ask for the feed's newest snapshot: %w", err)
			}
			s.line = c.lineOf(answer.List{At: loaded.Feed, Day: c.mapping.MayBeDate(loaded.Feed), Whole: true, Mine: true}, c.read.Latest)
		}
		s.Summary, err = c.eachPass(ctx, workers, true, func(ctx context.Context, p *pass, statements []*statement) error {
			p.take = s.watch(p, statements, s.compare(p, statements))
			return p.run(ctx, statements)
		})
		assumed := c.line
		c.line = c.line.join(s.line)
		if assumed.traced = c.line.traced; err != nil || c.line == assumed || c.line.late {
			// In a file with no time each row is a list to itself, so one that is held casts no doubt on the others.
			c.refusing = s.Held > 0 && !c.list.At.IsZero()
			return s, err
		}
	}
}

// compare takes in a share before its pass is run. It returns the things that the loader speaks for.
func (s *survey) compare(p *pass, statements []*statement) map[string]bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unheard = s.unheard && len(p.facts) == 0
	if !p.Own {
		s.zeros.find(p, statements)
		s.moves.find(p, statements)
	}
	apart, mine, others := map[string]bool{}, map[string]bool{}, map[string]bool{}
	gone := p.goneThings()
	for key, h := range p.facts {
		if _, wrong := p.misread.Load(key.Thing); wrong && wasListed(h) {
			s.misread[key.Thing] = true
		}
		if len(h.Standing) > 0 || h.Ended != nil || h.Repeat != nil { // or it has only a revision to pass
			s.anchor = s.anchor.or(anchor{key, h.KeptHome})
		}
		for i := range h.Standing {
			l := &h.Standing[i]
			uncited := l.List.At.IsZero()
			if uncited && !l.Weak && (p.mapping.Snapshot || !p.mapping.TimesRows()) {
				p.lists[p.listOf(l)] = true
			}
			if p.mapping.Snapshot && !seq(l.Seq).gone() && !gone[key.Thing] && l.Value.Kind != record.Withdrawn {
				others[key.Thing] = true
			}
			if l.List.Mine || p.series != "" {
				mine[key.Thing] = true
			} else if uncited && !seq(l.Seq).gone() {
				apart[key.Thing], s.apartAt = true, latest(s.apartAt, p.listOf(l).At)
			}
		}
	}
	for list := range p.lists {
		if list.Whole {
			s.wholeAt = latest(s.wholeAt, list.At)
		}
		if !p.Own && !p.list.At.IsZero() {
			s.line = s.line.join(p.lineOf(list, p.present))
			if at := p.editionTime(list); !at.After(p.editionTime(p.list)) && (p.mapping.HomeOnly || !list.HomeOnly) {
				s.after = latest(s.after, at)
				s.corrects = s.corrects || at.Equal(p.editionTime(p.list)) && list.File != p.list.File
			}
		}
	}
	for rows := range runs(statements, sameThing) {
		if slices.ContainsFunc(rows, func(row *statement) bool {
			return isKnown(p.facts[answer.Key{Thing: row.Thing, Attribute: row.Attribute}])
		}) {
			s.known++
		}
		if apart[rows[0].Thing] {
			s.common++
		}
		delete(others, rows[0].Thing)
	}
	for thing := range others {
		s.others.count(thing, mine[thing])
	}
	s.apart += len(apart)
	return mine
}

// isKnown reports whether the feed has had a fact. The doubts of a poll that was refused do not count, or the next would pass the same guard.
func isKnown(h *answer.Listed) bool {
	return h != nil && (wasListed(h) || h.Repeat != nil || len(h.Doubts)+len(h.Standing) == 0 && h.Ended == nil)
}

// wasListed reports whether the feed has said more of a fact than doubts, and the withdrawals that ended those.
func wasListed(h *answer.Listed) bool {
	listed := func(l answer.Listing) bool { return !seq(l.Seq).onlyEndsDoubts() }
	return slices.ContainsFunc(h.Standing, listed) || h.Ended != nil && listed(*h.Ended)
}

// watch returns what takes in a share's reports.
func (s *survey) watch(p *pass, statements []*statement, mine map[string]bool) func(context.Context, *Report) error {
	var previous string
	return func(_ context.Context, r *Report) error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if r.isListing() && compareKeys(r.key(), s.last) > 0 {
			s.last = r.key()
		}
		lifts := r.liftsHere || r.liftsAbroad
		s.lifts = s.lifts || lifts && !p.Own && !p.list.At.IsZero()
		if lifts && p.unmarked[r.Thing] {
			s.moves.unproven = min(cmp.Or(s.moves.unproven, r.Thing), r.Thing)
		}
		if r.Outcome == Changed && r.milder && p.mapping.Lacks(p.about.Absent, r.Attribute) {
			s.dropped = max(s.dropped, r.Attribute)
		}
		if !r.absent || r.Outcome == Held || r.Thing == previous {
			return nil
		}
		if previous = r.Thing; s.lacks.Thing == "" || r.Thing < s.lacks.Thing {
			s.lacks = r.key()
		}
		if !lists(statements, r.Thing) {
			s.going.count(r.Thing, mine[r.Thing])
		}
		return nil
	}
}

func earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// isVouched reports whether the loader has said that the file is the feed's list.
// --whole is routine for a format that marks no end, so there it vouches for nothing else.
func (f *File) isVouched() bool {
	return f.options.Replace || f.options.Whole && f.about.Ends && !f.isPolled()
}

// doubtLikeness returns ErrOtherList if a snapshot has next to nothing in common with its feed.
func (f *File) doubtLikeness(s *survey, lacked lacking) error {
	keptApart := s.wholeAt.Before(s.apartAt) && s.common*unlike < min(s.things, s.apart)
	switch {
	case !f.isVouched() && lacked.all >= leastOtherList && s.known*unlike < min(s.things, lacked.all):
		return fmt.Errorf("%w: the feed knows %d of its %d things, and lists %d others", ErrOtherList, s.known, s.things, lacked.all)
	case !f.options.Replace && lacked.theirs > 0 && (s.known*unlike < min(s.things, lacked.theirs) || keptApart):
		return fmt.Errorf("%w: it lacks %d things that other sources of your authority listed under its feed, such as %.80q", ErrOtherList, lacked.theirs, lacked.such)
	}
	return nil
}

// doubt returns why the things that a snapshot lacks cannot be taken to have gone, or nil.
func (f *File) doubt(s *survey) error {
	switch unalike := f.doubtLikeness(s, s.going); {
	case !f.isVouched() && s.dropped != "":
		return fmt.Errorf("%w: %.80q, so the feed's warnings in it would be withdrawn", ErrNoColumn, f.mapping.ColumnOf(s.dropped))
	case s.lacks.Thing == "":
		return nil
	case unalike != nil:
		return unalike
	case f.IsPart() && !f.about.Ends:
		return fmt.Errorf("%w: %s, and it has no %s for %.80q; take that line out if it is wrong", ErrCutShort, f.page(), s.lacks.Attribute, s.lacks.Thing)
	case f.options.Whole && !f.isPolled() || f.options.Replace:
		return nil
	case f.values == 0 && !f.options.Whole && (!s.ofPlans || len(f.planned) == 0):
		return fmt.Errorf("%w: nothing in it is in force, and the feed has %s for %.80q", ErrCutShort, s.lacks.Attribute, s.lacks.Thing)
	case f.about.Page != "":
		return fmt.Errorf("%w: %s, and it has no %s for %.80q", ErrCutShort, f.page(), s.lacks.Attribute, s.lacks.Thing)
	case !f.about.Ends && !f.options.Whole:
		return fmt.Errorf("%w: it has no %s for %.80q", ErrCutShort, s.lacks.Attribute, s.lacks.Thing)
	case s.going.all >= leastHalved && s.going.all > s.known:
		return fmt.Errorf("%w, or filtered: it lacks %d of the feed's things, such as %.80q, and has only %d", ErrCutShort, s.going.all, s.lacks.Thing, s.known)
	}
	return nil
}
