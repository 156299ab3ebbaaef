package fileimport_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/tabular"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

func token(t testing.TB, l labtest.Lab, network, name string) string {
	t.Helper()
	token, err := l.Operator(network).Enrol(t.Context(), client.Enrolment{Name: name, Authority: "County", Level: l.Networks[network].Levels[1]})
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func enrol(t testing.TB, l labtest.Lab, network, name string) *client.Client {
	return l.Operator(network).As(token(t, l, network, name))
}

// A desk imports one feed, whose things are of a kind of their own, into one network.
type desk struct {
	*testing.T
	source, reader *client.Client
	kind           string
	options        fileimport.Options
}

const snapshotMapping = `format = 1
feed = "KIND"
issuer = "ISSUER"
missing = "gone"
[thing]
prefix = "KIND/"
id = "id"
lasting = true
[time]
zone = "UTC"
accuracy = "1m"
[[attribute]]
name = "status"
column = "status"
type = "text"
gone = "closed"
[[attribute]]
name = "people"
column = "people"
type = "count"
optional = true
`

const outside = "urn:bulletin:relief:"

func newDesk(t *testing.T, l labtest.Lab, network, kind, issuer string, edits ...string) *desk {
	m := load(t, strings.NewReplacer(append(edits, "KIND", kind, "ISSUER", issuer)...).Replace(snapshotMapping))
	return &desk{t, enrol(t, l, network, "clerk"), l.Operator(network), kind, fileimport.Options{Mapping: m}}
}

// isTrace reports whether an observation says only that a list has been loaded.
func isTrace(o *client.Saved) bool { return bytes.Contains(o.Cites, []byte(answer.TraceMark)) }

// weighs is 1 for a report, and 0 for a doubt or a trace.
func weighs(o *client.Saved) int {
	if o.Doubt || isTrace(o) {
		return 0
	}
	return 1
}

// held counts the reports on the desk's things.
func (d *desk) held() (n int) {
	d.Helper()
	if err := d.reader.Observations(d.Context(), func(o *client.Saved) error {
		if strings.HasPrefix(o.Thing, d.kind+"/") {
			n += weighs(o)
		}
		return nil
	}); err != nil {
		d.Fatal(err)
	}
	return n
}

// load imports a file, and checks both the summary and the network for how much that added.
func (d *desk) load(name, text, asOf string, adds int) fileimport.Summary {
	d.Helper()
	d.options.AsOf = asOf
	before, f := d.held(), open(d, write(d, name, text), d.options)
	preview, err := f.Preview(d.Context(), d.source, func(*fileimport.Report) error { return nil })
	if err != nil {
		d.Fatal(err)
	}
	s, err := f.Send(d.Context(), d.source)
	if added := d.held() - before; err != nil || s.Reports() != adds || added != adds || preview != s {
		d.Fatalf("%s as of %s: previewed %+v, sent %+v, added %d, error %v; want %d added", name, asOf, preview, s, added, err, adds)
	}
	return s
}

func (d *desk) expect(id, attribute, want string) *client.Fact {
	d.Helper()
	f, err := d.reader.Fact(d.Context(), d.kind+"/"+id, attribute)
	if err != nil {
		d.Fatal(err)
	}
	if got := f.Status + " " + f.Value.String(); !strings.HasPrefix(got, want) {
		d.Fatalf("%s %s is %q, want %q: %s", id, attribute, got, want, f.Sentence)
	}
	return f
}

func ago(hours int) string {
	return began.Add(-time.Duration(hours) * time.Hour).UTC().Format(time.RFC3339)
}

var began = time.Now()

// rows returns a file of numbered shelters in a random order, of which the first few are full.
func rows(n, full int) string {
	text := []byte("id,status\n")
	for _, i := range rand.Perm(n) {
		text = fmt.Appendf(text, "%03d,%s\n", i, map[bool]string{true: "full", false: "open"}[i < full])
	}
	return string(text)
}

func TestImportsIntoTwoNetworks(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	var desks sync.WaitGroup
	token(t, l, "norvale", "clerk")
	for _, issuer := range []string{"self", outside} {
		name := map[string]string{"self": "own", outside: "outside"}[issuer]
		for what, test := range map[string]func(*desk){
			"again": testAgain, "back-and-forth": testBackAndForth, "vanishing": testVanishing, "cut-short": testCutShort,
		} {
			desks.Go(func() {
				t.Run(name+"-"+what, func(t *testing.T) { test(newDesk(t, l, "norvale", name+"-"+what, issuer)) })
			})
		}
	}
	desks.Wait()
	t.Run("own-until", func(t *testing.T) { testUntil(t, l, "own-until", "self") })
	t.Run("outside-until", func(t *testing.T) { testUntil(t, l, "outside-until", outside) })
	t.Run("row-times", func(t *testing.T) { testRowTimes(t, l) })
	t.Run("both-sides", func(t *testing.T) { testBothSides(t, l) })
	t.Run("exports", func(t *testing.T) { testExports(t, l) })
	t.Run("crashes", func(t *testing.T) { testCrashes(t, l) })
}

func testAgain(d *desk) {
	monday := rows(20, 0)
	d.load("monday.csv", monday, ago(3), 20)
	d.load("renamed and re-sorted.csv", rows(20, 0), ago(3), 0)
	d.load("corrected.csv", rows(20, 3), ago(3), 3)
	d.load("corrected.csv", rows(20, 3), ago(3), 0)
	d.load("polled.csv", rows(20, 3), fileimport.Now, 0)
	d.load("polled.csv", rows(20, 3), fileimport.Now, 0)
	d.expect("002", "status", "settled full")
	if f := d.expect("007", "status", "settled open"); !strings.HasPrefix(string(f.Inputs[0].Cites), fmt.Sprintf(`["sha256:%.6x#row=`, sha256.Sum256([]byte(monday)))) {
		d.Errorf("cites %s", f.Inputs[0].Cites)
	}
}

func testBackAndForth(d *desk) {
	// Hours apart, then three times at one stated time, then as fast as can be.
	for i, asOf := range []string{ago(9), ago(8), ago(7), ago(7), ago(7), fileimport.Now, fileimport.Now} {
		d.load("a.csv", rows(1, i%2), asOf, 1)
		d.expect("000", "status", []string{"settled open", "settled full"}[i%2])
	}
	if s := d.load("old.csv", rows(1, 1), ago(8), 0); s.Older != 1 {
		d.Errorf("an old snapshot gave %+v", s)
	}
}

func testCutShort(d *desk) {
	const a, b = `{"id":"a","status":"open","people":120}`, `{"id":"b","status":"open"}`
	d.load("whole.csv", "id,status,people\na,open,120\nb,open,\n", ago(5), 3)
	d.options.AsOf = ago(4)
	for name, text := range map[string]string{
		"between rows.csv": "id,status,people\na,open,120\n",
		"in a number.csv":  "id,status,people\na,open,13",
		"lines.ndjson":     a + "\n",
		"arcgis.json":      `{"features":[` + a + `],"exceededTransferLimit":true}`,
		"arcgis.geojson":   `{"properties":{"exceededTransferLimit":true},"features":[` + a + `]}`,
		"open511.json":     `{"features":[` + a + `],"pagination":{"offset":0,"next_url":"/events?offset=1"}}`,
		"ogc.geojson":      `{"features":[` + a + `],"links":[{"rel":"self","href":"/1"},{"rel":"next","href":"/2"}]}`,
	} {
		if _, err := open(d, write(d, name, text), d.options).Send(d.Context(), d.source); !errors.Is(err, fileimport.ErrCutShort) || d.held() != 3 {
			d.Fatalf("%s: error %v, and %d reports are held", name, err, d.held())
		}
	}
	d.load("all.ndjson", a+"\n"+b+"\n", ago(4), 0)
	d.load("last page.json", `{"features":[`+a+`],"exceededTransferLimit":false,"pagination":{"next_url":null}}`, ago(3), 1)
	d.expect("b", "status", "settled closed")
	d.load("shorter.csv", "id,status,people\na,open,7\n", ago(2), 1)
}

func testVanishing(d *desk) {
	d.options.Whole = true
	const both, one = "id,status,people\na,open,5\nb,open,7\n", "id,status,people\na,open,\n"
	d.load("1.csv", both, ago(5), 4)
	d.load("2.csv", one, ago(4), 3)
	d.load("2.csv", one, ago(4), 0)
	d.load("1.csv", both, ago(5), 0)
	d.expect("a", "people", "unknown")
	d.expect("b", "people", "unknown")
	d.expect("b", "status", "settled closed")
	d.load("3.csv", both, ago(3), 3)
	d.load("2.csv", one, ago(4), 0)
	d.expect("b", "status", "settled open")

	f, err := fileimport.Open(d.Context(), write(d, "4.csv", "id,status,people\na,open,5\nb,open,seven\n"), fileimport.Options{Mapping: d.options.Mapping, AsOf: ago(2)})
	if err != nil {
		d.Fatal(err)
	}
	defer f.Close()
	if s, err := f.Send(d.Context(), d.source); err != nil || s.Reports() != 0 {
		d.Errorf("a wrong row was taken to have gone: %+v, %v", s, err)
	}
}

func testRowTimes(t *testing.T, l labtest.Lab) {
	d := newDesk(t, l, "norvale", "log", "self", `missing = "gone"`, `missing = "unchanged"`, `gone = "closed"`, "", "[time]", "[time]\ncolumn = 'at'")
	log := "id,status,at\na,open," + ago(3) + "\na,open," + ago(5) + "\na,full," + ago(4) + "\n"
	d.load("log.csv", log, "", 3)
	d.load("log.csv", log, "", 0)
	d.load("longer.csv", log+"a,open,"+ago(1)+"\n", "", 1)
	d.load("other.csv", "id,status,at\nb,full,"+ago(1)+"\n", "", 1)
	d.expect("a", "status", "settled open")
}

// A failing transport lets some batches through, and then loses every answer.
type failing struct {
	batches atomic.Int32
	crash   context.CancelFunc
	landed  bool
}

func (f *failing) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost || f.batches.Add(-1) >= 0 {
		return http.DefaultTransport.RoundTrip(r)
	}
	if f.landed {
		if resp, err := http.DefaultTransport.RoundTrip(r); err == nil {
			resp.Body.Close()
		}
	}
	f.crash()
	return nil, errors.New("crashed")
}

func testCrashes(t *testing.T, l labtest.Lab) {
	const size = 20_000 // several batches, in two shares
	d := newDesk(t, l, "norvale", "crash", outside)
	d.options.AsOf = ago(1)
	path := write(t, "a.csv", rows(size, 0))
	for round := range 3 {
		ctx, crash := context.WithCancel(t.Context())
		transport := &failing{crash: crash, landed: round != 1}
		transport.batches.Store(int32(round / 2))
		source, err := client.New(client.Config{URLs: l.Networks["norvale"].URLs, Token: token(t, l, "norvale", "clerk"), Transport: transport})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := open(t, path, d.options).Send(ctx, source); err == nil && round == 0 {
			t.Fatal("the import outlived its crash")
		}
		crash()
	}
	if _, err := open(t, path, d.options).Send(t.Context(), d.source); err != nil {
		t.Fatal(err)
	}
	d.load("b.csv", rows(size, 0), ago(1), 0)
	if n := d.held(); n != size {
		t.Errorf("%d observations of %d rows", n, size)
	}
}

func testBothSides(t *testing.T, l labtest.Lab) {
	here, there := newDesk(t, l, "norvale", "shared", outside), newDesk(t, l, "tessaly", "shared", outside)
	here.load("1.csv", rows(2, 0), ago(3), 2)
	here.load("2.csv", rows(2, 1), ago(2), 1)
	l.Settle()
	alone := here.expect("001", "status", "settled open").Support
	there.load("late.csv", rows(2, 0), ago(3), 0)
	there.source = enrol(t, l, "tessaly", "another clerk")
	there.load("polled.csv", rows(2, 1), ago(1), 0)
	l.Settle()
	here.load("polled.csv", rows(2, 1), ago(1), 0)
	for _, d := range []*desk{here, there} {
		if f := d.expect("000", "status", "settled full"); f.Support != alone {
			t.Errorf("a warning that was confirmed has the support %d, and not %d", f.Support, alone)
		}
		if f := d.expect("001", "status", "settled open"); f.Support != alone || len(f.Inputs) > 4 {
			t.Errorf("support went from %d to %d, with %d inputs", alone, f.Support, len(f.Inputs))
		}
	}

	// Each side's own last word is no guide when the other has heard the feed since.
	there.load("full.csv", rows(2, 2), ago(1), 1)
	there.load("corrected.csv", rows(2, 1), ago(1), 1)
	there.load("full.csv", rows(2, 2), ago(1), 1)
	l.Settle()
	here.expect("001", "status", "settled full")
	here.load("2.csv", rows(2, 1), ago(2), 0)
	here.refuse("same time.csv", rows(2, 1), ago(1), fileimport.ErrUnordered)
	here.load("3.csv", rows(2, 1), ago(0), 1)
	here.load("3.csv", rows(2, 1), ago(0), 0)
	l.Settle()
	there.load("full.csv", rows(2, 2), ago(1), 0)
	there.expect("001", "status", "settled open")
}

func testExports(t *testing.T, l labtest.Lab) {
	d := newDesk(t, l, "norvale", "echo", "self")
	odd := " e\u0301 "
	if _, err := d.source.Report(t.Context(), &client.Batch{Header: client.Header{Boot: "007"}, Observations: []client.Observation{
		{Seq: 1<<60 + 1, Thing: "echo/" + odd, Attribute: "status", Value: client.Text("007")},
		{Seq: 2, Thing: "echo/b", Attribute: "people", Value: client.Number(1234, -3), HomeOnly: true},
		{Seq: 3, Thing: "echo/b", Attribute: "lit", Value: client.Bool(true), Location: []byte(`{"type":"LineString","coordinates":[[1,1],[2,2]]}`)},
	}}); err != nil {
		t.Fatal(err)
	}
	facts := func(format func(io.Writer, client.Page) tabular.Writer) string {
		page, err := d.reader.Facts(t.Context(), client.Param("kind", "echo"))
		var out bytes.Buffer
		if err == nil {
			w := format(&out, *page)
			err = errors.Join(w.Write(page.Facts), w.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	csv := func(w io.Writer, p client.Page) tabular.Writer { return tabular.NewCSV(w, p.Freshness, "") }
	before := d.expect(odd, "status", "settled 007")
	// The desk's mapping does not make an export first-hand, even for a source that has yet to speak.
	d.source = enrol(t, l, "norvale", "dispatcher")
	d.load("facts.csv", facts(csv), fileimport.Now, 3)
	d.load("facts.csv", facts(csv), "", 0)
	d.load("facts.geojson", facts(func(w io.Writer, p client.Page) tabular.Writer { return tabular.NewGeoJSON(w, p.Freshness, "") }), "", 0)
	var lines bytes.Buffer
	for _, thing := range []string{"echo/" + odd, "echo/b"} {
		if err := d.reader.Observations(t.Context(), func(o *client.Saved) error { return json.NewEncoder(&lines).Encode(o) }, client.About(thing)); err != nil {
			t.Fatal(err)
		}
	}
	d.options.Mapping = nil
	d.load("all.ndjson", lines.String(), "", 0)

	after := d.expect(odd, "status", "settled 007")
	repeat := after.Inputs[len(after.Inputs)-1]
	if want := `{"network":"norvale","source":"clerk","boot":"007","seq":1152921504606846977}`; after.Support != before.Support ||
		repeat.Role != "repeat" || repeat.Weight != 0 || string(repeat.Repeats) != want {
		t.Errorf("support went from %d to %d, with %+v", before.Support, after.Support, repeat)
	}
	l.Settle()
	if _, err := l.Operator("tessaly").Fact(t.Context(), "echo/b", "people"); !client.NotFound(err) {
		t.Errorf("a home-only fact went abroad as a repeat: %v", err)
	}
}

func testUntil(t *testing.T, l labtest.Lab, kind, issuer string) {
	d := newDesk(t, l, "norvale", kind, issuer, `gone = "closed"`, `until = "to"`)
	soon, later := ago(-3), ago(-9)
	for i, list := range []struct {
		until string
		adds  int
	}{{soon, 2}, {soon, 0}, {later, 1}} {
		d.options.Whole = true
		d.load("list.csv", "id,status,to\na,closed,"+list.until+"\nb,open,\n", ago(400-200*i), list.adds)
		if f := d.expect("a", "status", "settled closed"); f.Overdue || f.Due.Format(time.RFC3339) != list.until {
			t.Errorf("list %d: the closure is due at %v, want %s", i, f.Due, list.until)
		}
		// Only the last list is under a week old.
		if f := d.expect("b", "status", "settled open"); f.Clear != (i == 2) || f.Overdue == f.Clear {
			t.Errorf("list %d: the all-clear is %+v", i, f.Summary)
		}
	}
}
