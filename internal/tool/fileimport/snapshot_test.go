package fileimport_test

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

func TestFeedsAmongOtherWitnesses(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale")
	token(t, l, "norvale", "clerk")
	var desks sync.WaitGroup
	for name, test := range map[string]func(*desk, labtest.Lab){
		"pages": testPages, "other-list": testOtherList, "late": testLate, "next-shift": testNextShift, "lesser": testLesserTeller,
		"confirming": testConfirming, "kept-home": testKeptHome, "stated-times": testStatedTimes, "edited": testEditedExport,
		"column": testRenamedColumn, "quiet": testQuietSnapshot, "own-shift": testNextShiftOfOwnList, "cut-cell": testCutCell, "lines": testEditedLines,
	} {
		desks.Go(func() {
			t.Run(name, func(t *testing.T) { test(newDesk(t, l, "norvale", name, outside), l) })
		})
	}
	desks.Wait()
}

// list returns a JSON list of open things, numbered from first up to end.
func list(first, end int) string {
	var items []string
	for i := first; i < end; i++ {
		items = append(items, fmt.Sprintf(`{"id": "%03d", "status": "open"}`, i))
	}
	return "[" + strings.Join(items, ",") + "]"
}

// refuse checks that a file is not sent, and why.
func (d *desk) refuse(name, text, asOf string, why error) {
	d.Helper()
	d.options.AsOf = asOf
	before := d.held()
	if _, err := open(d, write(d, name, text), d.options).Send(d.Context(), d.source); !errors.Is(err, why) || d.held() != before {
		d.Fatalf("%.200s: error %v, and %d reports added; want %v", text, err, d.held()-before, why)
	}
}

// say makes another source's first-hand report on a status, and lets its stamp end.
func (d *desk) say(source *client.Client, id, status string, homeOnly bool) {
	d.Helper()
	now, err := source.Time(d.Context())
	if err == nil {
		_, err = source.Report(d.Context(), &client.Batch{Header: client.Header{Boot: "b", TimeToken: now.Token}, Observations: []client.Observation{
			{Seq: uint64(time.Now().UnixMicro()), Thing: d.kind + "/" + id, Attribute: "status", Value: client.Text(status), HomeOnly: homeOnly},
		}})
	}
	if err != nil {
		d.Fatal(err)
	}
	tick(d, source)
}

// saved returns the reports on a thing that an import made.
func (d *desk) saved(id string) (all []client.Saved) {
	d.Helper()
	if err := d.reader.Observations(d.Context(), func(o *client.Saved) error {
		if strings.HasPrefix(o.Boot, "import:") && weighs(o) > 0 {
			all = append(all, *o)
		}
		return nil
	}, client.About(d.kind+"/"+id)); err != nil {
		d.Fatal(err)
	}
	return all
}

func testPages(d *desk, _ labtest.Lab) {
	d.load("all.json", list(0, 2), ago(3), 2)
	for _, more := range []string{
		`"count": 2`, `"next": "/2"`, `"previous": "/1"`, `"@odata.nextLink": "/2"`, `"links": {"next": "/2"}`, `"_links": {"next": {"href": "/2"}}`,
		`"numberMatched": 2`, `"totalFeatures": "2"`, `"meta": {"page": 1, "total_pages": 2}`, `"has_more": true`, `"nextPageToken": "x"`,
		`"pagination": {"offset": "1"}`, `"pageInfo": {"hasNextPage": true}`, `"links": [{"rel": "prev", "href": "/1"}]`,
	} {
		d.refuse("page.json", `{"features": `+list(0, 1)+`, `+more+`}`, ago(2), fileimport.ErrCutShort)
	}
	d.load("only page.json", `{"features": `+list(0, 1)+`, "count": 1, "next": null, "next_update": "soon", "links": {"next": {"href": ""}}, "pagination": {"offset": "0", "page": 1}}`, ago(2), 1)

	if got := said(d.T, write(d, "none.json", "[]"), d.options); !strings.Contains(got, "--whole takes everything") {
		d.Errorf("an empty list gave %s", got)
	}
	d.options.Whole = true
	d.load("none.csv", "id,status\n", ago(1), 1)
	d.expect("000", "status", "settled closed")
}

func testOtherList(d *desk, _ labtest.Lab) {
	d.load("ours.json", list(0, 30), ago(6), 30)
	d.refuse("theirs.json", list(100, 101), ago(5), fileimport.ErrOtherList)
	d.refuse("theirs, with one id of ours.json", list(29, 60), ago(5), fileimport.ErrOtherList)
	d.refuse("filtered.json", list(0, 5), ago(5), fileimport.ErrCutShort)
	d.load("fewer.json", list(0, 20), ago(5), 10)
	d.options.Whole = true
	d.load("far fewer.json", list(0, 5), ago(4), 15)
	d.refuse("theirs.csv", "id,status\n100,open\n", ago(3), fileimport.ErrOtherList)
	d.options.Replace = true
	d.load("all new.csv", "id,status\n100,open\n", ago(3), 6)
}

func testRenamedColumn(d *desk, l labtest.Lab) {
	d = newDesk(d.T, l, "norvale", d.kind, outside, `gone = "closed"`, "optional = true")
	const roads = `[{"id": "1", "status": "closed", "people": 3}]`
	d.load("1.json", roads, ago(3), 2)
	d.refuse("2.json", strings.Replace(roads, "status", "state", 1), ago(2), fileimport.ErrNoColumn)
	d.options.Whole = true
	d.load("2.json", strings.Replace(roads, "status", "state", 1), ago(2), 1)
}

func testLate(d *desk, _ labtest.Lab) {
	d.load("monday.json", list(0, 2), ago(5), 2)
	d.load("wednesday.json", list(0, 3), ago(3), 1)
	if s := d.load("tuesday.json", strings.Replace(list(1, 5), "open", "full", 1), ago(4), 0); !s.Late || s.Older != 3 {
		d.Errorf("a late snapshot gave %+v", s)
	}
	d.expect("000", "status", "settled open")
	d.expect("001", "status", "settled open")
}

func testNextShift(d *desk, l labtest.Lab) {
	day, night := d.source, enrol(d, l, "norvale", "night shift")
	d.load("1.json", list(0, 3), ago(5), 3)
	d.source = night
	d.load("1.json", list(0, 3), ago(5), 0)
	d.load("2.json", list(1, 4), ago(4), 2)
	d.expect("000", "status", "settled closed")
	// Nothing says which of two copies of one edition is the correction.
	d.source = day
	d.load("copy.json", strings.Replace(list(1, 4), `"003", "status": "open"`, `"003", "status": "full"`, 1), ago(4), 1)
	d.source = night
	d.refuse("2.json", list(1, 4), ago(4), fileimport.ErrUnordered)
	if f := d.expect("003", "status", "settled full"); len(f.Reasons) == 0 {
		d.Error("two copies differ, and it is in no queue")
	}
	d.source = day
	d.load("1.json", list(0, 3), ago(5), 0)
	d.load("2.json", list(1, 4), ago(3), 1)
	d.expect("003", "status", "settled open")
	d.load("3.json", list(0, 3), ago(2), 2)
	d.expect("000", "status", "settled open")
	d.expect("003", "status", "settled closed")
}

// What a source of a lower class tells neither holds a file back, nor stands in for it.
func testLesserTeller(d *desk, l labtest.Lab) {
	caller, err := d.reader.Enrol(d.Context(), client.Enrolment{Name: "caller", Authority: "Public", Level: l.Networks["norvale"].Levels[0]})
	if err != nil {
		d.Fatal(err)
	}
	clerk := d.source
	d.source = d.reader.As(caller)
	d.load("1.json", list(0, 2), ago(4), 2)
	d.load("2.json", list(0, 3), ago(2), 1)
	d.source = clerk
	d.load("3.json", list(1, 3), ago(3), 3)
	d.expect("000", "status", "settled closed")
}

// What a list sends is the same whatever others have said, and ends none of that.
func testConfirming(d *desk, l labtest.Lab) {
	crew := enrol(d, l, "norvale", "crew")
	for _, d := range []*desk{d, newDesk(d.T, l, "norvale", "own-confirming", "self")} {
		d.load("1.json", list(0, 4), ago(5), 4)
		d.load("2.json", list(0, 3), ago(4), 1)
		d.say(crew, "000", "Open", false)
		d.say(crew, "003", "full", false)
		d.say(crew, "001", "full", false)
		d.load("1.json", list(0, 3), ago(5), 0)
		for _, confirmed := range []int{3, 0} {
			if s := d.load("2.json", list(0, 3), fileimport.Now, 0); s.Confirmed != confirmed {
				d.Errorf("it gave %+v, want %d confirmed", s, confirmed)
			}
		}
		if f := d.expect("001", "status", "settled full"); !slices.Contains(f.Reasons, "unheard") {
			d.Errorf("a row that a crew contradicts is queued for %v", f.Reasons)
		}
	}
}

// Nothing that only a home-only report prompts may leave the network.
func testKeptHome(d *desk, l labtest.Lab) {
	shared, private := d.options.Mapping, newDesk(d.T, l, "norvale", d.kind, outside, "[thing]", "home_only = true\n[thing]").options.Mapping
	d.load("1.json", list(0, 2), ago(5), 2)
	d.say(enrol(d, l, "norvale", "scout"), "000", "full", true)
	d.load("1.json", list(0, 2), fileimport.Now, 0)
	d.options.Mapping = private
	d.load("2.json", list(0, 3), fileimport.Now, 3)
	d.options.Mapping = shared
	d.load("3.json", list(1, 2), fileimport.Now, 2)
	for id, home := range map[string]bool{"000": false, "002": true} {
		if err := d.reader.Observations(d.Context(), func(o *client.Saved) error { // doubts and traces too
			if o.Value != nil && *o.Value == client.Text("closed") && o.HomeOnly != home {
				d.Errorf("%s went with home_only %v", id, o.HomeOnly)
			}
			return nil
		}, client.About(d.kind+"/"+id)); err != nil {
			d.Fatal(err)
		}
	}
}

// Surveys whose intervals overlap, and a correction, replace each other and stay in their own years.
func testStatedTimes(d *desk, l labtest.Lab) {
	d = newDesk(d.T, l, "norvale", "survey", outside, `"1m"`, `"4400h"`)
	for _, c := range [][2]string{{"2019-07-01", "full"}, {"2020-07-01", "closed"}, {"2020-07-01", "open"}} {
		d.load("survey.csv", "id,status\n1,"+c[1]+"\n", c[0], 1)
		d.expect("1", "status", "settled "+c[1])
	}
	for _, o := range d.saved("1") {
		if o.Earliest.After(o.ObservedAt.Add(-4400*time.Hour)) || o.Latest.Year() > 2021 {
			d.Errorf("a row of %s is stamped %s to %s", o.ObservedAt, o.Earliest, o.Latest)
		}
	}
}

func testEditedExport(d *desk, l labtest.Lab) {
	d = newDesk(d.T, l, "norvale", "sheet", "self")
	d.load("1.csv", "id,status,people\n1,open,5\n", ago(9), 2)
	d.say(d.source, "2", "two\r\nlines", false)
	var out bytes.Buffer
	if _, err := d.reader.Export(d.Context(), &out, "csv", client.Param("kind", d.kind), client.Param("home_only", "true")); err != nil {
		d.Fatal(err)
	}
	sheet, err := csv.NewReader(&out).ReadAll()
	if err != nil {
		d.Fatal(err)
	}
	text := func() string {
		var b strings.Builder
		_ = csv.NewWriter(&b).WriteAll(sheet) // a Builder never fails
		return b.String()
	}
	d.source, d.options.Mapping = enrol(d, l, "norvale", "commander"), nil
	d.load("facts.csv", text(), "", 3)
	for _, row := range sheet[1:] {
		if value := slices.Index(sheet[0], "value"); row[value] == "open" {
			row[value] = "closed"
		} else if row[value] == "5" {
			row[slices.Index(sheet[0], "number")] = "70"
		}
	}
	if got := said(d.T, write(d, "facts.csv", text()), fileimport.Options{}); strings.Count(got, "has been edited") != 2 {
		d.Errorf("edits with no time gave %s", got)
	}
	d.load("facts.csv", text(), fileimport.Now, 2)
	d.load("facts.csv", text(), fileimport.Now, 0)
	d.expect("1", "status", "settled closed")
	d.expect("1", "people", "settled 70")
}
