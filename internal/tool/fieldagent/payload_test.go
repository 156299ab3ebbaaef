package fieldagent

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/paho"

	"example.org/entente/internal/tool/fileimport/mapping"
)

func TestAMessagesRowsAreTakenInOrderOfTime(t *testing.T) {
	path := filepath.Join(t.TempDir(), "mapping.toml")
	must(t, os.WriteFile(path, []byte(`format = 1
feed = "g"
issuer = "self"
missing = "unchanged"
thing = { prefix = "road/", id = "$topic" }
time = { column = "ts", dates = "unix-seconds", zone = "UTC", accuracy = "1m" }
attribute = [{ name = "status", column = "v", type = "text" }]
`), 0o600))
	m, err := mapping.Load(path)
	must(t, err)
	for _, payload := range []string{
		`[{"ts":1798761600,"v":"a"},{"ts":1798768800,"v":"b"},{"ts":1798768800,"v":"c"}]`,
		`[{"ts":1798768800,"v":"c"},{"ts":1798768800,"v":"b"},{"ts":1798761600,"v":"a"}]`,
		`[{"ts":1798765200,"v":"b"},{"ts":1798761600,"v":"a"},{"ts":1798768800,"v":"c"}]`,
	} {
		messages, err := readMapped(m, "7", []byte(payload))
		must(t, err)
		var got []string
		for _, m := range messages {
			got = append(got, m.Value.Text)
		}
		if !slices.Equal(got, []string{"a", "b", "c"}) {
			t.Errorf("%s is taken as %q", payload, got)
		}
	}
}

func TestAnotherThingsOlderRowReversesNothing(t *testing.T) {
	all := make([]Message, 3)
	for i, thing := range []string{"x", "x", "y"} {
		all[i].Thing, all[i].Note, all[i].ObservedAt = thing, strconv.Itoa(i), time.Unix(int64(1000-60*(i/2)), 0)
	}
	if oldestFirst(all); all[2].Note != "1" {
		t.Errorf("the last is row %s", all[2].Note)
	}
}

func TestOfAMessagesRowsThatNothingOrdersTheMostCautiousIsLast(t *testing.T) {
	f := newFeed(t, mapped(t, "#", `thing = {prefix = "road/", id = "$topic"}
		time = {column = "ts", zone = "UTC", accuracy = "13h"}
		attribute = [{name = "status", column = "v", type = "text"}]`))
	for rows, want := range map[string]string{
		"open 02, closed 02 09:00":                      "closed",
		"closed 02, open 02 15:00":                      "closed",
		"closed 02 09:00, open 02 09:00":                "closed",
		"open 02 09:00, closed 02 09:00":                "closed",
		"restricted 02, closed 02, open 02":             "closed",
		"closed 01, open 02":                            "open",
		"closed 01 09:00, open 02":                      "open",
		"closed 02 09:00, open 02 10:00, open 02":       "open",
		"open 01 08:00, closed 02 09:00, open 02 09:00": "open", // the list runs forward
	} {
		var list []string
		for row := range strings.SplitSeq(rows, ", ") {
			value, day, _ := strings.Cut(row, " ")
			list = append(list, fmt.Sprintf(`{"v":%q,"ts":"2027-01-%s"}`, value, day))
		}
		must(t, f.deliver(paho.Publish{Topic: rows, Payload: []byte("[" + strings.Join(list, ",") + "]")}, f.mark()), f.Send(t.Context()))
		all := f.store.all()
		if last := slices.MaxFunc(all, func(a, b saved) int { return cmp.Compare(a.Seq, b.Seq) }); len(all) != len(list) || last.Value.Text != want {
			t.Errorf("of %s, %d were saved, and the last is %s", rows, len(all), last.Value.Text)
		}
		f.store.forget()
	}
}

func TestABadFieldCostsAMessageOnlyThatField(t *testing.T) {
	f := newFeed(t, mapped(t, "#", `thing = {prefix = "gauge/", id = "id"}
		note = "note"
		time = {zone = "UTC", accuracy = "1m"}
		location = {longitude = "lon", latitude = "lat"}
		attribute = [{name = "signal", column = "signal", type = "number"}, {name = "water_depth_cm", column = "depth", type = "number", until = "until"},
			{name = "battery", column = "battery", type = "number"}]`))
	for i, bad := range []string{`"battery":"low"`, `"signal":"none","battery":"low"`, `"lon":999,"lat":999`, `"lon":"#REF!","lat":1`, `"note":"#REF!"`, `"until":"soon"`} {
		if f.deliver(paho.Publish{Topic: strconv.Itoa(i), Payload: []byte(`{"id":"a","depth":180,` + bad + "}")}, f.mark()) == nil {
			t.Errorf("nobody is told of %s", bad)
		}
		must(t, f.Send(t.Context()))
		all := f.store.all()
		if len(all) != 1 || all[0].Value.String() != "180" {
			t.Errorf("with %s, it saved %+v", bad, all)
		}
		f.store.forget()
	}
}

func TestARowThatCannotBeReadLetsNoOlderOneEndAWarning(t *testing.T) {
	f := newFeed(t, mapped(t, "#", `thing = {prefix = "road/", id = "id"}
		time = {column = "ts", zone = "UTC", accuracy = "1m"}
		attribute = [{name = "status", column = "v", values = ["open", "restricted", "closed"]}]`))
	for rows, want := range map[string]string{ // each has an id, a value and an hour
		"a open 1, a shut 2":               "open?",
		"a shut 2, a restricted 1":         "restricted?",
		"a closed 1, a open 2, a shut 3":   "closed open?",
		"a open 1, a shut x":               "open?",
		"a open 1, 7.0 closed 2":           "open?",
		"a open 1, 7.0 shut 2":             "open?",
		"a shut 1, a open 2":               "open",
		"a open 1, a shut 2, a open 3":     "open open",
		"a open 1, b shut 2":               "open",
		"a open 1, 7.0 open 2":             "open",
		"7.0 closed 1, a open 2, b open 3": "open open",
	} {
		var list, got []string
		for row := range strings.SplitSeq(rows, ", ") {
			cells := strings.Fields(row)
			list = append(list, fmt.Sprintf(`{"id":%q,"v":%q,"ts":"2027-01-02 0%s:00"}`, cells[0], cells[1], cells[2]))
		}
		if f.deliver(paho.Publish{Topic: rows, Payload: []byte("[" + strings.Join(list, ",") + "]")}, f.mark()) == nil {
			t.Errorf("nobody is told of %s", rows)
		}
		must(t, f.Send(t.Context()))
		for _, s := range slices.SortedFunc(slices.Values(f.store.all()), func(a, b saved) int { return cmp.Compare(a.Seq, b.Seq) }) {
			got = append(got, s.Value.Text+map[bool]string{true: "?"}[s.Doubt])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s was sent as %q, want %s", rows, got, want)
		}
		f.store.forget()
	}
}
