package field

import (
	"encoding/json"
	"fmt"
	"time"
)

const (
	refusalsKept = 10_000
	noticesKept  = 100
	troubleKey   = "trouble"
)

// Status is what an agent holds.
type Status struct {
	Network  string   `json:"network"`
	Source   string   `json:"source"`
	Witness  string   `json:"witness,omitempty"` // if the folder is a copy
	Stores   []string `json:"stores"`
	Accepted uint64   `json:"accepted"` // since enrolment
	Waiting  int      `json:"waiting"`
	Trouble  *Notice  `json:"trouble,omitempty"` // why they are waiting, and since when

	Repeats  uint64    `json:"repeats"`  // messages that a broker sent again, and that counted once
	Refusals uint64    `json:"refusals"` // ever
	Refused  []Refusal `json:"refused"`  // the last refusalsKept of them
	Notices  []Notice  `json:"notices"`  // the last noticesKept
}

// A Refusal is a report, or a broker's message, that will never be saved as it is. The agent keeps it for a person to see.
type Refusal struct {
	Reason string `json:"reason"`
	Topic  string `json:"topic,omitempty"`
	Report string `json:"report"`
}

// A Notice is something that a person should know, dated by the device's own clock.
type Notice struct {
	At   time.Time `json:"at"`
	Text string    `json:"text"`
}

func (t *tables) refuse(r Refusal) { t.push(refusedTable, t.marshal(r), refusalsKept) }

func (t *tables) notify(at time.Time, format string, args ...any) {
	t.push(noticesTable, t.marshal(Notice{at.UTC(), fmt.Sprintf(format, args...)}), noticesKept)
}

func list[T any](t *tables, of tableID) []T {
	all := []T{}
	for _, text := range t.all(of) {
		var item T
		t.fail(json.Unmarshal(text, &item))
		all = append(all, item)
	}
	return all
}

// Status makes no call.
func (a *Agent) Status() (s Status, err error) {
	err = a.outbox.change(func(t *txn) error {
		m := t.membership()
		s = Status{
			Network: m.Network, Source: m.Source, Witness: t.Witness, Stores: m.urls(), Accepted: t.State.Seq, Waiting: t.Waiting,
			Repeats: t.Repeats, Refusals: t.count(refusedTable), Refused: list[Refusal](t.tables, refusedTable), Notices: list[Notice](t.tables, noticesTable),
		}
		t.getJSON(metaTable, troubleKey, &s.Trouble)
		return nil
	})
	return s, err
}

// logNotices logs those that no process has logged yet.
func (a *Agent) logNotices() {
	const loggedKey = "logged"
	var fresh []Notice
	_ = a.outbox.update(func(t *tables) error { // the next use of the folder reports a failure
		var logged uint64
		t.getJSON(metaTable, loggedKey, &logged)
		if n := t.count(noticesTable); n > logged {
			fresh = list[Notice](t, noticesTable)
			fresh = fresh[len(fresh)-min(len(fresh), int(n-logged)):]
			t.putJSON(metaTable, loggedKey, n)
		}
		return nil
	})
	for _, n := range fresh {
		a.log.Warn(n.Text)
	}
}
