package fieldagent

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
)

// The clone of a running machine has the same boot, files and hardware, so only the network can tell that there are two.
// Each report says which number it follows on its fact, and a store leaves it unsaved if its device has made another since.
// The folder does not know all that a store has of its own, so the refusal names that other, and the folder then looks whether it made it.

// follows returns the highest number that this folder knows to be saved on an entry's fact.
func (t *txn) follows(e *client.Entry) (seq uint64) {
	for _, fact := range [][]byte{factOf(&e.Observation), plainFactOf(e)} {
		seq = max(seq, through(t.wordsOn(fact)), through(t.wordsOn(numberOn(fact))))
	}
	return seq
}

// plainFactOf is factOf for the plainest spelling of the entry's thing, since a store may save several spellings as one.
func plainFactOf(e *client.Entry) []byte {
	plain := record.FoldThing(e.Thing)
	if _, id, has := strings.Cut(e.Thing, "/"); has { // ids that differ in case are two things
		plain = record.KindOf(plain) + "/" + strings.Join(strings.Fields(record.Tidy(id)), " ")
	}
	return factOf(&client.Observation{Thing: plain, Attribute: e.Attribute, Witness: e.Witness})
}

// numberOn is the key, in wordsTable, of the highest number that a fact's words may lack: one of another spelling,
// or one that a store has refused, and may remember having let through.
func numberOn(fact []byte) []byte { return append(fact[:len(fact):len(fact)], 'r') }

// noteNumber keeps that of an entry which has been settled, unless its words have it under its plainest spelling.
func (t *txn) noteNumber(e *client.Entry, saved bool) {
	if fact := plainFactOf(e); isWord(e) && (!saved || string(fact) != string(factOf(&e.Observation))) {
		t.remember(wordsTable, numberOn(fact), t.marshal([]word{{Through: max(e.Seq, through(t.wordsOn(numberOn(fact))))}}))
	}
}

// through goes by the words themselves if release 0.4.0 wrote them.
func through(words []word) (seq uint64) {
	for _, w := range words {
		if seq = max(seq, w.Through); !w.Pooled {
			seq = max(seq, w.Seq)
		}
	}
	return seq
}

// loseTrack notes that the folder may have had reports saved, up to a number and a time, that its words do not show.
func (t *txn) loseTrack(seq uint64, by time.Time) {
	if t.Forgotten = max(t.Forgotten, seq); by.After(t.ForgottenBy) {
		t.ForgottenBy = by
	}
}

// forgetNumbers takes every report so far for one that the folder may have forgotten.
func (t *txn) forgetNumbers(by time.Time) {
	t.loseTrack(t.State.Seq, by)
	t.Numbered = true
}

// numberOldWords is for a folder of an earlier release. Release 0.4.0 kept each fact's words, so only what came before them all is forgotten, unless it has lost some.
func (t *txn) numberOldWords(by time.Time) {
	t.forgetNumbers(by)
	if t.Lost > 0 || t.size(factOrderTable) >= factsKept {
		return
	}
	for fact := range t.all(wordsTable) {
		for _, w := range t.wordsOn(fact) {
			if !w.Pooled && w.Seq > 0 {
				t.Forgotten = min(t.Forgotten, w.Seq-1)
			}
		}
	}
}

// mayHaveForgotten reports whether a report that a store has named may be one of those.
func (t *txn) mayHaveForgotten(other intake.Own) bool {
	return other.Seq <= t.Forgotten && !other.ObservedAt.After(t.ForgottenBy)
}

// mayShowClone reports whether a result says that the entry's boot has made a report which its batch lacked.
func mayShowClone(r *client.Result) bool {
	_, is := intake.ReadUnfollowed(r.Error)
	return is || r.Error == intake.Cloned
}

// A knowledge is what one sender has learnt of the folder's own reports on a fact, beyond its words. It needs no room on the disk.
type knowledge struct {
	through uint64       // the highest number that has been settled
	waiting []intake.Own // still in the outbox, though a store has them
}

// knowledgeOf is by the plainest spelling of the fact.
type knowledgeOf map[string]knowledge

// tell gives an entry what it follows, unless it replaces nothing.
func (all knowledgeOf) tell(t *txn, e *client.Entry) {
	if !isWord(e) {
		return
	}
	var k knowledge
	if len(all) > 0 {
		k = all[string(plainFactOf(e))]
	}
	e.Follows = new(max(t.follows(e), k.through))
	for _, own := range k.waiting {
		if own.Seq > *e.Follows && own.Seq != e.Seq {
			e.Unanswered = append(e.Unanswered, own)
		}
	}
}

// settled takes a number for the folder's own on a fact, and all that are lower.
func (all knowledgeOf) settled(fact string, seq uint64) {
	k := all[fact]
	k.through = max(k.through, seq)
	all[fact] = k
}

// recognize returns those of some refusals that name a report which this folder has not made, and learns from the others.
func (all knowledgeOf) recognize(t *txn, refusals []settlement) (strange []settlement) {
	type numbered struct {
		fact string
		seq  uint64
	}
	waiting := map[numbered][]time.Time{}
	for _, value := range t.all(outboxTable) {
		if e := t.entry(value); isWord(&e) {
			at := numbered{string(plainFactOf(&e)), e.Seq}
			waiting[at] = append(waiting[at], e.ObservedAt)
		}
	}
	for _, s := range refusals {
		other, named := intake.ReadUnfollowed(s.result.Error)
		k, value := all[s.fact], t.get(outboxTable, number(s.place))
		made := waiting[numbered{s.fact, other.Seq}]
		switch {
		case value == nil: // another sender has settled it
		case !named:
			strange = append(strange, s)
		case other.Seq <= max(k.through, t.follows(new(t.entry(value)))): // it has been settled since
		case made != nil && other.ObservedAt.IsZero(): // the store is of an earlier release, and takes it only in the batch
		case slices.ContainsFunc(made, other.ObservedAt.Equal), made != nil && intake.Reading(other.ObservedAt) == 0: // the latter was let through by such a release
			if !slices.Contains(k.waiting, other) {
				k.waiting = append(k.waiting[max(0, len(k.waiting)+1-intake.MaxOwn):], other)
				all[s.fact] = k
			}
		case t.mayHaveForgotten(other):
			all.settled(s.fact, other.Seq)
		default:
			strange = append(strange, s)
		}
	}
	return strange
}

// rename gives another witness to an unsaved entry that met a report which this folder has not made.
func (t *txn) rename(place uint64, e client.Entry) {
	outer, inner := t.splitWitness(e.Witness)
	if outer == t.Witness {
		t.takeNewWitness()
		t.notify("another machine reports with this folder's name and numbers, or this one was put back, so it now reports as the witness %q; enrol each device under a name of its own", t.Witness)
	}
	e.Witness = witnessName(t.Witness, inner)
	t.put(outboxTable, number(place), encodeEntry(&e))
	t.Spare = spare{} // it has the entry as it was
}

var copysWitness = regexp.MustCompile(`(?s)^(copy-[a-z0-9]{6})(?: (.*))?$`)

// splitWitness parts the name that a copy of the folder has taken, if any, from the one that a producer gave.
func (t *txn) splitWitness(witness string) (outer, inner string) {
	if parts := copysWitness.FindStringSubmatch(witness); parts != nil && t.Witness != "" {
		return parts[1], parts[2]
	}
	return "", witness
}

// endFormerAllClears has a copy's withdrawal end the all-clears that the folder gave before it took its new name, which nothing would contest.
func (t *txn) endFormerAllClears(e *client.Entry, withdrawal *word) {
	outer, inner := t.splitWitness(e.Witness)
	if outer == "" {
		return
	}
	fact := factOf(&client.Observation{Thing: e.Thing, Attribute: e.Attribute, Witness: inner})
	words := t.wordsOn(fact)
	for i := range words {
		if x := &words[i]; !x.Pooled && x.Clear && !x.Limit && withdrawal.takesBack(x) {
			t.withdraw(e, x, withdrawal, inner, !x.Abroad || !withdrawal.Shared)
			if x.Clear = x.Abroad && !withdrawal.Shared; !x.Clear { // or it still stands abroad
				x.Value = ""
			}
			t.remember(wordsTable, fact, t.marshal(words))
		}
	}
}
