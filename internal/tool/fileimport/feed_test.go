package fileimport_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/fileimport"
)

// The levels of the example treaty, from the lowest. Responders are the first that are credible.
const (
	volunteer = 1 + iota
	responder
	officer
	commander
)

const feedMapping = `format = 1
feed = "NAME"
issuer = "ISSUER"
missing = "gone"
note = "note"
[thing]
prefix = "shelter/THINGS-"
id = "id"
[time]
zone = "UTC"
accuracy = "10m"
[[attribute]]
name = "status"
column = "status"
type = "text"
gone = "closed"
[[attribute]]
name = "free_beds"
column = "beds"
type = "count"
`

// Edits of feedMapping.
var (
	noGoneValue = []string{`gone = "closed"`, ""}
	partial     = []string{`missing = "gone"`, `missing = "unchanged"`, `gone = "closed"`, ""}
	timedRows   = []string{"[time]", "[time]\ncolumn = 'updated'"}
	periodic    = []string{"[thing]", "[period]\nattributes = ['status']\nstart = 'start'\nend = 'end'\nend_verified = 'ended'\n[thing]"}
	homeOnly    = []string{"[thing]", "home_only = true\n[thing]"}
)

// A room is two networks, and the people who load lists into them.
type room struct {
	labtest.Lab
	day, night, junior, chief, passerBy, partner *client.Client
	here, there                                  *client.Client // readers
}

func newRoom(t *testing.T) *room { return newRoomOf(t, 3) }

func newRoomOf(t *testing.T, stores int) *room {
	r := &room{Lab: labtest.Start(t, stores, 1, "norvale", "tessaly")}
	r.day, r.night = r.person(t, "norvale", "day", officer), r.person(t, "norvale", "night", officer)
	r.junior, r.chief = r.person(t, "norvale", "junior", responder), r.person(t, "norvale", "chief", commander)
	r.partner, r.here, r.there = r.person(t, "tessaly", "partner", commander), r.Operator("norvale"), r.Operator("tessaly")
	r.passerBy = r.person(t, "tessaly", "passer-by", 0)
	return r
}

func (r *room) tokenOf(t *testing.T, network, name string, level int) string {
	t.Helper()
	token, err := r.Operator(network).Enrol(t.Context(), client.Enrolment{Name: name, Authority: "County", Level: r.Networks[network].Levels[level]})
	if err != nil {
		t.Fatal(err)
	}
	return token
}

func (r *room) person(t *testing.T, network, name string, level int) *client.Client {
	return r.Operator(network).As(r.tokenOf(t, network, name, level))
}

// together runs subtests four at a time. Unlike parallel ones, they need no turn of their own while their lab holds one.
func together[Story any](t *testing.T, stories map[string]Story, tell func(*testing.T, Story)) {
	var group errgroup.Group
	group.SetLimit(4)
	for name, story := range stories {
		group.Go(func() error {
			t.Run(name, func(t *testing.T) { tell(t, story) })
			return nil
		})
	}
	_ = group.Wait() // the tests report for themselves
}

// tell runs stories for an own feed and an outside one, or for those whose issuers are given.
func (r *room) tell(t *testing.T, stories map[string]func(feed), issuers ...string) {
	if issuers == nil {
		issuers = []string{"self", outside}
	}
	all := map[string]func(*testing.T){}
	for name, story := range stories {
		for _, issuer := range issuers {
			all[map[string]string{"self": "own/", outside: "outside/"}[issuer]+name] = func(t *testing.T) { story(r.feed(t, issuer)) }
		}
	}
	together(t, all, func(t *testing.T, story func(*testing.T)) { story(t) })
}

// A feed is a list of shelters of its own, with the columns id, status, beds, updated, note, start, end and ended.
type feed struct {
	kind string // of its things, if they are no shelters
	*testing.T
	*room
	name, things, issuer string
	edits                []string
	unvouched            bool // its lists are loaded without --replace
}

func (r *room) feed(t *testing.T, issuer string) feed {
	name := strings.NewReplacer("/", "-", ":", "").Replace(t.Name())
	return feed{T: t, room: r, name: name, things: name, issuer: issuer}
}

func (f feed) with(edits ...string) feed {
	f.edits = append(f.edits[:len(f.edits):len(f.edits)], edits...)
	return f
}

// other returns another feed of the same issuer, about the same things.
func (f feed) other() feed {
	f.name += "-other"
	return f
}

// elsewhere returns another feed, about other things.
func (f feed) elsewhere() feed {
	f.things += "-other"
	return f.other()
}

func (f feed) thing(id string) string { return cmp.Or(f.kind, "shelter") + "/" + f.things + "-" + id }

// read opens a file of rows such as "A,open,40", whose last cells may be left out.
func (f feed) read(source *client.Client, asOf string, rows ...string) *fileimport.File {
	f.Helper()
	text := "id,status,beds,updated,note,start,end,ended\n"
	for _, row := range rows {
		text += row + strings.Repeat(",", max(0, 7-strings.Count(row, ","))) + "\n"
	}
	m := load(f, strings.NewReplacer(append(f.edits[:len(f.edits):len(f.edits)], "NAME", f.name, "THINGS", f.things, "ISSUER", f.issuer)...).Replace(feedMapping))
	clock, err := fileimport.ReadClock(f.Context(), source)
	if err != nil {
		f.Fatal(err)
	}
	file, err := fileimport.Open(f.Context(), write(f, "list.csv", text), fileimport.Options{Mapping: m, AsOf: asOf, Whole: true, Replace: !f.unvouched, Clock: clock})
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(file.Close)
	return file
}

func (f feed) attempt(source *client.Client, asOf string, rows ...string) (fileimport.Summary, error) {
	f.Helper()
	return f.read(source, asOf, rows...).Send(f.Context(), source)
}

func (f feed) load(source *client.Client, asOf string, rows ...string) fileimport.Summary {
	f.Helper()
	s, err := f.attempt(source, asOf, rows...)
	if err != nil {
		f.Fatalf("the list of %s: %v", asOf, err)
	}
	return s
}

// fails checks why an import does.
func (f feed) fails(why error, source *client.Client, asOf string, rows ...string) {
	f.Helper()
	if _, err := f.attempt(source, asOf, rows...); !errors.Is(err, why) {
		f.Fatalf("the list of %s gave %v, want %v", asOf, err, why)
	}
}

// shown returns a fact's value, with a ? after it if it is contested, or "-" if it has none.
func (f feed) shown(reader *client.Client, id, attribute string) string {
	f.Helper()
	fact, err := reader.Fact(f.Context(), f.thing(id), attribute)
	switch {
	case client.NotFound(err) || err == nil && fact.Status == "unknown":
		return "-"
	case err != nil:
		f.Fatal(err)
	case fact.Status != "settled":
		return fact.Value.String() + "?"
	}
	return fact.Value.String()
}

// showsAt checks rows such as "A,closed,-".
func (f feed) showsAt(reader *client.Client, rows ...string) {
	f.Helper()
	for _, want := range rows {
		id, _, _ := strings.Cut(want, ",")
		if got := fmt.Sprintf("%s,%s,%s", id, f.shown(reader, id, "status"), f.shown(reader, id, "free_beds")); got != want {
			f.Errorf("the picture shows %s, want %s", got, want)
		}
	}
}

func (f feed) shows(rows ...string) {
	f.Helper()
	f.showsAt(f.here, rows...)
}

// reports returns how many are held of A. Traces and doubts are none.
func (f feed) reports() (n int) {
	f.Helper()
	if err := f.here.Observations(f.Context(), func(o *client.Saved) error { n += weighs(o); return nil }, client.About(f.thing("A"))); err != nil {
		f.Fatal(err)
	}
	return n
}

// shared returns the ids of the shareable observations that a network holds of some things.
func (f feed) shared(reader *client.Client, ids string) map[record.ID]bool {
	f.Helper()
	held := map[record.ID]bool{}
	for _, id := range ids {
		if err := reader.Observations(f.Context(), func(o *client.Saved) error { held[o.ID] = true; return nil },
			client.Param("shareable", "true"), client.About(f.thing(string(id)))); err != nil {
			f.Fatal(err)
		}
	}
	return held
}

// crossed waits until both networks hold all that is shared of some things.
func (f feed) crossed(ids string) {
	f.Helper()
	labtest.Await(f, "the lists have crossed", func() bool { return maps.Equal(f.shared(f.here, ids), f.shared(f.there, ids)) })
}

// report saves observations as another program would. Those with a time are dated by it.
func (f feed) report(source *client.Client, boot string, dated bool, observations ...client.Observation) {
	f.Helper()
	now, err := source.Time(f.Context())
	if err != nil {
		f.Fatal(err)
	}
	h := client.Header{Boot: boot, TimeToken: now.Token}
	if dated {
		h.TimeTokenAt, h.SentAt, h.Accuracy = time.Now(), time.Now(), 600
	}
	if _, err := source.Report(f.Context(), &client.Batch{Header: h, Observations: observations}); err != nil {
		f.Fatal(err)
	}
}

// tick waits until the network's clock can tell what follows from all that has been saved.
func tick(t testing.TB, source *client.Client) {
	t.Helper()
	var first *client.Time
	labtest.Await(t, "the clock has moved on", func() bool {
		now, err := source.Time(t.Context())
		first = cmp.Or(first, now)
		return err == nil && now.Earliest.Sub(first.Latest) > 2*record.Tick
	})
}

func hoursAgo(hours float64) time.Time {
	return began.Add(-time.Duration(hours * float64(time.Hour))).UTC().Truncate(time.Second)
}

// saw reports the status of A at first hand.
func (f feed) saw(source *client.Client, status string, hours float64) {
	f.Helper()
	f.report(source, "radio", true, client.Observation{Seq: 1, Thing: f.thing("A"), Attribute: "status", Value: client.Text(status), ObservedAt: hoursAgo(hours)})
}

// A gate holds back the batches of a source, as a bad link would. The source dies as they land, if it has a way to.
type gate struct {
	once          sync.Once
	reached, open chan struct{}
	holds         func(batch []byte) bool
	die           context.CancelFunc
}

func (g *gate) RoundTrip(r *http.Request) (*http.Response, error) {
	var heard eavesdropper
	if err := heard.keep(r); err != nil {
		return nil, err
	}
	if r.Method == http.MethodPost && r.URL.Path == "/v1/observations" && g.holds(heard.Bytes()) {
		g.once.Do(func() { close(g.reached) })
		if <-g.open; g.die != nil {
			defer g.die()
		}
	}
	return http.DefaultTransport.RoundTrip(r)
}

// through returns the day shift, whose calls go through a transport.
func (f feed) through(transport http.RoundTripper) *client.Client {
	f.Helper()
	source, err := client.New(client.Config{URLs: f.Networks["norvale"].URLs, Token: f.tokenOf(f.T, "norvale", "day", officer), Transport: transport})
	if err != nil {
		f.Fatal(err)
	}
	return source
}

// slowly starts an import by the day shift. Its first batch lands when the function returned is called.
func (f feed) slowly(asOf string, rows ...string) (land func() error) {
	f.Helper()
	return f.behind(f.Context(), &gate{holds: func([]byte) bool { return true }}, asOf, rows...)
}

// dying is slowly for an import whose first reports are held back, and that dies as they land.
func (f feed) dying(asOf string, rows ...string) (land func() error) {
	f.Helper()
	ctx, die := context.WithCancel(f.Context())
	return f.behind(ctx, &gate{die: die, holds: func(batch []byte) bool { return !bytes.Contains(batch, []byte(answer.TraceMark)) }}, asOf, rows...)
}

func (f feed) behind(ctx context.Context, g *gate, asOf string, rows ...string) (land func() error) {
	f.Helper()
	g.reached, g.open = make(chan struct{}), make(chan struct{})
	source, done := f.through(g), make(chan error, 1)
	file := f.read(source, asOf, rows...)
	go func() {
		_, err := file.Send(ctx, source)
		done <- err
	}()
	select {
	case <-g.reached:
	case err := <-done:
		f.Fatalf("the import sent nothing: %v", err)
	}
	return func() error {
		close(g.open)
		return <-done
	}
}
