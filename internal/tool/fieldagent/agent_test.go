package fieldagent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/uptime"
)

// A pretendStore counts observations by ID, as a real one does.
type pretendStore struct {
	url     string
	offline atomic.Bool
	tokens  atomic.Int64 // handed out on request
	// earlier are the reports, by witness, that it had before the test began.
	earlier map[string][]client.LastReport
	warning string // if set, each result has it, with the report's number

	mu    sync.Mutex
	ids   map[record.ID]bool
	saved []saved // each observation once, in order of arrival
}

type saved struct {
	client.Header
	client.Observation
	source string
}

func newStore(t *testing.T) *pretendStore {
	s := &pretendStore{ids: map[record.ID]bool{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

func (s *pretendStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.offline.Load() {
		panic(http.ErrAbortHandler)
	}
	source := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	if r.URL.Path == "/v1/vocabulary" {
		_ = json.NewEncoder(w).Encode(client.Vocabulary{Digest: "d", Treaty: string(treaty.Example([]treaty.Member{{Name: "norvale", RootKey: "k"}}))})
		return
	}
	if q := r.URL.Query(); r.URL.Path == "/v1/reported/fact" {
		_ = json.NewEncoder(w).Encode(answer.Said{Reports: s.earlier[q.Get("witness")]})
		return
	}
	if r.Method == http.MethodGet {
		fmt.Fprintf(w, `{"network":"norvale","name":%q,"role":"source","token":"time %d","urls":[]}`, source, s.tokens.Add(1))
		return
	}
	body, _ := io.ReadAll(r.Body)
	batch, err := intake.ReadCompact(body)
	if err != nil {
		panic(http.ErrAbortHandler) // the agent died in mid-request
	}
	receipt := client.Receipt{TimeToken: "time", Results: make([]client.Result, batch.Count)}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range receipt.Results {
		var o client.Observation
		var rec record.Record
		if batch.Next(&o) != nil || o.Record(&rec) != nil {
			panic(http.ErrAbortHandler)
		}
		rec.Teller = record.Intern("norvale", source, record.JoinBoot(batch.Boot, o.Witness), "", "")
		if s.warning != "" {
			receipt.Results[i].Warnings = []string{fmt.Sprint(s.warning, ": ", o.Seq)}
		}
		if id := rec.ID(); o.Thing == "unwelcome" || o.Note == "unwelcome" {
			receipt.Results[i].Error = "thing: unwelcome"
		} else if !s.ids[id] {
			s.ids[id], s.saved = true, append(s.saved, saved{batch.Header, o, source})
		}
	}
	_, _ = w.Write(receipt.AppendCompact(nil, intake.CompactVersion))
}

func (s *pretendStore) all() []saved {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saved
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

var quiet = slog.New(slog.DiscardHandler)

func (s *pretendStore) enrol(t *testing.T) (dir string) {
	dir = filepath.Join(t.TempDir(), "agent")
	_, err := Enrol(t.Context(), dir, client.Config{URLs: []string{s.url}, Token: "crew"}, "")
	must(t, err)
	return dir
}

func mustOpen(t *testing.T, dir string) *Agent {
	a, err := Open(dir, quiet)
	must(t, err)
	t.Cleanup(a.Close)
	return a
}

func accept(a *Agent, things ...string) error {
	var messages []Message
	for _, thing := range things {
		messages = append(messages, Message{Observation: client.Observation{Thing: thing, Attribute: "status", Value: client.Text("closed")}})
	}
	_, err := a.Accept(messages...)
	return err
}

// The machine reboots with its date reset to 1970, twice, while offline for days.
// No span that the agent claims may exceed the time that truly passed.
func TestDaysOfflineAcrossRebootsClaimNoMoreTimeThanPassed(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	var truth, bootedAt time.Duration
	boots, date := 0, time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC)
	process := func() *Agent {
		a, err := open(&outbox{
			folder: &folder{dir: dir}, hardware: readHardware, wall: func() time.Time { return date.Add(truth - bootedAt) },
			uptime: func() uptime.Reading { return uptime.Reading{Boot: fmt.Sprint(boots), Elapsed: truth - bootedAt} },
		}, quiet)
		must(t, err)
		t.Cleanup(a.Close)
		return a
	}
	reboot := func() {
		boots, truth, date = boots+1, truth+time.Hour, time.Unix(0, 0)
		bootedAt = truth
		process()
	}
	must(t, process().Refresh(t.Context()))
	store.offline.Store(true)
	var made []time.Duration
	for i := range 3 {
		if i != 1 {
			reboot()
		}
		truth += 24 * time.Hour
		made = append(made, truth)
		must(t, accept(process(), fmt.Sprint("bridge/", i)))
	}
	if process().Send(t.Context()) == nil {
		t.Fatal("sent while offline")
	}
	truth += time.Minute
	store.offline.Store(false)
	must(t, process().Send(t.Context()))

	all := store.all()
	if len(all) != len(made) {
		t.Fatalf("%d reports arrived, want %d", len(all), len(made))
	}
	for i, s := range all {
		after, before := s.ObservedAt.Sub(s.TimeTokenAt), s.SentAt.Sub(s.ObservedAt)
		const downtime = 2 * time.Hour
		if !s.Steady || s.TimeToken == "" || s.TimeToken == client.UnknownTime || after > made[i] || before > truth-made[i] || after+before != truth-downtime {
			t.Errorf("report %d, made at %v of %v, claims %v after its token and %v before it was sent", i, made[i], truth, after, before)
		}
		if (s.Boot == all[0].Boot) != (i < 2) || s.Seq != uint64(i+1) {
			t.Errorf("report %d is numbered %s %d", i, s.Boot, s.Seq)
		}
	}
}

func TestRefusedAndDamagedReportsAreKeptAndHoldUpNothing(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	a := mustOpen(t, dir)
	must(t, accept(a, "unwelcome", "bridge/damaged", "bridge/fine"))
	spoilCopies(t, dir, "bridge/damaged", databaseName, spareName)
	if err := a.Send(t.Context()); !errors.Is(err, ErrRefused) {
		t.Errorf("sending gave %v", err)
	}
	status, err := a.Status()
	must(t, err)
	if all := store.all(); len(all) != 1 || all[0].Thing != "bridge/fine" || status.Waiting != 0 || len(status.Refused) != 1 ||
		len(status.Notices) != 1 || !strings.Contains(status.Notices[0].Text, "about 1 were lost") {
		t.Errorf("saved %+v, with status %+v", all, status)
	}
}

func TestWaitingReportsCannotChangeHands(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	must(t, accept(mustOpen(t, dir), "bridge/1"))
	for token, allowed := range map[string]bool{"crew": true, "someone else": false} {
		if _, err := Enrol(t.Context(), dir, client.Config{URLs: []string{store.url}, Token: token}, ""); (err == nil) != allowed {
			t.Errorf("enrol again as %s: %v", token, err)
		}
	}
	if _, err := Enrol(t.Context(), dir, client.Config{URLs: []string{store.url}}, "ANOTHER-CODE"); err == nil || !strings.Contains(err.Error(), "still holds reports") {
		t.Errorf("a code was spent, or not refused: %v", err)
	}
	if _, err := Open(t.TempDir(), quiet); err == nil || !strings.Contains(err.Error(), "field enrol") {
		t.Errorf("an empty folder: %v", err)
	}
}

func TestARunningAgentFollowsANewEnrolment(t *testing.T) {
	store := newStore(t)
	dir := store.enrol(t)
	a := mustOpen(t, dir)
	must(t, accept(a, "bridge/1"), a.Send(t.Context()))
	_, err := Enrol(t.Context(), dir, client.Config{URLs: []string{store.url}, Token: "volunteer"}, "")
	must(t, err, accept(a, "bridge/2"), a.Send(t.Context()))
	if all := store.all(); len(all) != 2 || all[0].source != "crew" || all[1].source != "volunteer" {
		t.Errorf("saved %+v", all)
	}
}

func TestEachLineIsAnswered(t *testing.T) {
	a := mustOpen(t, newStore(t).enrol(t))
	const good = `{"thing":"t","attribute":"a","value":1,"key":"k"}`
	input := "\ufeff" + good + "\r\n\n" + `{"thing":"t"` + "\n" + strings.Repeat("x", 2*intake.MaxRow) + "\n" + good + "\n" + `{"thing":"t","attribute":"a","value":2}` +
		"\n" + strings.Replace(good, ":1", ":3", 1)
	var got []string
	must(t, a.ReadLines(t.Context(), strings.NewReader(input), func(ack Ack) error {
		ack.Error, _, _ = strings.Cut(ack.Error, ":")
		text, err := json.Marshal(ack)
		got = append(got, string(text))
		return err
	}))
	want := []string{
		`{"line":1,"key":"k","seq":1}`, `{"line":3,"error":"JSON"}`, `{"line":4,"error":"observation"}`,
		`{"line":5,"key":"k","seq":1,"again":true}`, `{"line":6,"seq":2}`, `{"line":7,"key":"k","seq":3}`,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %s\nwant %s", got, want)
	}
}

func TestReadEnrolments(t *testing.T) {
	got, err := ReadEnrolments(strings.NewReader("\ufeff\"Level\",phone, NAME,authority\r\nofficer,1,007,\"Roads, North\"\r\n,,,\r\n"))
	if want := []client.Enrolment{{Name: "007", Authority: "Roads, North", Level: "officer"}}; err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	const header = "name,authority,level\n"
	for text, want := range map[string]string{
		"": "empty", "name,level\n": "authority", header: "no sources", header + "a,b\n": "row 2",
		"name;authority;level\na;b;c\na;b;c\n": "row 3", header + "caf\xe9,b,c\n": "UTF-8",
		"\ufeff" + header + "caf\xe9,b,c\n": "UTF-8",
	} {
		if _, err := ReadEnrolments(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
