package field

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/eclipse/paho.golang/paho"
)

const (
	refusalsKept = 10_000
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
	t.RefusedBytes = max(t.RefusedBytes+len(text)-len(t.push(refusedTable, text, refusalsKept)), 0)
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
