package past

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/budget"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past/checkpoints"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A When names a past picture. It means the same to every store.
type When struct {
	At     Time
	Policy string // its version, by today's rule
	// Without leaves out what some partners' merges brought.
	Without []Since `cbor:",omitempty"`
	// Cuts are those of them before which the partner's reports had been coming.
	Cuts []Since `cbor:",omitempty"`
	// Undated are the origins of which the picture also has whatever may have come by then, and is in no checkpoint of that time.
	Undated []string `cbor:",omitempty"`
	// NotedBy, unless it is zero, leaves out of those what no checkpoint had by that later time, and all of a partition that has one of At itself.
	NotedBy Time `cbor:",omitzero"`
	Stale   bool `cbor:",omitempty"` // the journal may be read without a majority
	// Noted is the journal's last reading of all partitions by then.
	Noted Reading
	// Flowing are points that the journal's partition had reached by then, of the partners that were in no merge.
	Flowing Points `cbor:",omitempty"`
	Unsure  bool   `cbor:",omitempty"` // some of the documents that then made the policy are gone
	Rough   bool   `cbor:",omitempty"` // see Roughly
	Moment  uint64 `cbor:",omitempty"` // names one comparison of a merge that goes on
}

// Resolve returns the When of a label on this network's timeline, its documents, and the label of an answer from it.
func (s *Service) Resolve(ctx context.Context, label time.Time, stale bool) (When, Charter, *answer.Known, error) {
	return s.resolve(ctx, "known_at", label, stale)
}

// resolve takes the name of the label's parameter.
func (s *Service) resolve(ctx context.Context, name string, label time.Time, stale bool) (w When, c Charter, known *answer.Known, err error) {
	if !stale {
		s.store.Keeper.AwaitEstimate(ctx)
	}
	now, timed := s.store.Keeper.Estimate()
	if !timed {
		return w, c, nil, fmt.Errorf("%w: this store does not know the time", rpc.ErrUnavailable)
	}
	var bearers int
	if w.At, bearers = s.stretches(now).first(label); bearers == 0 && label.After(now.Label()) {
		return w, c, nil, fmt.Errorf("%w: %s: is still to come; this network's time is %s", rpc.ErrRefused, name, now.Label().Format(time.RFC3339))
	}
	known = &answer.Known{At: label.UTC(), Unsure: bearers > 1}
	if c, err = s.charterAt(ctx, w.At, stale, known); errors.Is(err, errTooEarly) {
		return w, c, known, fmt.Errorf("%w: %s: %w", rpc.ErrRefused, name, err)
	} else if err != nil {
		return w, c, known, err
	}
	w.Policy, w.Stale = c.Policy.Version, stale
	var next Points
	if w.Noted, next, err = s.readingAt(ctx, w.At, stale); err == nil {
		w.Flowing, err = s.flowingAt(ctx, w, next)
	}
	return w, c, known, err
}

// Policy returns that of a past picture.
func (s *Service) Policy(ctx context.Context, w When) (_ *verdict.Policy, err error) {
	c, kept := s.policies.find(w.Policy)
	if now := s.store.Policy(); now.Version == w.Policy {
		c.Policy = now
	} else if !kept {
		if c, err = s.charterAt(ctx, w.At, w.Stale, new(answer.Known)); err != nil {
			return nil, err
		} else if c.Policy.Version != w.Policy {
			return nil, fmt.Errorf("%w: the policy changed during the read", rpc.ErrUnavailable)
		}
	}
	f, err := s.FormerOf(ctx, w, c.Policy)
	return f.Policy, err
}

// A Label says what one partition's past picture rests on.
type Label struct {
	Known   answer.Known
	Imports Points

	Guessed []string `cbor:"-"` // the things whose records of that time could not be told from later ones
}

// rebuildAlone is Rebuild, with each thing judged by itself.
func (s *Service) rebuildAlone(ctx context.Context, shard store.Shard, w When, things []string) (*picture.Partition, Label, error) {
	policy, err := s.Policy(ctx, w)
	if err != nil {
		return nil, Label{}, err
	}
	if err := s.replays.Acquire(ctx, 1); err != nil {
		return nil, Label{}, err
	}
	defer s.replays.Release(1)
	excerpts, label, err := s.Excerpts(shard, w, things)
	if err != nil {
		return nil, label, err
	}
	then := s.PictureOf(shard.Partition, excerpts, things, policy).At(s.Instant(w.At))
	then.Pull()
	return then, label, nil
}

// replaysAtOnce is how many histories a store goes through together. Each takes a core, and tens of megabytes while it lasts.
func replaysAtOnce(b *budget.Budget) int64 {
	return max(1, min(b.Limit()/(256<<20), int64(runtime.GOMAXPROCS(0))))
}

// PictureOf returns one in memory.
func (s *Service) PictureOf(p record.Partition, excerpts []logstore.Excerpt, things []string, policy *verdict.Policy) *picture.Partition {
	return picture.Open(picture.Config{Logs: logsOf(excerpts, things), Limits: s.store.PictureLimits.Scaled(s.store.Budget.Scale)}, policy).Partition(p)
}

// Label turns the freshness of a read into that of its answer from the past. Its import points are those that all the labels bear out.
func (s *Service) Label(fresh answer.Freshness, w When, c Charter, known *answer.Known, labels ...Label) answer.Freshness {
	return c.nameWithheld(s.label(fresh, w, known, labels...))
}

// nameWithheld adds to each import point the kinds that it then left out, and names those that were then declined. It leaves out the members that joined later.
func (c Charter) nameWithheld(fresh answer.Freshness) answer.Freshness {
	for network, point := range fresh.Imports {
		if point.AsOf == nil && !c.State.EverMember(network) {
			delete(fresh.Imports, network)
			continue
		}
		point.Partial = c.State.Sharing().PartialShown(network, c.State.Home())
		fresh.Imports[network] = point
	}
	fresh.NotHeld = c.State.Sharing().Declined(c.State.Home())
	return fresh
}

// label is as much of Label as a store can tell from a When that it was sent.
func (s *Service) label(fresh answer.Freshness, w When, known *answer.Known, labels ...Label) answer.Freshness {
	imports := map[string]answer.Import{}
	for network, now := range fresh.Imports {
		line := watermark.Line{Order: s.store.Keeper.Order(), Origin: network}
		var shared watermark.Course
		for i, label := range labels {
			if own := (watermark.Course{At: label.Imports[network]}); i == 0 {
				shared = own
			} else {
				shared = line.SharedCourse(shared, own)
			}
		}
		at := shared.At.Label()
		then := answer.Import{Link: now.Link, Relayed: now.Relayed, AsOf: at, PictureAsOf: at, UrgentAsOf: at}
		if at != nil {
			then.Era, then.PictureEra = shared.At.Era.Name(), shared.At.Era.Name()
		}
		imports[network] = then
	}
	for _, label := range labels {
		known = known.With(&label.Known)
	}
	fresh.Imports, fresh.PolicyVersion, fresh.Known = imports, w.Policy, known
	return fresh
}

// Excerpts returns the records from which Rebuild makes its picture.
func (s *Service) Excerpts(shard store.Shard, w When, things []string) (excerpts []logstore.Excerpt, label Label, err error) {
	f, err := s.End(shard, w)
	if err != nil {
		return nil, label, err
	}
	held, _, err := checkpoints.Without(shard, checkpoints.RestsOn(f.Checkpoint), w.Without)
	if err != nil {
		return nil, label, err
	}
	if excerpts, err = shard.Excerpts(held, things); errors.Is(err, logstore.ErrInexact) {
		excerpts, label.Guessed, err = s.excerptsByStamps(shard, w, held, things)
	}
	if err != nil {
		return nil, label, WhyInexact(shard, f.Summarised, err)
	}
	if len(w.Undated) > 0 {
		more, err := s.undated(shard, w, f, things)
		if excerpts = append(excerpts, more...); err != nil {
			return nil, label, WhyInexact(shard, nil, err)
		}
	}
	unsure := f.Partial || len(label.Guessed) > 0 || len(f.Maybe) > 0 && s.mayHaveCome(shard, f.Maybe, things, w.At)
	label.Known, label.Imports = answer.Known{At: w.At.Label(), Summary: len(f.Summarised) > 0, Unsure: unsure}, s.pointsAt(shard, w, f)
	if f.At != (Time{}) {
		label.Known.Checkpoint = new(f.At.Label())
	}
	return excerpts, label, nil
}

// WhyInexact says why, if an error means that a replica cannot give exactly some records.
func WhyInexact(shard store.Shard, summarised []frontier.Span, err error) error {
	if !errors.Is(err, logstore.ErrInexact) {
		return err
	}
	why := lacksRecords
	if len(shard.Frontier().Lacks(summarised...)) > 0 {
		why = "a partner's summary stood in for records that have yet to come"
	}
	return fmt.Errorf("%w: %s cannot rebuild the picture of that time: %s", rpc.ErrUnavailable, shard.Store, why)
}

// Find also allows for what has come since the last checkpoint. For EndOfTime it returns what is held now.
func (s *Service) Find(shard store.Shard, t Time) (checkpoints.Found, error) {
	now := store.CheckpointOf(s.store, shard.Partition)
	if t == checkpoints.EndOfTime {
		return checkpoints.Found{Checkpoint: now}, nil
	}
	f, err := checkpoints.Find(shard, t)
	if lately := s.lately(); !f.Closed && (f.Next != nil || lately.Era != t.Era || lately.MS-t.MS < 2*checkpoints.LongestGap.Milliseconds()) {
		f.Allow(now)
	}
	return f, err
}

// excerptLogs give a picture each excerpt as one block. Their positions are made up, since a picture only counts them.
type excerptLogs struct {
	held   frontier.Frontier
	blocks map[frontier.Log][]excerptBlock
}

type excerptBlock struct {
	span   frontier.Span
	things logstore.Things
}

func logsOf(excerpts []logstore.Excerpt, things []string) excerptLogs {
	const recordsPerThing = 8 // a guess, by which the picture chooses how to take a block in
	l, ends := excerptLogs{blocks: map[frontier.Log][]excerptBlock{}}, map[frontier.Log]uint64{}
	var spans []frontier.Span
	for _, e := range excerpts {
		if things != nil {
			e.Records = min(e.Records, 1+recordsPerThing*len(things))
		}
		span := frontier.Span{Log: e.Log, Range: frontier.Range{From: ends[e.Log], To: ends[e.Log] + uint64(e.Records)}}
		ends[e.Log], spans, l.blocks[e.Log] = span.Range.To, append(spans, span), append(l.blocks[e.Log], excerptBlock{span, e.Things})
	}
	l.held = frontier.Of(spans)
	return l
}

// Frontier implements picture.Logs.
func (l excerptLogs) Frontier(record.Partition) frontier.Frontier { return l.held }

// Replay implements picture.Logs.
func (l excerptLogs) Replay(wanted frontier.Span, yield func(frontier.Span, picture.Things) error) error {
	for _, b := range l.blocks[wanted.Log] {
		if b.span.Range.Within(wanted.Range).Len() == 0 {
			continue
		}
		if err := yield(b.span, b.things); err != nil {
			return err
		}
	}
	return nil
}
