package fileimport_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/tool/fileimport"
)

// rowOf returns a line of observations in which a network out of reach says something of A.
func (f feed) rowOf(source, value string, seq, hours int, more string) string {
	return fmt.Sprintf(`{"thing":%q,"attribute":"status","value":%q,"network":"ostia","source":%q,"boot":"b","seq":%d,"latest":%q%s}`,
		f.thing("A"), value, source, seq, ago(hours), more)
}

func (f feed) loadRows(rows ...string) fileimport.Summary {
	f.Helper()
	s, err := f.openExport("all.ndjson", strings.Join(rows, "\n")+"\n").Send(f.Context(), f.day)
	if err != nil {
		f.Fatal(err)
	}
	return s
}

// heldRow is a line for the report that f.saw made first.
func (f feed) heldRow(hours int) string {
	in := f.status().Inputs[0]
	return fmt.Sprintf(`{"thing":%q,"attribute":"status","value":%q,"network":%q,"source":%q,"boot":%q,"seq":%d,"latest":%q}`,
		f.thing("A"), in.Value.String(), in.Network, in.Source, in.Boot, in.Seq, ago(hours))
}

func (f feed) isQueued() {
	f.Helper()
	if fact := f.status(); len(fact.Reasons) == 0 {
		f.Errorf("it is %v, in no queue", fact.Value)
	}
}

func TestNoLoadedExportDropsAClosure(t *testing.T) {
	t.Parallel()
	r := newRoom(t)
	reopen := func(f feed) {
		f.report(f.junior, "radio", true, client.Observation{Seq: 2, Thing: f.thing("A"), Attribute: "status", Value: client.Text("open"), ObservedAt: hoursAgo(6)})
		f.shows("A,open,-")
	}
	ended := func(f feed, value string) (row string) {
		f.saw(f.junior, value, 9)
		row = f.heldRow(9)
		reopen(f)
		return row
	}
	for name, story := range map[string]func(feed){
		"typed back after its report has ended": func(f feed) {
			f.saw(f.junior, "closed", 9)
			s := f.export()
			reopen(f)
			f.loadSheet(s.with("A", "open"))
			f.loadSheet(s)
			f.shows("A,closed?,-")
			f.crossed("A")
			f.showsAt(f.there, "A,closed?,-")
		},
		"a home-only row that is typed back stays at home": func(f feed) {
			f.report(f.junior, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed"), HomeOnly: true})
			s := f.export()
			shared := s.with("A", "open")
			shared["A"]["home_only"] = "false"
			f.Do("advance", "1h")
			f.loadSheet(shared)
			f.loadSheet(s)
			f.shows("A,closed,-")
			f.crossed("A")
			f.showsAt(f.there, "A,-,-")
		},
		"a newer closure is not taken for the loader's own": func(f feed) {
			f.loadSheet(sheet{"A": {"thing": f.thing("A"), "attribute": "status", "value": "open"}})
			f.Do("advance", "1h")
			f.report(f.chief, "radio", false, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed")})
			f.loadSheet(f.export())
			for _, in := range f.status().Inputs {
				if in.Source == "day" && in.Repeats == nil && in.Value != nil && in.Value.String() == "closed" {
					f.Errorf("the loader has said %+v", in)
				}
			}
		},
		"typed again after a ruling": func(f feed) {
			f.saw(f.junior, "open", 9)
			f.loadSheet(f.export().with("A", "closed"))
			var weighed []record.ID
			for _, in := range f.status().Inputs {
				weighed = append(weighed, in.ID)
			}
			for _, ruler := range []*client.Client{f.chief, f.partner} {
				f.crossed("A")
				if _, err := ruler.Rule(f.Context(), client.Decision{Thing: f.thing("A"), Attribute: "status", Value: new(client.Text("open")), Reason: "seen", Weighed: weighed}); err != nil {
					f.Fatal(err)
				}
			}
			f.crossed("A")
			f.shows("A,open,-")
			f.Do("advance", "1h")
			f.loadSheet(f.export().with("A", "closed"))
			f.shows("A,closed,-")
		},
		"an old sheet that is loaded again ends nothing": func(f feed) {
			for _, c := range []struct{ exported, edited, again string }{
				{"restricted", "open", "restricted"}, {"closed", "open", "open"}, {"open", "restricted", "restricted"}, {"full", "open", "full"}, {"open", "full", "full"},
			} {
				f = f.elsewhere()
				f.kind = cmp.Or(map[string]string{"full": "shelter"}[c.again], "bridge")
				f.saw(f.night, c.exported, 9)
				s := f.export()
				f.loadSheet(s.with("A", c.edited))
				f.Do("advance", "3h")
				f.report(f.night, "radio", false, client.Observation{Seq: 2, Thing: f.thing("A"), Attribute: "status", Value: client.Text("closed")})
				f.Do("advance", "3h")
				s["B"] = map[string]string{"thing": f.thing("B"), "attribute": "status", "value": "closed"}
				f.loadSheet(s.with("A", c.again))
				if got := f.status().Value.String(); got != "closed" {
					f.Errorf("%+v: it is %s", c, got)
				}
			}
		},
		"a second closure": func(f feed) {
			f.loadRows(ended(f, "closed"))
			second := f.rowOf("a", "closed", 3, 2, "")
			f.loadRows(second)
			f.isQueued()
			if s := f.loadRows(second); s.Reports() != 0 {
				f.Errorf("loaded again, it gave %+v", s)
			}
		},
		"beside a graver warning that has crossed": func(f feed) {
			for _, values := range [][2]string{{"closed", "full"}, {"full", "closed"}} {
				f = f.elsewhere()
				f.loadRows(ended(f, values[0]), f.rowOf("a", values[1], 1, 2, ""))
				f.isQueued()
			}
		},
		"before an all-clear that may be older": func(f feed) {
			for _, open := range []func() string{
				func() string {
					return f.rowOf("gis", "open", 9, 1, `,"repeats":{"network":"ostia","source":"a","boot":"before","seq":7}`)
				},
				func() string { return f.rowOf("a", "open", 3, 1, `,"flags":["backdated"]`) },
				func() string { return f.rowOf("a", "open", 1, 1, "") },
			} {
				f = f.elsewhere()
				f.saw(f.junior, "open", 9)
				f.loadRows(f.rowOf("a", "closed", 2, 2, ""), open())
				f.isQueued()
			}
		},
	} {
		t.Run(name, func(t *testing.T) { story(r.feed(t, "self")) })
	}
}
