package fieldagent

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
)

// A report replaces its witness's last by a higher number in one boot, or by being provably
// later. Across boots it may be neither, and the device would contest itself. So once a report is
// saved that would have replaced another within one boot, the agent withdraws that other in its own
// boot. The withdrawal takes the very next number, which outnumbers nothing that a copy of the folder
// has said since, and has no earliest time, so that it can replace nothing else.

// A word is the last saved report of one boot and witness on one fact, or an earlier one that was seen after it.
type word struct {
	Place    uint64        `json:"place"` // that it had in the outbox
	Boot     string        `json:"boot"`
	Seq      uint64        `json:"seq"`               // the boot's highest
	Through  uint64        `json:"through,omitzero"`  // in the last word: the highest of any boot
	Value    string        `json:"value,omitzero"`    // a digest; none if it is a withdrawal
	Date     time.Time     `json:"date,omitzero"`     // if its producer gave one
	Accuracy time.Duration `json:"accuracy,omitzero"` // the most that Date may be ahead
	Stamp    record.Stamp  `json:"stamp"`
	After    time.Time     `json:"after,omitzero"` // for a withdrawal: the earliest time of the reports that it came after

	// From and By bound a word that has no Date by the device's own date, which may be far from the network's.
	From time.Time `json:"from,omitzero"`
	By   time.Time `json:"by,omitzero"`

	Fresh  bool `json:"fresh,omitzero"`  // it has no age, and is not in doubt
	Token  bool `json:"token,omitzero"`  // it was made after a time token
	Shared bool `json:"shared,omitzero"` // it may leave the network
	Abroad bool `json:"abroad,omitzero"` // it, or an earlier report of its boot, may have left
	Clear  bool `json:"clear,omitzero"`  // the folder's treaty read it as an all-clear
	Limit  bool `json:"limit,omitzero"`  // and as one that may restrict
	Unread bool `json:"unread,omitzero"` // the folder had no treaty

	// Pooled says that it stands for whatever format 1 said, which named no witness. Each topic then replaced all the others.
	Pooled bool `json:"pooled,omitzero"`
}

// wordsKept bounds the boots that are remembered for one fact. One that is forgotten stands until a report is provably later.
const wordsKept = 8

func factOf(o *client.Observation) []byte {
	kind := record.KindOf(o.Thing) // a store takes it, and the attribute, in any spelling
	sum := sha256.Sum256([]byte(o.Witness + "\x00" + record.Fold(kind) + o.Thing[len(kind):] + "\x00" + record.Fold(o.Attribute)))
	return sum[:16]
}

func (t *txn) wordOf(place uint64, e *client.Entry, r *client.Result) word {
	keptHome := slices.ContainsFunc(r.Warnings, func(w string) bool { return strings.HasPrefix(w, "home_only") })
	w := word{
		Place: place, Boot: e.Boot, Seq: e.Seq, Stamp: r.Stamp,
		Token: e.Token.Text != "", Shared: !e.HomeOnly && !keptHome,
	}
	w.Fresh = e.Age == 0 && !w.inDoubt()
	w.Abroad, w.Value = w.Shared, valueDigest(&e.Observation)
	if e.Dated {
		w.Date, w.Accuracy = e.ObservedAt, e.Accuracy+e.Waited
		return w
	}
	if w.By = e.ObservedAt.Add(t.lag() - time.Duration(e.Age*float64(time.Second))); w.Token {
		w.From = w.By.Add(-e.Waited)
	}
	return w
}

// follows reports whether y is known to be later than x, wherever x can be seen.
func (y *word) follows(x *word) bool {
	if y.Place <= x.Place || !y.Fresh {
		return false
	}
	if !y.Date.IsZero() && (x.Date.IsZero() && !x.endedBefore(y.earliest()) || !y.Date.After(x.Date)) {
		return false
	}
	return x.Pooled || y.Token && (y.Shared || !x.Abroad)
}

// endedBefore reports whether a word with no Date is before a date by both wall clocks, since either may be wrong.
func (y *word) endedBefore(date time.Time) bool {
	_, latest := y.Stamp.Labels()
	return latest != nil && date.After(*latest) && !y.By.IsZero() && date.After(y.By)
}

func (y *word) provablyAfter(x *word) bool {
	return y.Stamp.Era == x.Stamp.Era && y.Stamp.Earliest > x.Stamp.Latest
}

func (y *word) inDoubt() bool { return strings.HasSuffix(y.Boot, doubtSuffix) }

// takesBack reports whether y is a withdrawal that ends x, even if it is not known to be later. A withdrawal
// contests nothing, so an all-clear that it left would be settled. A warning is left unless y was made after it.
func (y *word) takesBack(x *word) bool {
	if y.Value != "" || y.Place <= x.Place {
		return false
	}
	return x.Clear && !y.spares(x) || y.Fresh && y.Date.IsZero() || x.Unread && !y.inDoubt() && !y.predates(x)
}

// spares reports whether y is a withdrawal from before the limit x.
func (y *word) spares(x *word) bool {
	return x.Limit && (y.predates(x) || y.predates(&word{After: x.By}))
}

// earliest returns the zero time if y may be of any age.
func (y *word) earliest() time.Time {
	switch earliest, _ := y.Stamp.Labels(); {
	case !y.Date.IsZero():
		return y.Date.Add(-y.Accuracy)
	case earliest != nil && earliest.After(y.After):
		return *earliest
	}
	return y.After
}

// predates reports whether y's date or age puts it before x, by either wall clock.
func (y *word) predates(x *word) bool {
	if !y.Date.IsZero() {
		latest := y.Date.Add(y.Accuracy + time.Second) // it may have no fraction
		return latest.Before(x.earliest()) || latest.Before(x.From)
	}
	_, latest := y.Stamp.Labels()
	return !y.Fresh && (latest != nil && latest.Before(x.earliest()) || !x.Date.IsZero() && !y.By.IsZero() && y.By.Before(x.earliest()))
}

// standing returns the word of a boot that has said both. To withdraw the boot ends both, so it is the one
// that was seen last, or else a warning that may have been.
func standing(first, second word) word {
	if second.Seq < first.Seq {
		first, second = second, first
	}
	w := second
	aged, warns := !second.Fresh && !second.inDoubt(), first.Value != "" && !first.Clear
	if second.predates(&first) || aged && warns && !second.provablyAfter(&first) {
		w = first
	}
	w.Seq, w.Abroad = second.Seq, first.Abroad || second.Abroad
	return w
}

func (t *txn) wordsOn(fact []byte) (words []word) {
	t.getJSON(wordsTable, string(fact), &words)
	if words == nil && t.Pool.Pooled && t.get(heardTable, fact) != nil {
		words = append(words, t.Pool)
	}
	return words
}

// sparePool keeps the reports accepted so far from ending what format 1 said of a fact. That kept no
// note of a topic's messages, so one that may have been retained long ago may be older than its last.
func (t *txn) sparePool(fact []byte) {
	words := t.wordsOn(fact)
	if i := slices.IndexFunc(words, func(w word) bool { return w.Pooled }); i >= 0 {
		words[i].Place = t.Last
		t.remember(wordsTable, fact, t.marshal(words))
	}
}

// endPoolBefore withdraws what format 1 said of a fact ahead of its sensor's plain all-clear or withdrawal, so that the two never stand together.
// Any other report must be saved first: until then, the withdrawal could leave the fact less cautious than the report would.
func (t *txn) endPoolBefore(m *Message) {
	o := &m.Observation
	plain := !o.HomeOnly && !o.Doubt && o.Repeats == nil && o.Ruling == nil && o.Bulletin == "" && len(o.Cites) == 0 && o.Age == 0 && m.overdue == 0 && o.ObservedAt.IsZero()
	if !t.Pool.Pooled || !plain || !o.Withdrawn && (!t.isClear(o) || t.isLimit(o)) {
		return
	}
	if fact := factOf(o); t.get(heardTable, fact) == nil && t.get(wordsTable, fact) == nil {
		t.withdraw(&client.Entry{Observation: *o}, &t.Pool, &word{Value: valueDigest(o)}, "", false)
		t.remember(wordsTable, fact, t.marshal([]word{}))
	}
}

// valueDigest returns a word's Value.
func valueDigest(o *client.Observation) string {
	if o.Withdrawn {
		return ""
	}
	return fmt.Sprintf("%.8x", digestOf(client.Observation{Value: o.Value}))
}

// isWord reports whether an entry is a producer's own report. Only the withdrawals that are made here have no reading.
func isWord(e *client.Entry) bool {
	return !e.Doubt && e.Repeats == nil && e.Ruling == nil && e.Bulletin == "" && !e.ObservedAt.IsZero()
}

// stand notes a report that has been saved, and withdraws the words of other boots that it replaces.
func (t *txn) stand(place uint64, e *client.Entry, r *client.Result) {
	if !isWord(e) {
		return
	}
	fact, next := factOf(&e.Observation), t.wordOf(place, e, r)
	next.Clear, next.Limit = t.isClear(&e.Observation), t.isLimit(&e.Observation)
	next.Unread = t.terms == nil
	words := t.wordsOn(fact)
	highest := max(through(words), e.Seq)
	for _, x := range words {
		switch {
		case x.Pooled || x.Place > next.Place:
		case e.Withdrawn && next.Fresh && next.Date.IsZero() && x.earliest().After(next.After):
			next.After = x.earliest()
		case x.Value == "" && next.Clear && next.predates(&x):
			t.oweLateRecall(e, &next, x)
		}
	}
	if e.Withdrawn {
		t.oweRecalls(e, next)
		t.endFormerAllClears(e, &next)
		for _, x := range words {
			if x.Place > next.Place && x.Clear && x.predates(&next) { // it was sent out of turn
				t.oweLateRecall(e, &x, next)
			}
		}
	}
	if i := slices.IndexFunc(words, func(w word) bool { return w.Boot == next.Boot }); i < 0 {
		words = append(words, next)
	} else {
		words[i] = standing(words[i], next)
	}
	slices.SortFunc(words, func(a, b word) int { return cmp.Compare(a.Place, b.Place) })
	last := words[len(words)-1]
	words = slices.DeleteFunc(words, func(x word) bool {
		switch {
		case !last.follows(&x) && !last.takesBack(&x):
			return false
		case x.Pooled:
			t.withdraw(e, &x, &last, "", !last.Shared)
		case x.Value != "" && x.Abroad && !last.Shared: // as within one boot, it still stands abroad
			t.withdraw(e, &x, &last, e.Witness, true)
			return false
		case x.Value == "", last.provablyAfter(&x): // the rule needs no help
		case x.Value == last.Value:
			return false
		default:
			t.withdraw(e, &x, &last, e.Witness, !x.Abroad)
		}
		return true
	})
	words[len(words)-1].Through = highest
	t.remember(wordsTable, fact, t.marshal(words[max(len(words)-wordsKept, 0):]))
}

func (t *txn) withdraw(fact *client.Entry, w, later *word, witness string, homeOnly bool) {
	o := client.Observation{Seq: w.Seq + 1, Thing: fact.Thing, Attribute: fact.Attribute, Witness: witness, Withdrawn: true, HomeOnly: homeOnly}
	if o.Note = record.FollowingNote; later.Value != "" {
		o.Note = record.ReplacedNote
	}
	t.enqueue(&client.Entry{Boot: w.Boot, Observation: o})
}

// factsKept bounds the values of wordsTable and heardTable together.
const factsKept = 200_000

// remember puts a value that the agent can do without, at the price of a contested fact.
func (t *txn) remember(of tableID, fact, value []byte) {
	if t.get(of, fact) == nil {
		if oldest := t.push(factOrderTable, append([]byte{byte(of)}, fact...), factsKept); oldest != nil {
			if tableID(oldest[0]) == wordsTable {
				t.loseTrack(through(t.wordsOn(oldest[1:])), t.now)
			}
			t.remove(tableID(oldest[0]), oldest[1:])
		}
	}
	t.put(of, fact, value)
}
