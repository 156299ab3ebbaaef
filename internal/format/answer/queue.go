package answer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/model/record"
)

// A Queue is a page of the facts that need a decision, as one reader works through them.
type Queue struct {
	Facts    []QueueEntry `json:"facts"`
	Total    int64        `json:"total" doc:"How many entries the whole list has."`
	Next     string       `json:"next,omitempty" doc:"The cursor of the next page. Absent on the last."`
	Warnings []string     `json:"warnings,omitempty" doc:"On the first page, each part of the filter that no fact at all passes."`
	QueueCounts
	Freshness
}

// QueueCounts divide up a whole list.
type QueueCounts struct {
	Kinds    map[string]int64 `json:"kinds" doc:"Its entries by kind, for the first 100 kinds in byte order."`
	Reasons  map[string]int64 `json:"reasons" doc:"Its entries by each of their reasons. A contested fact also counts under its rule."`
	Areas    map[string]int64 `json:"areas" doc:"Its entries by each area that they touch."`
	Unplaced int64            `json:"unplaced" doc:"Its entries that have no place, and so may be in any area."`
	Hidden   Hidden           `json:"hidden" doc:"The queued facts that pass the filter, and that mine or show leaves out."`
}

// Hidden counts the entries that a reader is not shown, each for the first cause that fits.
type Hidden struct {
	NoMandate int64 `json:"no_mandate" doc:"The treaty does not let this reader rule on them."`
	Awaiting  int64 `json:"awaiting" doc:"This network has ruled, and awaits another."`
	PutOff    int64 `json:"put_off"`
	Taken     int64 `json:"taken" doc:"A colleague has taken them."`
}

// A QueueEntry is a queued fact, and how this network's work on it stands.
type QueueEntry struct {
	Summary
	Mark         string      `json:"mark" doc:"Stands for its value, rank and reasons. Send it to put the entry off."`
	InputsDigest string      `json:"inputs_digest" doc:"The fact's own inputs_digest begins with this for as long as its inputs stay the same."`
	Taken        *Assignment `json:"taken,omitempty"`
	PutOff       *Assignment `json:"put_off,omitempty"`
	Pending      *Pending    `json:"pending,omitempty"`
}

// An Assignment says who has taken an entry of the queue, or put it off.
type Assignment struct {
	By    string    `json:"by"`
	Until time.Time `json:"until" doc:"On this network's timeline."`
	Note  string    `json:"note,omitempty"`
}

// Pending is a ruling that some of the networks which must rule together have made.
type Pending struct {
	Value  record.Value `json:"value"`
	By     []string     `json:"by"`
	Awaits []string     `json:"awaits"`

	Withholding []string `json:"withholding,omitempty" cbor:",omitempty" doc:"Those awaited that withhold this kind of thing from this network, so that their rulings cannot reach it."`
}

// PendingAmong returns the ruling among a fact's inputs that awaits some of these networks, or nil.
func PendingAmong(inputs []Input, together []string) *Pending {
	var p Pending
	for _, network := range together {
		if i := slices.IndexFunc(inputs, func(in Input) bool { return in.Role == "pending" && in.Network == network && in.Value != nil }); i >= 0 {
			p.Value, p.By = *inputs[i].Value, append(p.By, network)
		} else {
			p.Awaits = append(p.Awaits, network)
		}
	}
	if p.By == nil || p.Awaits == nil {
		return nil
	}
	return &p
}

func (p *Pending) String() string {
	text := fmt.Sprintf("ruled %.40s by %s, and awaits %s", p.Value, strings.Join(p.By, " and "), strings.Join(p.Awaits, " and "))
	if p.Withholding != nil {
		text += "; but " + CannotHear(p.Withholding)
	}
	return text
}

// CannotHear says that the rulings of some networks are withheld from this one.
func CannotHear(withholding []string) string {
	return "rulings by " + strings.Join(withholding, " and ") + " on this kind of thing are withheld, and cannot reach this network"
}
