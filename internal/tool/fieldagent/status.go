package fieldagent

import (
	"encoding/json"
	"fmt"
	"time"
)

const (
	noticesKept  = 1000
	warningsKept = 100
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
	Refused  []Refusal `json:"refused"`  // about refusalsKept of them at most
	Lost     uint64    `json:"lost"`     // accepted reports that damage is known to have taken, ever
	Dropped  uint64    `json:"dropped"`  // messages that the broker is known to have dropped, ever
	Notices  []Notice  `json:"notices"`  // the last warnings, and then the last notices of losses, which no warning pushes out
}

// A Notice is something that a person should know, dated by the device's own clock.
type Notice struct {
	At   time.Time `json:"at"`
	Text string    `json:"text"`
}

// notify tells of something that has been lost, or may have been.
func (t *txn) notify(format string, args ...any) {
	t.push(noticesTable, t.marshal(Notice{t.wall.UTC(), fmt.Sprintf(format, args...)}), noticesKept)
}

func (t *txn) warn(format string, args ...any) {
	t.push(warningsTable, t.marshal(Notice{t.wall.UTC(), fmt.Sprintf(format, args...)}), warningsKept)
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
	err = a.outbox.look(func(t *txn) error {
		m := t.membership()
		s = Status{
			Network: m.Network, Source: m.Source, Witness: t.Witness, Stores: m.urls(), Accepted: t.State.Seq, Waiting: t.Waiting,
			Repeats: t.Repeats, Refusals: t.count(refusedTable), Refused: list[Refusal](t.tables, refusedTable),
			Lost: t.Lost, Dropped: t.Dropped, Notices: append(list[Notice](t.tables, warningsTable), list[Notice](t.tables, noticesTable)...),
		}
		t.getJSON(metaTable, troubleKey, &s.Trouble)
		return nil
	})
	return s, err
}

// logNotices logs those that no process has logged yet.
func (a *Agent) logNotices() {
	var fresh []Notice
	err := a.outbox.update(func(t *tables) error {
		fresh = nil
		for of, key := range map[tableID]string{noticesTable: "logged", warningsTable: "warnings logged"} {
			var logged uint64
			t.getJSON(metaTable, key, &logged)
			if n := t.count(of); n > logged {
				all := list[Notice](t, of)
				fresh = append(fresh, all[len(all)-min(len(all), int(n-logged)):]...)
				t.putJSON(metaTable, key, n)
			}
		}
		return nil
	})
	if err != nil {
		return // the next use of the folder reports it
	}
	for _, n := range fresh {
		a.log.Warn(n.Text)
	}
}
