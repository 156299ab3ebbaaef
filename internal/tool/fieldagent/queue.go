package fieldagent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"sync"

	"example.org/entente/client"
)

// A queue is the outbox as one sender sees it, under one enrolment. It is a client.Pager.
// Other processes may be sending too: a report that is sent twice keeps its id.
type queue struct {
	*outbox
	token string // of the enrolment

	page []settlement // the entries of the last page, with no results yet

	mu sync.Mutex
	// unwritten are the results that the disk has had no room for. Sending goes on, since only that can make room.
	unwritten []settlement
	learnt    knowledgeOf // from refusals
}

// A settlement is what became of an entry.
type settlement struct {
	place  uint64
	sum    uint32 // of the entry, since a rebuilt outbox may give its place to another
	result client.Result

	fact string // in its plainest spelling, if the entry is a word
	seq  uint64
}

var errEnrolledAgain = errors.New("the folder has been enrolled again")

// Update implements client.Outbox. A new token is not worth stopping for.
func (q *queue) Update(change func(*client.State) []client.Entry) error {
	return q.look(func(t *txn) error {
		if len(change(&t.State)) > 0 {
			return errors.New("reports enter the outbox only by Accept")
		}
		return nil
	})
}

// Oldest implements client.Outbox.
func (q *queue) Oldest(limit int) ([]client.Entry, error) {
	p, err := q.Page(0, limit)
	return p.Entries, err
}

// Page implements client.Pager.
func (q *queue) Page(after uint64, limit int) (p client.Stretch, err error) {
	const mostBytes = 8 << 20
	q.mu.Lock()
	sent, known := q.known()
	q.mu.Unlock()
	err = q.look(func(t *txn) error {
		// A report is in its source's name for ever, so it may not go under the last one's token.
		if t.membership().Token != q.token {
			return errEnrolledAgain
		}
		// The clock is read with the entries: once another sender has emptied the outbox, it may be set.
		p, q.page = client.Stretch{Now: t.now}, nil
		size := 0
		for key, value := range t.from(outboxTable, number(after+1)) {
			if p.More = len(p.Entries) == limit || size >= mostBytes; p.More {
				break
			}
			if place := binary.BigEndian.Uint64(key); !sent[place] {
				e := t.entry(value)
				known.tell(t, &e)
				p.Entries, p.Places, size = append(p.Entries, e), append(p.Places, place), size+len(value)
				s := settlement{place: place, sum: crc32.ChecksumIEEE(value), seq: e.Seq}
				if isWord(&e) {
					s.fact = string(plainFactOf(&e))
				}
				q.page = append(q.page, s)
			}
		}
		if len(p.Entries) == 0 && t.size(outboxTable) != t.Waiting {
			return errDamaged // a page hides some
		}
		return nil
	})
	return p, err
}

// known returns the places of the entries whose results are unwritten, and all that the disk does not say of their facts. The caller holds q.mu.
func (q *queue) known() (sent map[uint64]bool, known knowledgeOf) {
	sent, known = map[uint64]bool{}, knowledgeOf{}
	maps.Copy(known, q.learnt)
	for _, s := range q.unwritten {
		if sent[s.place] = true; !s.result.Retry {
			known.settled(s.fact, s.seq)
		}
	}
	return sent, known
}

// Settle implements client.Outbox.
func (q *queue) Settle(results []client.Result) error {
	var refusals []settlement
	q.mu.Lock()
	for i, r := range results {
		if q.page[i].result = r; !r.Retry {
			q.unwritten = append(q.unwritten, q.page[i])
		} else if mayShowClone(&r) {
			refusals = append(refusals, q.page[i])
		}
	}
	var err error
	if refusals != nil {
		var strange []settlement
		_, q.learnt = q.known()
		if err = q.look(func(t *txn) error { strange = q.learnt.recognize(t, refusals); return nil }); err == nil {
			q.unwritten = append(q.unwritten, strange...)
		}
	}
	q.mu.Unlock()
	_ = q.write() // Send reports it, once all has been sent
	return err
}

// emptied forgets what was learnt for entries that have all been settled.
func (q *queue) emptied() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.learnt = nil
}

// write takes settled entries out of the outbox. A small change may fit in the pages that are free, and free more.
func (q *queue) write() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	for step := len(q.unwritten); len(q.unwritten) > 0; {
		step = min(step, len(q.unwritten))
		err := q.change(func(t *txn) error { t.settle(q.unwritten[:step]); return nil })
		switch {
		case err == nil:
			q.unwritten, step = slices.Delete(q.unwritten, 0, step), 2*step
		case step == 1:
			return fmt.Errorf("%d reports have been sent, and cannot be taken out of the outbox: %w", len(q.unwritten), err)
		default:
			step = max(1, step/8)
		}
	}
	return nil
}

func (t *txn) settle(all []settlement) {
	refused := map[uint64]bool{}
	for _, s := range all {
		value := t.get(outboxTable, number(s.place))
		if value == nil || crc32.ChecksumIEEE(value) != s.sum {
			continue
		}
		e := t.entry(value)
		if s.result.Retry {
			t.rename(s.place, e)
			continue
		}
		t.remove(outboxTable, number(s.place))
		t.noteNumber(&e, s.result.Saved())
		if t.Waiting--; s.result.Saved() {
			t.stand(s.place, &e, &s.result)
		} else {
			refused[e.Seq] = true
			t.refuse(Refusal{Seq: e.Seq, Reason: s.result.Error, Report: string(t.marshal(e.Observation))})
		}
		for _, warning := range s.result.Warnings {
			t.warn("report %d was saved, but: %s", e.Seq, warning)
		}
	}
	if len(refused) > 0 {
		t.freeKeys(func(seq uint64) bool { return refused[seq] })
	}
	settled := t.State.Seq
	t.First = t.Last + 1
	for key, value := range t.all(outboxTable) {
		t.First, settled = binary.BigEndian.Uint64(key), t.entry(value).Seq-1
		break
	}
	t.Settled = max(t.Settled, settled)
	// A salvage takes what is before First for sent, so no damaged page may have hidden it.
	if uint64(t.Waiting) != t.Last+1-t.First && t.size(outboxTable) != t.Waiting {
		t.fail(errDamaged)
	}
}
