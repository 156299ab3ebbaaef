package fieldagent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
)

// A folder does not remember all its words: an earlier release kept none, and a restore or damage takes some.
// A withdrawal must end its witness's all-clears in every boot, so once one is saved the agent asks the network for them.

// A recall is a saved withdrawal for which the network has yet to be asked.
type recall struct {
	Thing     string `json:"thing"`
	Attribute string `json:"attribute"`
	Witness   string `json:"witness,omitzero"`
	Only      string `json:"only,omitzero"` // the one boot that it concerns, if not all
	By        word   `json:"by"`
	Fact      []byte `json:"fact"` // of By
}

// recallsAtOnce bounds the calls for which new reports may have to wait.
const recallsAtOnce = 32

func (t *txn) askLater(r recall) { t.push(recallsTable, t.marshal(r), factsKept) }

// oweRecalls notes what must be asked after a withdrawal.
func (t *txn) oweRecalls(e *client.Entry, by word) {
	r := recall{Thing: e.Thing, Attribute: e.Attribute, Witness: e.Witness, By: by, Fact: factOf(&e.Observation)}
	if t.askLater(r); t.Pool.Boot != "" && t.get(heardTable, r.Fact) != nil {
		r.Witness, r.Only = "", t.Pool.Boot
		t.askLater(r)
	}
}

// oweLateRecall is for an all-clear on e's fact that came after a withdrawal, and is from before it. Nothing would contest it.
func (t *txn) oweLateRecall(e *client.Entry, allClear *word, by word) {
	by.Place = allClear.Place
	t.askLater(recall{Thing: e.Thing, Attribute: e.Attribute, Witness: e.Witness, Only: allClear.Boot, By: by, Fact: factOf(&e.Observation)})
	t.warn("report %d is an all-clear from before a withdrawal of %.100q of %.100q, which therefore ends it", allClear.Seq, e.Attribute, e.Thing)
}

// A reminder is the network's answer to a recall.
type reminder struct {
	recall
	key, text []byte // in recallsTable
	reports   []client.LastReport
	err       error
}

// recall asks about the oldest withdrawals, and reports whether there were any. One that cannot be asked about goes to the back.
func (a *Agent) recall(ctx context.Context, s *sender) (asked bool, failure error) {
	var all []*reminder
	var unread bool
	if err := a.outbox.look(func(t *txn) error {
		all, unread = nil, t.get(metaTable, []byte(vocabularyKey)) == nil
		for key, text := range t.all(recallsTable) {
			r := &reminder{key: bytes.Clone(key), text: bytes.Clone(text)}
			t.fail(json.Unmarshal(text, &r.recall))
			if all = append(all, r); len(all) == recallsAtOnce {
				break
			}
		}
		return nil
	}); err != nil || all == nil {
		return false, err
	}
	if unread {
		if err := a.fetchVocabulary(ctx, s.client); err != nil && !client.Refused(err) {
			return true, err
		}
	}
	var calls sync.WaitGroup
	for _, r := range all {
		calls.Go(func() { r.reports, r.err = s.client.Said(ctx, r.Thing, r.Attribute, r.Witness) })
	}
	calls.Wait()
	err := a.outbox.change(func(t *txn) error {
		waiting := t.waitingBoots()
		for _, r := range all {
			if !bytes.Equal(t.get(recallsTable, r.key), r.text) {
				continue // another process has seen to it
			}
			switch {
			case client.Refused(r.err):
				t.warn("report %d withdrew %.100q of %.100q, but an all-clear that this folder has forgotten may stand: %v", r.By.Seq, r.Attribute, r.Thing, r.err)
			case r.err != nil:
				failure = &client.Unsaved{Thing: r.Thing, Cause: r.err}
				t.askLater(r.recall)
			default:
				t.endAllClears(r, waiting)
			}
			t.remove(recallsTable, r.key)
		}
		return nil
	})
	return true, cmp.Or(err, failure)
}

// waitingBoots returns each fact and boot that has an entry in the outbox.
func (t *txn) waitingBoots() map[string]bool {
	waiting := map[string]bool{}
	for _, value := range t.all(outboxTable) {
		e := t.entry(value)
		waiting[string(factOf(&e.Observation))+e.Boot] = true
	}
	return waiting
}

// endAllClears withdraws those of a reminder's all-clears that are not known to be later than its withdrawal.
func (t *txn) endAllClears(r *reminder, waiting map[string]bool) {
	e := client.Entry{Observation: client.Observation{Thing: r.Thing, Attribute: r.Attribute, Witness: r.Witness}}
	fact := factOf(&e.Observation)
	words := t.wordsOn(r.Fact)
	for _, x := range r.reports {
		saidSince := slices.ContainsFunc(words, func(w word) bool { return w.Boot == x.Boot && !w.Pooled && w.Place > r.By.Place })
		if e.Value = x.Value; r.Only != "" && x.Boot != r.Only || saidSince || waiting[string(fact)+x.Boot] || !t.isClear(&e.Observation) {
			continue
		}
		if r.Only == "" && ordered(r.By.Stamp, &x) { // if it is the earlier, the rule needs no help
			continue
		}
		remembered := slices.ContainsFunc(words, func(w word) bool { return w.Boot == x.Boot && r.By.spares(&w) })
		if remembered || x.Earliest != nil && r.By.spares(&word{Limit: t.isLimit(&e.Observation), After: *x.Earliest}) {
			continue
		}
		if x.Seq == t.State.Seq {
			t.State.Seq++ // the withdrawal takes that number
		}
		t.withdraw(&e, &word{Boot: x.Boot, Seq: x.Seq}, &r.By, r.Witness, x.HomeOnly || !r.By.Shared)
		if waiting[string(fact)+x.Boot] = true; r.By.Shared && words != nil {
			highest := through(words)
			if words = slices.DeleteFunc(words, func(w word) bool { return w.Boot == x.Boot }); len(words) > 0 {
				words[len(words)-1].Through = highest
			} else {
				t.loseTrack(highest, t.now)
			}
			t.remember(wordsTable, r.Fact, t.marshal(words))
		}
	}
}

// ordered reports whether either of two reports is provably later than the other.
func ordered(s record.Stamp, x *client.LastReport) bool {
	earliest, latest := s.Labels()
	return s.Era.Name() == x.Era && (earliest != nil && x.Latest != nil && earliest.After(*x.Latest) || latest != nil && x.Earliest != nil && x.Earliest.After(*latest))
}
