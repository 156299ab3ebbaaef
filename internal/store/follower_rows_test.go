package store_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

// A rowKeeper keeps the last row that the plain feed sent of each thing, field by field.
type rowKeeper struct {
	*network
	cursor string
	rows   map[string]map[string]any
}

func (k *rowKeeper) read(m *machine, path string) (rows map[string]map[string]any, cursor string, more bool) {
	k.Helper()
	var page struct {
		Facts  []map[string]any
		Cursor string
		More   bool
	}
	status, body := k.get(m, path)
	if status != http.StatusOK {
		k.Fatalf("%s gave %d: %s", path, status, body)
	}
	k.must(json.Unmarshal([]byte(body), &page))
	rows = map[string]map[string]any{}
	for _, row := range page.Facts {
		rows[fmt.Sprint(row["thing"])] = row
	}
	return rows, page.Cursor, page.More
}

func (k *rowKeeper) catchUp(m *machine) {
	k.Helper()
	for more := true; more; {
		var rows map[string]map[string]any
		rows, k.cursor, more = k.read(m, "/v1/changes?cursor="+url.QueryEscape(k.cursor))
		maps.Copy(k.rows, rows)
	}
}

// holdsWhatAListGives compares whole rows.
func (k *rowKeeper) holdsWhatAListGives(things int) {
	k.Helper()
	k.catchUp(k.stores[0])
	listed, _, _ := k.read(k.stores[0], "/v1/facts?limit=1000")
	if len(listed) != things || len(k.rows) != things {
		k.Errorf("of %d things, a list has %d and the follower %d", things, len(listed), len(k.rows))
	}
	for thing, row := range k.rows {
		if fmt.Sprint(row) != fmt.Sprint(listed[thing]) {
			k.Errorf("the follower has\n%v, and a list\n%v", row, listed[thing])
		}
	}
}

func (n *network) keepRows() *rowKeeper {
	n.await(time.Minute, func() error {
		for _, m := range n.stores {
			if status, err := n.at(m).Status(n.Context()); err != nil || status.Unconfirmed {
				return errors.Join(err, fmt.Errorf("%s gives no confirmed answer", m.name))
			}
		}
		return nil
	})
	k := &rowKeeper{network: n, rows: map[string]map[string]any{}}
	k.catchUp(n.stores[0])
	return k
}

func TestAFollowerHoldsWhatAListGivesAfterATreatyMakesHazards(t *testing.T) {
	inWorld(t, func(w *world) {
		a, b := w.pair(3)
		depth, err := a.report("crew", 2, "road/4", ""), error(nil)
		depth.Attribute = "water_depth_cm"
		depth.Value, err = record.ParseNumber("25")
		w.must(err)
		a.save(depth, a.report("crew", 2, "bridge/7", "restricted"), a.report("crew", 2, "road/5", "open"))
		follower := a.keepRows()
		follower.holdsWhatAListGives(3)

		draft, err := a.operator.Draft()
		w.must(err)
		text := string(draft)
		for _, edit := range [][2]string{
			{"hazard_at = 30", "hazard_at = 20"},
			{`hazards = ["closed"]` + "\n" + `clear = ["restricted", "open"]`, `hazards = ["closed", "restricted"]` + "\n" + `clear = ["open"]`},
			{`"flooded"]` + "\n" + `clear = ["restricted", "open"]`, `"flooded"]` + "\n" + `clear = ["restricted", "open", "inspected"]`},
		} {
			if !strings.Contains(text, edit[0]) {
				w.Fatalf("the treaty lacks %q", edit[0])
			}
			text = strings.ReplaceAll(text, edit[0], edit[1])
		}
		w.agree([]byte(text), a, b)
		time.Sleep(5 * time.Second)
		follower.holdsWhatAListGives(3)
		for thing, began := range map[string]bool{"road/4": true, "bridge/7": true, "road/5": false} {
			if row := follower.rows[thing]; (row["hazard"] == true) != began {
				w.Errorf("the follower has %v", row)
			}
		}
	})
}

func TestAFollowerThatGoesFromStoreToStoreHoldsWhatAListGivesOfAPartnersTwins(t *testing.T) {
	inWorld(t, func(w *world) {
		const pairs = 30
		a, b := w.pair(3)
		follower := a.keepRows()
		follow := func(r record.Record, at int) {
			b.save(r)
			w.await(30*time.Second, func() error {
				if follower.catchUp(a.stores[at%3]); follower.rows[r.Thing] == nil {
					return fmt.Errorf("%s did not come", r.Thing)
				}
				return nil
			})
		}
		for i := range pairs {
			follow(b.report("crew", 3, fmt.Sprint("road/A", i), "open"), i)
			follow(b.report("patrol", 3, fmt.Sprint("road/a", i), "closed"), i+1)
		}
		time.Sleep(5 * time.Second)
		for _, m := range a.stores {
			follower.catchUp(m)
		}
		follower.holdsWhatAListGives(2 * pairs)
		for _, row := range follower.rows {
			if row["clear"] == true {
				w.Errorf("the follower has %v", row)
			}
		}
	})
}
