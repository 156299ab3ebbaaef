package fieldagent

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/paho"
)

const (
	refusalsKept = 10_000
	thinEvery    = refusalsKept / 10
	// Refusals keep their reports whole within mostRefusedBytes, and beyond that only briefReport bytes of each.
	mostRefusedBytes = 8 << 20
	briefReport      = 512
)

// A Refusal is a report, or a broker's message, that will never be saved as it is. The agent keeps it for a person to see.
type Refusal struct {
	Seq    uint64 `json:"seq,omitempty"` // if it had been accepted
	Reason string `json:"reason"`
	Topic  string `json:"topic,omitempty"`
	Report string `json:"report"`
}

func refusalOf(p *paho.Publish, cause error) Refusal {
	const mostKept = 64 << 10
	kept := mostKept
	if !utf8.Valid(p.Payload) {
		kept = briefReport
	}
	return Refusal{Reason: clip(cause.Error(), briefReport), Topic: clip(p.Topic, briefReport), Report: clip(string(p.Payload), kept)}
}

func clip(s string, size int) string { return strings.ToValidUTF8(s[:min(len(s), size)], "?") }

func (t *txn) refuse(r Refusal) {
	text := t.marshal(r)
	if t.RefusedBytes+len(text) > mostRefusedBytes {
		r.Report = clip(r.Report, briefReport)
		text = t.marshal(r)
	}
	n := t.count(refusedTable) + 1
	t.put(refusedTable, number(n), text)
	if t.RefusedBytes += len(text); n > refusalsKept && n%thinEvery == 0 {
		t.thinRefusals()
	}
}

// thinRefusals leaves refusalsKept of them. Those go that most later ones resemble, by
// topic or by reason, so that a flood from one broken sensor pushes out only its own.
func (t *txn) thinRefusals() {
	type held struct {
		Refusal
		key         []byte
		size, later int
	}
	var all []held
	for key, text := range t.all(refusedTable) {
		h := held{key: bytes.Clone(key), size: len(text)}
		t.fail(json.Unmarshal(text, &h.Refusal))
		all = append(all, h)
	}
	topics, reasons := map[string]int{}, map[string]int{}
	for i, h := range slices.Backward(all) {
		all[i].later = topics[h.Topic] + reasons[h.Reason]
		topics[h.Topic]++
		reasons[h.Reason]++
	}
	slices.SortStableFunc(all, func(a, b held) int { return b.later - a.later })
	for _, h := range all[:max(len(all)-refusalsKept, 0)] {
		t.remove(refusedTable, h.key)
		t.RefusedBytes = max(t.RefusedBytes-h.size, 0)
	}
}

// ownReports are the numbers of the reports that one process has accepted.
type ownReports struct {
	mu   sync.Mutex
	runs [][2]uint64 // the first and last of each
}

func (o *ownReports) add(all []Accepted) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range all {
		if n := len(o.runs); n > 0 && o.runs[n-1][1]+1 == a.Seq {
			o.runs[n-1][1]++
		} else {
			o.runs = append(o.runs, [2]uint64{a.Seq, a.Seq})
		}
	}
}

func (o *ownReports) has(seq uint64) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.ContainsFunc(o.runs, func(run [2]uint64) bool { return run[0] <= seq && seq <= run[1] })
}

// Refused returns ErrRefused if the network has refused a report that this Agent accepted, whichever process sent it.
func (a *Agent) Refused() (refusal error) {
	err := a.outbox.look(func(t *txn) error {
		for _, r := range list[Refusal](t.tables, refusedTable) {
			if a.own.has(r.Seq) {
				refusal = fmt.Errorf("%w: report %d: %s", ErrRefused, r.Seq, r.Reason)
			}
		}
		return nil
	})
	return cmp.Or(refusal, err)
}
