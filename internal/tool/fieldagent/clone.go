package fieldagent

import (
	"regexp"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
)

// The clone of a running machine has the same boot, files and hardware, so only the network can tell that there are two.
// Each report says which number it follows on its fact, and a store leaves it unsaved if its device has made another since.

// follows returns the highest number that this folder may have had saved on an entry's fact, or nil if the entry replaces nothing.
func (t *txn) follows(e *client.Entry) *uint64 {
	if !isWord(e) {
		return nil
	}
	return new(max(t.Forgotten, through(t.wordsOn(factOf(&e.Observation))), through(t.wordsOn(refusedOn(e)))))
}

// refusedOn is the key, in wordsTable, of the highest number that a store has refused on a fact. It may remember having let it through.
func refusedOn(e *client.Entry) []byte { return append(factOf(&e.Observation), 'r') }

func (t *txn) noteRefused(e *client.Entry) {
	if isWord(e) {
		t.remember(wordsTable, refusedOn(e), t.marshal([]word{{Through: max(e.Seq, through(t.wordsOn(refusedOn(e))))}}))
	}
}

func through(words []word) (seq uint64) {
	for _, w := range words {
		seq = max(seq, w.Through)
	}
	return seq
}

// forgetNumbers takes every number so far for this folder's own, on any fact.
func (t *txn) forgetNumbers() { t.Forgotten, t.Numbered = t.State.Seq, true }

// mayShowClone reports whether a result says that the entry's boot has made a report which its batch lacked.
func mayShowClone(r *client.Result) bool {
	_, is := intake.ReadUnfollowed(r.Error)
	return is || r.Error == intake.Cloned
}

// A numberOnFact names a report of this folder.
type numberOnFact struct {
	seq  uint64
	fact string
}

// renameIfCloned gives another witness to each unsaved entry that met a report which this folder has not made.
func (t *txn) renameIfCloned(unsaved []settlement) {
	if unsaved == nil {
		return
	}
	waiting := map[numberOnFact]bool{}
	for _, value := range t.all(outboxTable) {
		e := t.entry(value)
		waiting[numberOnFact{e.Seq, string(factOf(&e.Observation))}] = true
	}
	for _, s := range unsaved {
		e := t.entry(t.get(outboxTable, number(s.place)))
		seq, mayBeOwn := intake.ReadUnfollowed(s.result.Error)
		if follows := t.follows(&e); follows == nil || mayBeOwn && (seq <= *follows || waiting[numberOnFact{seq, string(factOf(&e.Observation))}]) {
			continue
		}
		outer, inner := "", e.Witness
		if parts := copysWitness.FindStringSubmatch(e.Witness); parts != nil && t.Witness != "" {
			outer, inner = parts[1], parts[2]
		}
		if outer == t.Witness {
			t.takeNewWitness()
			t.notify("another machine reports with this folder's name and numbers, or this one was put back, so it now reports as the witness %q; enrol each device under a name of its own", t.Witness)
		}
		e.Witness = witnessName(t.Witness, inner)
		t.put(outboxTable, number(s.place), encodeEntry(&e))
		t.Spare = spare{} // it has the entry as it was
	}
}

var copysWitness = regexp.MustCompile(`(?s)^(copy-[a-z0-9]{6})(?: (.*))?$`)
