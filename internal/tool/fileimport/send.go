package fileimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/tool/fileimport/mapping"
)

// The reasons for which an import fails although its more cautious values have been saved.
var (
	// ErrUnordered means that the file would lift a warning, and nothing shows it to be newer than the feed's.
	ErrUnordered = errors.New("nothing shows that it is newer than what the feed says")
	// ErrOvertaken means that another list of the feed was loaded at the same time.
	ErrOvertaken = errors.New("another list of the feed was loaded meanwhile")
	// ErrUnnoted means that all was saved, but that a partner is out of reach and its older list could undo this one.
	ErrUnnoted = errors.New("it was saved, but load the newest list again when the link is back")
)

// rounds is how often a list is sent while another import goes on undoing it.
const rounds = 3

// A comparison is one import of a file.
type comparison struct {
	*File
	source *client.Client // nil if the feed is taken to be new
	me     client.Reference
	treaty *treaty.Treaty
	scope  mapping.Scope
	series string      // of its bulletins, if it is an outside feed
	read   client.Time // the network's time before the file was read
	list   answer.List // as its reports cite it; it has no time if only the rows have
	places sync.Map    // see placeBesideNow
	byName rowsByName

	partial       string // what shows that the file lacks some of its list's rows
	line          line
	refusing      bool      // it will fail with ErrUnordered, so it says nothing new unless that is a warning
	moved         int       // see Summary
	standsStill   bool      // it is a poll whose rows have changed while its date has not
	strayID       bool      // see hasStrayID
	unnoted       error     // see announce
	plansHeld     error     // see comparePlans
	correctsApart bool      // it corrects a list that a partner, now out of reach, may have seen
	apartSince    time.Time // the edition at which its overlaps begin, if a partner is out of reach
}

// Send reports, as a source, what the file changes. It leaves out wrong rows, casts their doubts, and
// if there are any it takes no thing to have gone, unless it is a poll. After an error some of the
// file may have been saved, and sending it again adds only the rest. After
// ErrCutShort, ErrOtherList, ErrNoColumn, ErrLostZeros, ErrRenumbered or ErrRowNumbers none has been.
func (f *File) Send(ctx context.Context, source *client.Client) (Summary, error) {
	c, s, err := f.compare(ctx, source)
	if err != nil || c.line.late {
		return s.Summary, err
	}
	if err := c.announce(ctx, s); err != nil {
		return Summary{}, err
	}
	total, err := c.sendWithPlans(ctx, s)
	if total.Moved = c.moved; f.Problems.Count() > 0 && !c.line.late && (err == nil || errors.Is(err, ErrUnordered)) {
		doubted, failed := c.sendDoubts(ctx, false)
		total.Doubted, err = total.Doubted+doubted, cmp.Or(err, failed)
	}
	return total, cmp.Or(err, c.unnoted, c.plansHeld, c.trouble(total))
}

// sendUntilShown keeps two imports that overlap from opening what the newer does not. Each looks again after it has saved, so at least
// one sees the other. An import saves only notices until it has looked, and a newer list outranks what those announce, however late that lands.
func (c *comparison) sendUntilShown(ctx context.Context, first *survey) (total Summary, err error) {
	s := first
	for round := range rounds {
		if s.lifts {
			if _, err = c.pour(ctx, s, c.notice); err == nil {
				s, err = c.survey(ctx)
			}
			if err != nil || c.line.late {
				total.Late = c.line.late
				return total, err
			}
		}
		sent, err := c.send(ctx, s)
		if round > 0 {
			total.add(Summary{New: sent.New, Changed: sent.Changed, Gone: sent.Gone, Restated: sent.Restated, Confirmed: sent.Confirmed, Doubted: sent.Doubted})
		} else if total = sent; err == nil {
			err = c.announce(ctx, first) // the link may have been cut meanwhile
		}
		if err != nil || c.Own || sent.Reports() == 0 && c.line.traced {
			return total, cmp.Or(err, total.held())
		}
		if s, err = c.survey(ctx); err != nil || c.line.late || s.sent() == 0 || s.Reports() == 0 && round == rounds-1 {
			return total, cmp.Or(err, total.held())
		}
	}
	return total, ErrOvertaken
}

// Preview shows what Send would report. With no source, the feed is taken to be new.
func (f *File) Preview(ctx context.Context, source *client.Client, show func(*Report) error) (Summary, error) {
	c, s, err := f.compare(ctx, source)
	if err != nil || c.line.late {
		return s.Summary, err
	}
	showAll := func(_ context.Context, r *Report) (err error) {
		for _, r := range r.sent() {
			err = cmp.Or(err, show(r))
		}
		return err
	}
	total, err := c.eachPass(ctx, 1, !s.unheard, func(ctx context.Context, p *pass, statements []*statement) error {
		p.take = showAll
		return p.run(ctx, statements)
	})
	if total.Moved = c.moved; err == nil {
		total.Planned, err = c.previewPlans(ctx, s, show)
	}
	if err == nil && f.Problems.Count() > 0 {
		var doubts Summary
		doubts, err = c.eachPass(ctx, 1, source != nil, func(ctx context.Context, p *pass, _ []*statement) error {
			p.take = showAll
			return p.castDoubts(ctx, nil)
		})
		total.Doubted += doubts.Doubted
	}
	return total, cmp.Or(err, total.held(), c.plansHeld, c.trouble(total))
}

func (f *File) boot() string {
	if f.Own {
		return record.ImportBoot + f.mapping.Feed
	}
	return record.ListBoot + f.mapping.Feed
}

// isWhole reports whether the file speaks for every thing of its feed.
func (c *comparison) isWhole() bool {
	return c.mapping.Snapshot && c.Problems.Count() == 0 && c.partial == ""
}

// begin returns the file's comparison, with its list's time.
func (f *File) begin(ctx context.Context, source *client.Client) (*comparison, error) {
	c := &comparison{File: f, source: source, treaty: new(treaty.Treaty), scope: f.mapping.Scope(), read: f.options.Clock.read, partial: f.lacksRows()}
	if f.mapping.Issuer != "" {
		c.series = record.FeedSeries(f.mapping.Issuer, f.mapping.Feed)
	}
	if source != nil {
		if err := c.meet(ctx); err != nil {
			return c, err
		}
	}
	if c.list = (answer.List{File: f.Digest, At: f.asOf, Day: f.dateOnly}); f.options.AsOf == Now {
		c.list.At, c.list.Now, c.list.Ahead = c.read.Earliest, true, f.options.Clock.ahead.Round(time.Second)
		if source != nil {
			c.list.At = c.list.At.Add(-f.age())
		}
	}
	return c, nil
}

// compare finds the file's place among its feed's lists, and what it would change.
func (f *File) compare(ctx context.Context, source *client.Client) (c *comparison, s *survey, err error) {
	if c, err = f.begin(ctx, source); err != nil {
		return c, new(survey), err
	}
	if source == nil {
		return c, &survey{unheard: true}, nil
	}
	if err = c.checkEnd(ctx); err == nil {
		s, err = c.survey(ctx)
	}
	if err == nil && c.hasStrayID(s) {
		c.strayID = true
		s, err = c.survey(ctx)
	}
	if err == nil && s.lacks.Thing != "" && f.mayLackRows() != "" {
		c.partial = f.mayLackRows()
		s, err = c.survey(ctx)
	}
	if err != nil {
		return c, new(survey), err
	}
	c.standsStill = f.isPolled() && s.corrects
	var renumbered error
	c.moved, renumbered = s.moves.judge(f.options.Replace)
	if c.line.late { // only a list of the same things makes one late
		err = cmp.Or(f.doubtZeros(s), f.doubtLikeness(s, s.others))
		s.Summary = Summary{Unchanged: s.Unchanged, Older: f.values - s.Unchanged, Late: true}
	} else {
		err = cmp.Or(f.doubtZeros(s), renumbered, f.doubt(s))
	}
	if s.zeros, s.moves = (zeros{}), (moves{}); err != nil {
		s.Summary = Summary{}
	} else if f.IsPart() { // nothing would go, but it must not pass for a whole list
		c.partial = cmp.Or(c.partial, f.page())
	}
	return c, s, err
}

// meet asks the network what every pass needs.
func (c *comparison) meet(ctx context.Context) error {
	if c.read.Token == "" {
		now, err := c.source.Time(ctx)
		if err != nil {
			return err
		}
		c.read = *now
	}
	me, err := c.source.Me(ctx)
	if err != nil {
		return err
	}
	c.me = client.Reference{Network: me.Network, Source: me.Name, Boot: c.boot()}
	if c.treaty, err = readTreaty(ctx, c.source); err != nil {
		return fmt.Errorf("read the treaty: %w", err)
	}
	return nil
}

// eachPass does some work on each share, and adds up the summaries.
func (c *comparison) eachPass(ctx context.Context, workers int, recall bool, work func(context.Context, *pass, []*statement) error) (total Summary, err error) {
	var mu sync.Mutex
	err = c.eachShare(ctx, workers, func(ctx context.Context, sh share) error {
		p := &pass{comparison: c, share: sh}
		statements, err := c.inForce(sh)
		if err == nil && recall {
			p.recollection, err = c.recall(ctx, sh)
		}
		if err == nil {
			err = work(ctx, p, statements)
		}
		mu.Lock()
		defer mu.Unlock()
		total.add(p.summary)
		return err
	})
	return total, err
}

// pour goes through the file, and saves what is chosen of each outcome.
func (c *comparison) pour(ctx context.Context, s *survey, choose func(*Report) []*Report) (Summary, error) {
	return c.eachPass(ctx, workers, !s.unheard, func(ctx context.Context, p *pass, statements []*statement) error {
		out := sender{comparison: c}
		p.take = func(ctx context.Context, r *Report) error { return out.add(ctx, choose(r)...) }
		if err := p.run(ctx, statements); err != nil {
			return err
		}
		return out.flush(ctx)
	})
}

// send saves what a survey has found to differ, and leaves a trace of the list. A snapshot's last report
// waits for all the others and says that the list is whole, so that one which changes anything needs no other.
func (c *comparison) send(ctx context.Context, s *survey) (total Summary, err error) {
	var last []*Report
	whole := c.isWhole() && s.Held == 0
	if total = s.Summary; s.sent() > 0 {
		total, err = c.pour(ctx, s, func(r *Report) []*Report {
			if whole && r.isListing() && r.key() == s.last && r.HomeOnly == c.mapping.HomeOnly {
				last = r.sent()
				return nil
			}
			return r.sent()
		})
	}
	list := c.list
	list.Scope = c.scope.Digest
	switch list.Whole = whole && total.Held == 0; {
	case err != nil:
		return total, err
	case last != nil:
		last[0].Cites = c.cite(last[0], list)
	case c.Own || list.At.IsZero() || c.line.traced || total.Held > 0 || !whole && total.Reports() > 0:
		c.line.traced = true
		return total, nil
	default:
		last = []*Report{c.trace(s.anchor, list, "")}
	}
	out := sender{comparison: c}
	return total, cmp.Or(out.add(ctx, last...), out.flush(ctx))
}

// trace returns what says that a list has been loaded, where no report does: the withdrawal of a repeat that was
// never made. It is saved, backed up and shared like any observation, and takes no part in its fact's verdict.
func (c *comparison) trace(on anchor, list answer.List, more string) *Report {
	if on.Thing == "" {
		on.Key = answer.Key{Thing: "feed/" + c.mapping.Feed, Attribute: "loaded"}
	}
	homeOnly := c.mapping.HomeOnly || on.keptHome
	return &Report{dating: undated, Observation: intake.Observation{
		Thing: on.Thing, Attribute: on.Attribute, Seq: uint64(max(1, list.At.Unix())), ObservedAt: list.At,
		Withdrawn: true, Repeats: &c.me, HomeOnly: homeOnly, Shareable: !homeOnly, Cites: citesOf(c.Digest+answer.TraceMark, []byte(answer.CiteIssuer(c.issuer())+more), list),
	}}
}

// notice returns the trace which says that a report is about to lift the feed's word on its fact, and with what revision.
func (c *comparison) notice(r *Report) []*Report {
	if !r.liftsHere && !r.liftsAbroad {
		return nil
	}
	n := c.trace(anchor{r.key(), r.HomeOnly || !r.liftsAbroad}, c.list, ","+answer.NoticeCite)
	n.repeatNothing(noticeNumber, record.Revision(r.Seq))
	return []*Report{n}
}

// Each sort of trace repeats another nothing, so that it supersedes none of the others. A list's repeats the number 0.
const noticeNumber, gapNumber = 1, 2

// repeatNothing makes a trace one of a sort, that goes before the report of a revision.
func (r *Report) repeatNothing(number, revision uint64) {
	r.Repeats = new(*r.Repeats)
	r.Repeats.Seq, r.Seq = number, revision<<record.RevisionShift
}
