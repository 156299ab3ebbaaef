package query

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/assignments"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// Which entries of the queue to show. The default is all that are not put off.
const (
	ShowTaken  = "taken" // by the reader
	ShowPutOff = "put-off"
	ShowAll    = "all"
)

// A QueueRequest asks for a page of the escalated facts, for one reader.
type QueueRequest struct {
	ListRequest
	Reason string // a list of reasons, and of the rules of contested facts
	Show   string
	Mine   bool   // only what the reader may rule on, needs this network's word, and no colleague has taken
	Reader string // a name
	Level  string // the reader's, or empty for any of the network's
}

type queueAsk struct {
	List           listAsk
	Reasons        []string
	Show           string
	Mine           bool
	Network, Level string
	Assigned       map[assignments.Fact]assigned
	Areas          *geometry.Atlas // to count by, or nil
}

func (ask queueAsk) atlases() []*geometry.Atlas { return append(ask.List.atlases(), ask.Areas) }

// assigned is what a scan needs of an assignment.
type assigned struct {
	_           struct{} `cbor:",toarray"`
	PutOff, Own bool
	Mark        uint64
}

type queuePart struct {
	List    listPart
	Pending map[assignments.Fact]*answer.Pending
	Counts  answer.QueueCounts
	InAreas map[int]int64
}

// ShowsHomeOnly implements store.Discreet.
func (p queuePart) ShowsHomeOnly() bool { return p.List.ShowsHomeOnly() }

// Queue is Escalated, narrowed to one reader's work. It counts whatever it hides.
func (r *Reader) Queue(ctx context.Context, req QueueRequest) (q answer.Queue, err error) {
	ask := queueAsk{Reasons: picture.Items(strings.ToLower(req.Reason)), Show: req.Show, Mine: req.Mine, Network: r.store.Identity.Network, Level: req.Level}
	if err := ask.check(); err != nil {
		return q, err
	}
	live, err := r.Assignments.Live(ctx, req.Stale)
	if err != nil {
		return q, err
	}
	ask.Assigned = make(map[assignments.Fact]assigned, len(live))
	for fact, all := range live {
		ask.Assigned[fact] = assigned{PutOff: all[0].PutOff, Own: all[0].By == req.Reader, Mark: all[0].Mark}
	}
	areas, uncounted := r.Areas.Select(ctx, "", req.Stale)
	if uncounted == nil {
		ask.Areas = areas.Atlas
	}
	var whole queuePart
	req.Names = true
	page, err := r.list(ctx, listOfEscalated, req.ListRequest,
		func(ctx context.Context, r *Reader, parts []record.Partition, stale bool, list listAsk) (_ listPart, fresh answer.Freshness, err error) {
			ask.List = list
			ask.List.Digests = true
			whole, fresh, err = queueQuery.ask(ctx, r, parts, stale, ask)
			return whole.List, fresh, err
		})
	if err != nil {
		return q, err
	}
	q = answer.Queue{Facts: []answer.QueueEntry{}, Total: page.Total, Next: page.Next, Warnings: page.Warnings, QueueCounts: whole.Counts, Freshness: page.Freshness}
	if uncounted != nil {
		q.Warnings = append(q.Warnings, fmt.Sprint("entries are not counted by area: ", uncounted))
	}
	for i, n := range whole.InAreas {
		q.Areas[areas.Names[i]] = n
	}
	for _, s := range page.Facts {
		fact := assignments.FactOf(s.FirstID(), s.Attribute)
		mark := markOf(s, s.Rank, s.Reasons)
		e := answer.QueueEntry{Summary: s, Mark: fmt.Sprintf("%016x", mark), InputsDigest: fmt.Sprintf("%016x", s.Digest)}
		if pending := whole.Pending[fact]; pending != nil {
			e.Pending = new(*pending)
			e.Pending.Withholding = r.Withholding(s.Thing, pending.Awaits)
		}
		if all := live[fact]; all != nil && !all[0].PutOff {
			e.Taken = all[0].Shown()
		} else if all != nil && all[0].Mark == mark {
			e.PutOff = all[0].Shown()
		}
		q.Facts = append(q.Facts, e)
	}
	return q, nil
}

// Withholding returns those of some networks that keep their reports and rulings on a thing from this one.
func (r *Reader) Withholding(thing string, networks []string) (withholding []string) {
	rules, kind := r.store.Board.State().Sharing(), record.FoldKind(record.KindOf(thing))
	for _, network := range networks {
		if network != r.store.Identity.Network && rules.Withholds(network, kind, r.store.Identity.Network) {
			withholding = append(withholding, network)
		}
	}
	return withholding
}

func (ask queueAsk) check() error {
	if shows := []string{ShowTaken, ShowPutOff, ShowAll}; ask.Show != "" && !slices.Contains(shows, ask.Show) {
		return fmt.Errorf("%w: show: %.40q is not one of %v", rpc.ErrRefused, ask.Show, shows)
	}
	known := append(slices.Sorted(maps.Keys(answer.Words.Reasons)), verdict.Contested.String())
	for _, reason := range ask.Reasons {
		if !slices.Contains(known, reason) {
			return fmt.Errorf("%w: reason: %.40q is not one of %v", rpc.ErrRefused, reason, known)
		}
	}
	return nil
}

// markOf stands for all that makes an entry urgent. Assignments store it, so a change would bring back all that is put off.
// It has the leading report, since a conflict that ends and begins again may differ in nothing else.
func markOf(s answer.Summary, rank int, reasons []string) uint64 {
	mark := xxh3.HashStringSeed(fmt.Sprintln(s.Value, s.Network, s.Source, s.Boot, s.Seq), uint64(rank))
	for _, reason := range reasons {
		mark = xxh3.HashStringSeed(reason, mark)
	}
	return mark
}

// mostKinds bounds a count by kind, since any prefix is one.
const mostKinds = 100

func newQueuePart() queuePart {
	return queuePart{
		Pending: map[assignments.Fact]*answer.Pending{}, InAreas: map[int]int64{},
		Counts: answer.QueueCounts{Kinds: map[string]int64{}, Reasons: map[string]int64{}, Areas: map[string]int64{}},
	}
}

var queueQuery = newSurvey("queue",
	func(ask queueAsk, shards iter.Seq[store.Shard]) (queuePart, error) {
		t := &triage{queueAsk: ask, queuePart: newQueuePart(), causes: map[cause]*caused{}}
		t.queuePart.List = ask.List.scan(shards, t.rows)
		for _, c := range t.causes {
			for _, name := range c.names {
				if c.entries > 0 {
					t.Counts.Reasons[name] += c.entries
				}
			}
		}
		return t.queuePart, nil
	},
	func(ask queueAsk, parts []queuePart) queuePart {
		whole, lists := newQueuePart(), []listPart{}
		for _, p := range parts {
			sum, n, hidden := &whole.Counts, p.Counts, &whole.Counts.Hidden
			addCounts(sum.Kinds, n.Kinds)
			addCounts(sum.Reasons, n.Reasons)
			addCounts(whole.InAreas, p.InAreas)
			hidden.NoMandate, hidden.Awaiting = hidden.NoMandate+n.Hidden.NoMandate, hidden.Awaiting+n.Hidden.Awaiting
			hidden.PutOff, hidden.Taken = hidden.PutOff+n.Hidden.PutOff, hidden.Taken+n.Hidden.Taken
			lists, sum.Unplaced = append(lists, p.List), sum.Unplaced+n.Unplaced
		}
		if kinds := whole.Counts.Kinds; len(kinds) > mostKinds {
			for _, kind := range slices.Sorted(maps.Keys(kinds))[mostKinds:] {
				delete(kinds, kind)
			}
		}
		whole.List = ask.List.join(lists)
		for _, s := range whole.List.Facts {
			fact := assignments.FactOf(s.FirstID(), s.Attribute)
			for _, p := range parts {
				if pending := p.Pending[fact]; pending != nil {
					whole.Pending[fact] = pending
				}
			}
		}
		return whole
	})

func addCounts[K comparable](to, more map[K]int64) {
	for key, n := range more {
		to[key] += n
	}
}

// A triage sorts one worker's rows into those that the reader is shown, and those that are hidden.
type triage struct {
	queueAsk
	queuePart
	causes map[cause]*caused
	room   []int
}

// A cause is all that decides the reasons of an entry.
type cause struct {
	reasons verdict.Reasons
	rule    verdict.Rule
	doubt   string
}

type caused struct {
	reasons []string // as its entries have them
	names   []string // and the rule, if they are contested
	wanted  bool
	entries int64
}

func (t *triage) causeOf(row picture.Row) *caused {
	key := cause{row.Reasons(), row.Rule(), row.Doubt()}
	c := t.causes[key]
	if c == nil {
		c = &caused{reasons: slices.Concat(key.reasons.Names(), strings.Fields(key.doubt))}
		if c.names = slices.Clone(c.reasons); row.Status() == verdict.Contested {
			c.names = append(c.names, key.rule.String())
		}
		c.wanted = len(t.Reasons) == 0 || slices.ContainsFunc(c.names, func(name string) bool { return slices.Contains(t.Reasons, name) })
		t.causes[key] = c
	}
	return c
}

// A mandate is who may rule on the kind in hand.
type mandate struct {
	kind     string
	reader   bool     // the reader may
	together []string // the networks, if all must
}

func (t *triage) mandateFor(terms *treaty.Treaty, kind string) mandate {
	m, of := mandate{kind: strings.Clone(kind)}, terms.Mandate(kind)
	if member := terms.Member(t.Network); member != nil {
		m.reader = slices.ContainsFunc(member.Levels, func(l treaty.Level) bool { return terms.MayRule(kind, t.Network, cmp.Or(t.Level, l.Name)) })
	}
	if of != nil && of.Together {
		m.together = of.By
	}
	return m
}

func (t *triage) rows(list listAsk, shard store.Shard, v picture.View) iter.Seq2[picture.Row, int] {
	return func(yield func(picture.Row, int) bool) {
		terms := shard.Picture.Policy().Treaty
		m := t.mandateFor(terms, "")
		for row, rank := range list.rows(shard, v) {
			c := t.causeOf(row)
			if !c.wanted {
				continue
			}
			if kind := record.KindOf(row.Key().Thing); kind != m.kind {
				m = t.mandateFor(terms, kind)
			}
			if !t.shows(row, rank, c, &m) {
				continue
			}
			c.entries++
			t.Counts.Kinds[m.kind]++
			if t.countPlace(row.Place()); !yield(row, rank) {
				return
			}
		}
	}
}

// shows counts a row that it hides.
func (t *triage) shows(row picture.Row, rank int, c *caused, m *mandate) bool {
	fact := assignments.FactOf(row.FirstID(), row.Key().Attribute)
	a, held := t.Assigned[fact]
	// An entry is hidden only while it is what was taken or put off. One can be taken with no mark.
	same := held && (a.Mark == 0 && !a.PutOff || a.Mark == markOf(row.Summary(), rank, c.reasons))
	taken, putOff := held && !a.PutOff, a.PutOff && same
	if t.Show == ShowTaken && (!taken || !a.Own) || t.Show == ShowPutOff && !putOff {
		return false
	}
	var pending *answer.Pending
	if m.together != nil && verdict.RanksRulings(rank) {
		if pending = row.Pending(); pending != nil {
			t.Pending[fact] = pending
		}
	}
	// Any officer may acknowledge what is withheld, and no other network can.
	others := t.Mine && row.Reasons()&verdict.ReasonWithheld == 0
	switch hidden := &t.Counts.Hidden; {
	case others && !m.reader:
		hidden.NoMandate++
	case others && pending != nil && slices.Contains(pending.By, t.Network):
		hidden.Awaiting++
	case putOff && t.Show == "":
		hidden.PutOff++
	case t.Mine && taken && same && !a.Own:
		hidden.Taken++
	default:
		return true
	}
	return false
}

func (t *triage) countPlace(place geometry.Place) {
	if !place.Known() {
		t.Counts.Unplaced++
	} else if t.Areas != nil {
		t.room = t.Areas.Find(place, t.room)
		for _, area := range t.room {
			t.InAreas[area]++
		}
	}
}
