package intake

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
)

var noon = time.Date(2027, 1, 2, 12, 0, 0, 0, time.UTC)

func fullBatch() *Batch {
	return &Batch{
		Header: Header{Boot: "b7", SentAt: noon, TimeToken: "token", TimeTokenAt: noon.Add(-time.Minute), Steady: true, Accuracy: 1.5},
		Observations: []Observation{
			{Seq: 41, Thing: "bridge/1207", Attribute: "status", Value: record.TextValue("closed"), ObservedAt: noon},
			{Seq: 3, Thing: " 七尾\t\u00a0e\u0301 ", Attribute: "beds", Value: record.NumberValue(-125, -2), Confidence: 100, HomeOnly: true},
			{Seq: 1 << 63, Thing: "t", Attribute: "a", Value: record.BoolValue(false), ObservedAt: time.Unix(0, 0).UTC(), Note: "a\x00\r\nb"},
			{Thing: "t", Attribute: "a", Withdrawn: true, Cites: []byte(`["x",{"network":"n","source":"s","boot":"b","seq":1}]`)},
			{Thing: "t", Attribute: "a", Location: []byte(`{"type":"Point","coordinates":[10.750,59.91,3]}`), Bulletin: "nws:1", Repeats: &Reference{"n", "s", "b", 9, "north"}},
			{Thing: "t", Attribute: "a", Witness: "sensors/7", Dated: true, ObservedAt: noon, Age: 90.5},
			{Thing: "t", Attribute: "a", Ruling: &Ruling{[]record.ID{{1}, {2}}}},
		},
	}
}

func readAll(open func([]byte) (*Reader, error), body []byte) (*Batch, error) {
	r, err := open(body)
	if err != nil {
		return nil, err
	}
	b := &Batch{Header: r.Header, Observations: make([]Observation, r.Count)}
	for i := range b.Observations {
		if err := r.Next(&b.Observations[i]); err != nil {
			return nil, err
		}
		if err := b.Observations[i].Check(); err != nil {
			return nil, err
		}
	}
	return b, b.Check()
}

func mustJSON(t testing.TB, v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestBothEncodingsKeepEveryField(t *testing.T) {
	want := fullBatch()
	if got, err := readAll(ReadCompact, want.AppendCompact(nil)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("compact: %v\n got %+v\nwant %+v", err, got, want)
	}
	if got, err := readAll(ReadJSON, mustJSON(t, want)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("JSON: %v\n got %+v\nwant %+v", err, got, want)
	}
}

// Field agents keep this encoding on their disks, so it changes only with its version.
func TestCompactVersions(t *testing.T) {
	b := Batch{Header{Boot: "b"}, []Observation{{Seq: 1, Thing: "t", Attribute: "a", Value: record.TextValue("v"), ObservedAt: time.UnixMicro(2)}}}
	const want = "0200016200ffffffffffffffffff01ffffffffffffffffff01000101020174016100017604"
	if got := hex.EncodeToString(b.AppendCompact(nil)); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if old, err := readAll(ReadCompact, append([]byte{1}, b.AppendCompact(nil)[1:]...)); err != nil || old.Observations[0].Value.Text != "v" {
		t.Errorf("version 1 reads as %+v: %v", old, err)
	}
	if _, err := ReadCompact([]byte{3, 0}); err == nil || !strings.Contains(err.Error(), "encoding 3") {
		t.Errorf("a later version: %v", err)
	}
}

func TestABadRowNamesItsFieldAndSparesTheRest(t *testing.T) {
	const head = `{"seq":1,"thing":"t","attribute":"a",`
	row := func(more string) string { return head + `"value":1,` + more + `}` }
	point := func(s string) string { return row(`"location":{"type":"Point","coordinates":` + s + `}`) }
	for _, c := range [][2]string{
		{`{"thing":"t","attribute":"a","value":1}`, "seq: is required"},
		{`{"seq":-1,"thing":"t","attribute":"a","value":1}`, "seq: must be a whole number"},
		{`{"seq":1,"attribute":"a","value":1}`, "thing: is required"},
		{`{"seq":1,"thing":7,"attribute":"a","value":1}`, "thing: must be a string"},
		{`{"seq":1,"thing":"\u0000source/x","attribute":"a","value":1}`, "thing: must not start"},
		{"{\"seq\":1,\"thing\":\"caf\xe9\",\"attribute\":\"a\",\"value\":1}", "thing: malformed"},
		{`{"seq":1,"thing":"\ud800","attribute":"a","value":1}`, "thing: malformed"},
		{`{"seq":1,"thing":"` + strings.Repeat("x", MaxThing+1) + `","attribute":"a","value":1}`, "thing: is 1025 bytes"},
		{`{"seq":1,"thing":"t","value":1}`, "attribute: is required"},
		{head + `"note":""}`, "value: must be a string"},
		{head + `"value":null}`, "value: must be a string"},
		{head + `"value":[1]}`, "value: must be a string"},
		{head + `"value":1e999}`, "value: number's exponent"},
		{head + `"value":12345678901234567891}`, "value: number has more"},
		{row(`"value":2`), "value: malformed"},
		{row(`"withdrawn":true`), "value: must be left out"},
		{row(`"home_olny":true`), "home_olny: is not a known field"},
		{row(`"level":"commander"`), "level: is not a known field"},
		{row(`"confidence":0`), "confidence: "},
		{row(`"confidence":101`), "confidence: "},
		{row(`"confidence":"high"`), "confidence: "},
		{`{"seq":1,"note":"\ud83d","thing":"\ud83d","attribute":"a","value":1}`, "note: malformed"},
		{row(`"observed_at":"yesterday"`), "observed_at: must be an RFC 3339"},
		{row(`"repeats":{"network":"n","boot":"b","seq":1}`), "repeats.source: is required"},
		{row(`"cites":[[1]]`), "cites: must be"},
		{row(`"cites":{"url":"x"}`), "cites.url: is not a known field"},
		{row(`"ruling":{"weighed":[]}`), "ruling.weighed: must name"},
		{row(`"ruling":{"weighed":["zz"]}`), "ruling.weighed.0: must be an observation's id"},
		{point(`[59.9,190]`), "location: [59.9, 190] is not"},
		{point(`["1","2"]`), "location: a position"},
		{point(`[1]`), "location: coordinates lack"},
		{point(strings.Repeat("[", 500) + strings.Repeat("]", 500)), "location: is nested"},
		{row(`"location":{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,1]]]}`), "location: a polygon's ring"},
		{row(`"location":{"type":"Feature"}`), `location: type "Feature"`},
		{row(`"location":"Oslo"`), "location: must be a GeoJSON"},
		{`"closed"`, "JSON: must be an object"},
	} {
		good := row(`"location":null`)
		r, err := ReadJSON([]byte(`{"observations":[` + good + ",\n " + c[0] + `,` + good + `],"boot":"b"}`))
		if err != nil {
			t.Errorf("%.80s sank its batch: %v", c[0], err)
			continue
		}
		for i := range r.Count {
			var o Observation
			if err = r.Next(&o); err == nil {
				err = o.Check()
			}
			_, named := errors.AsType[*FieldError](err)
			if i == 1 && (!named || !strings.HasPrefix(err.Error(), c[1])) || i != 1 && err != nil {
				t.Errorf("%.80s, row %d: got %v, want %q", c[0], i, err, c[1])
			}
		}
	}
}

func TestABadBatchNamesItsField(t *testing.T) {
	for _, c := range [][2]string{
		{``, "JSON: malformed"},
		{`[]`, "JSON: must be an object"},
		{`{"boot":"b"}`, "observations: is required"},
		{`{"boot":"b","observations":{}}`, "observations: must be one list"},
		{`{"boot":"b","observations":[],"observations":[]}`, "observations: must be one list"},
		{`{"observations":[]}`, "boot: is required"},
		{"{\"boot\":\"\xff\",\"observations\":[]}", "boot: "},
		{`{"boot":"b","observations":[],"authority":"x"}`, "authority: is not a known field"},
		{`{"boot":"b","observations":[],"accuracy_seconds":-1}`, "accuracy_seconds: "},
		{`{"boot":"b","observations":[` + strings.Repeat("0,", MaxRows) + `0]}`, "observations: more than"},
	} {
		if _, err := readAll(ReadJSON, []byte(c[0])); err == nil || !strings.HasPrefix(err.Error(), c[1]) {
			t.Errorf("%.80s: got %v, want %q", c[0], err, c[1])
		}
	}
}

func TestNoClockReadingIsRefused(t *testing.T) {
	for _, at := range []time.Time{{}, time.Unix(0, 0), time.Unix(-1<<40, 0), time.Unix(1<<60, 0), noon.AddDate(7000, 0, 0)} {
		b := Batch{Header{Boot: "b", SentAt: at, TimeTokenAt: at}, []Observation{{Thing: "t", Attribute: "a", ObservedAt: at}}}
		if _, err := readAll(ReadCompact, b.AppendCompact(nil)); err != nil {
			t.Errorf("%v: %v", at, err)
		}
	}
}

func TestFramesKeepEachOriginsRecords(t *testing.T) {
	var stream bytes.Buffer
	w, want := FrameWriter{W: &stream}, map[string][]record.Record{}
	for i := range 40_000 {
		origin := []string{"norvale", "tessaly", "norvale"}[i%3]
		r := record.Record{Thing: fmt.Sprint("road/", i), Attribute: "a", Seq: uint64(i), Teller: record.Intern(origin, "s", "b", "a", "l")}
		want[origin] = append(want[origin], r)
		if err := w.Write(&r); err != nil {
			t.Fatal(err)
		}
	}
	if err := w.Flush(); err != nil {
		t.Fatal(err)
	}
	if _, err := ReadFrame(bytes.NewReader(stream.Bytes()[:4])); err == nil || errors.Is(err, io.EOF) {
		t.Errorf("a cut frame gave %v", err)
	}
	got := map[string][]record.Record{}
	for stream.Len() > 0 {
		records, err := ReadFrame(&stream)
		if err != nil {
			t.Fatal(err)
		}
		got[records[0].Teller.Network] = append(got[records[0].Teller.Network], records...)
	}
	if !reflect.DeepEqual(got, want) {
		t.Error("the records differ")
	}
}

// fuzzBatch requires that whatever is accepted can be stored, shown, and sent again as the same observation.
func fuzzBatch(f *testing.F, open func([]byte) (*Reader, error), seed []byte) {
	f.Add(seed)
	teller := record.Intern("n", "s", "b", "a", "l")
	f.Fuzz(func(t *testing.T, body []byte) {
		b, err := readAll(open, body)
		if err != nil {
			return
		}
		again, err := readAll(ReadCompact, b.AppendCompact(nil))
		if err != nil {
			t.Fatal(err)
		}
		for i := range b.Observations {
			var r, s record.Record
			if err := errors.Join(b.Observations[i].Record(&r), again.Observations[i].Record(&s)); err != nil {
				t.Fatal(err)
			}
			r.Teller, s.Teller = teller, teller
			stored, err := record.ReadRows("n", record.AppendRow(nil, nil, &r), 1)
			if err != nil || stored[0].ID() != s.ID() {
				t.Fatalf("%+v changed on its way: %v", r, err)
			}
			if e := r.Extra; e != nil && slices.ContainsFunc([]string{e.Location, e.Cites, e.Repeats}, func(s string) bool { return s != "" && !json.Valid([]byte(s)) }) {
				t.Fatalf("%+v holds bad JSON", e)
			}
		}
	})
}

func FuzzJSON(f *testing.F)    { fuzzBatch(f, ReadJSON, mustJSON(f, fullBatch())) }
func FuzzCompact(f *testing.F) { fuzzBatch(f, ReadCompact, fullBatch().AppendCompact(nil)) }

func fullReceipt() *Receipt {
	return &Receipt{TimeToken: "token", Results: []Result{
		{ID: record.ID{7}, Stamp: record.Stamp{Era: 1 << 63, Earliest: record.NoEarliest, Latest: 9}, Warnings: []string{"a", "b"}},
		{Error: "bad"}, {Error: "later", Retry: true},
		{ID: record.ID{8}, Stamp: record.Stamp{Era: 1 << 63, Earliest: 4, Latest: 8}},
		{ID: record.ID{9}, Stamp: record.Stamp{Era: 5, Earliest: -4, Latest: record.NoLatest}, Warnings: []string{"c", "b"}},
	}}
}

func TestReceiptsKeepStampsAndWarnings(t *testing.T) {
	want := fullReceipt()
	if got, err := ReadReceipt(want.AppendCompact(nil, CompactVersion)); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("%+v became %+v: %v", want, got, err)
	}
	want.Results = want.Results[:1]
	if got := string(want.AppendCompact(nil, 1)); got != "\x01\x05token\x01\x00"+string(want.Results[0].ID[:]) {
		t.Fatalf("a sender of version 1 is answered with %q", got)
	}
}

func FuzzReceipt(f *testing.F) {
	f.Add(fullReceipt().AppendCompact(nil, CompactVersion))
	f.Fuzz(func(t *testing.T, body []byte) {
		if r, err := ReadReceipt(body); err == nil {
			if again, err := ReadReceipt(r.AppendCompact(nil, CompactVersion)); err != nil || !reflect.DeepEqual(r, again) {
				t.Fatalf("%+v became %+v: %v", r, again, err)
			}
		}
	})
}

func BenchmarkBatch(b *testing.B) {
	const rows = 35
	batch := &Batch{Header: fullBatch().Header}
	for i := range rows {
		o := Observation{Seq: uint64(i), Thing: fmt.Sprint("road/", 1000003*i%2000000), Attribute: "status", Value: record.TextValue("closed"), ObservedAt: noon.Add(time.Duration(i) * time.Second)}
		if i%2 == 0 {
			o.Attribute, o.Value = "depth", record.NumberValue(int64(i*37), -1)
		}
		batch.Observations = append(batch.Observations, o)
	}
	run := func(name string, size int, step func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/observation")
			b.ReportMetric(float64(size)/rows, "B/observation")
		})
	}
	decode := func(open func([]byte) (*Reader, error), body []byte) func() {
		var o Observation
		var out record.Record
		return func() {
			r, err := open(body)
			for i := 0; err == nil && i < rows; i++ {
				if err = r.Next(&o); err == nil {
					err = o.Record(&out)
				}
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	compact, text := batch.AppendCompact(nil), mustJSON(b, batch)
	run("compact/encode", len(compact), func() { batch.AppendCompact(make([]byte, 0, len(compact))) })
	run("compact/decode", len(compact), decode(ReadCompact, compact))
	run("json/encode", len(text), func() { mustJSON(b, batch) })
	run("json/decode", len(text), decode(ReadJSON, text))
}
