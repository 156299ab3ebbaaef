package httpapi_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A site is two real networks, seen from Norvale.
type site struct {
	labtest.Lab
	operator             *client.Client
	url, token, topLevel string
}

func TestAPI(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[len(home.Levels)-1]}
	t.Run("the tour in the docs", s.tour)
	t.Run("the description", s.description)
	t.Run("refusals", s.refusals)
	t.Run("what was sent comes back", s.roundTrip)
	t.Run("clocks", s.clocks)
	t.Run("enrolment", s.enrolment)
	t.Run("revocation", s.revocation)
	t.Run("codes", s.codes)
	t.Run("failover", s.failover)
}

func must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func (s site) enrolmentOf(name string) client.Enrolment {
	return client.Enrolment{Name: name, Authority: "County Roads", Level: s.topLevel}
}

func (s site) source(t *testing.T, name string) (token string) {
	token, err := s.operator.Enrol(t.Context(), s.enrolmentOf(name))
	must(t, err)
	return token
}

// call makes a request such as "GET /v1/time" to one store.
func (s site) call(t *testing.T, request, token, body string) (int, string) {
	t.Helper()
	method, path, _ := strings.Cut(request, " ")
	req, err := http.NewRequestWithContext(t.Context(), method, s.url+path, strings.NewReader(body))
	must(t, err)
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	must(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	must(t, err)
	return resp.StatusCode, string(text)
}

// manual returns the text of every page that matches a pattern, from the repository's root.
func manual(t *testing.T, patterns ...string) string {
	var all []byte
	for _, pattern := range patterns {
		pages, _ := filepath.Glob("../../../" + pattern)
		if len(pages) == 0 {
			t.Fatalf("no page matches %s", pattern)
		}
		for _, page := range pages {
			text, err := os.ReadFile(page)
			must(t, err)
			all = append(all, text...)
		}
	}
	return string(all)
}

func (s site) tour(t *testing.T) {
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
			t.Skip(err)
		}
	}
	script := "set -euo pipefail\n"
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(manual(t, "docs/integrator.md"), -1) {
		script += block[1]
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-c", script)
	shell.Dir, shell.Stderr = t.TempDir(), os.Stderr
	must(t, os.Symlink(s.Dir, filepath.Join(shell.Dir, "demo")))
	out, err := shell.Output()
	var receipt client.Receipt
	var fact client.Fact
	printed := json.NewDecoder(strings.NewReader(string(out)))
	must(t, err, printed.Decode(&receipt), printed.Decode(&fact))
	if in := fact.Inputs[0]; fact.Status != "settled" || fact.Value != client.Text("closed") || in.ID != receipt.Results[0].ID ||
		in.Network != "norvale" || in.Authority != "County Roads" || in.Earliest == nil {
		t.Errorf("the tour printed %s", out)
	}
}

func (s site) description(t *testing.T) {
	_, text := s.call(t, "GET /v1/openapi.json", "", "")
	var described struct {
		Paths      map[string]map[string]struct{ Security []any }
		Components struct{ Schemas map[string]any }
	}
	must(t, json.Unmarshal([]byte(text), &described))
	released, err := os.ReadFile("testdata/schema-names.txt") // generated clients name their types after these
	must(t, err)
	for name := range strings.FieldsSeq(string(released)) {
		if described.Components.Schemas[name] == nil {
			t.Errorf("the description has lost the schema %s", name)
		}
	}
	var routes []string
	for path, methods := range described.Paths {
		for method, op := range methods {
			route := strings.ToUpper(method) + " " + path
			routes = append(routes, route)
			if !strings.Contains(manual(t, "docs/reference/routes.md"), "`"+route+"`") {
				t.Errorf("docs/reference/routes.md lacks %s", route)
			}
			if status, _ := s.call(t, route, "", "{}"); (status == http.StatusUnauthorized) != (op.Security != nil) {
				t.Errorf("%s with no token: %d", route, status)
			}
		}
	}
	s.checkStrangers(t, routes)
	pages := manual(t, "docs/*.md", "docs/*/*.md", "client/*.md",
		"internal/server/*/*.md", "internal/service/*/*.md", "internal/format/*/*.md", "internal/model/*/*.md")
	for _, mention := range regexp.MustCompile("`((?:GET|POST) /[a-z0-9/]+)`").FindAllStringSubmatch(pages, -1) {
		if !slices.Contains(routes, mention[1]) {
			t.Errorf("the docs have %s, and the API does not", mention[1])
		}
	}
}

func (s site) refusals(t *testing.T) {
	source := s.source(t, "refusals")
	reader, err := s.operator.Enrol(t.Context(), client.Enrolment{Name: "desk", Role: "reader"})
	must(t, err)
	for _, c := range []struct {
		request, token, body string
		status               int
		text                 string
	}{
		{"GET /v1/status", s.Networks["tessaly"].OperatorToken, "", 401, "Authorization"},
		{"GET /v1/status", source, "", 403, "not of a source"},
		{"GET /v1/status", reader, "", 200, "picture_digest"},
		{"POST /v1/sources", reader, "{}", 403, "operator"},
		{"POST /v1/sources", source, "{}", 403, "operator"},
		{"POST /v1/observations", s.token, "{}", 403, "source"},
		{"POST /v1/observations", source, `{"boot":"b","observations":[],"level":"x"}`, 400, "level: "},
		{"POST /v1/observations", source, `{"boot":"b","observations":[`, 400, "malformed"},
		{"POST /v1/observations", source, `{"boot":"b","observations":[]}`, 200, `"results":[]`},
		{"POST /v1/observations", source, `{"boot":"b","observations":[` + strings.Repeat("0,", intake.MaxRows) + `0]}`, 413, "observations: "},
		{"POST /v1/sources", s.token, `{"name":"x","level":"y"}`, 400, "authority: "},
		{"POST /v1/sources", s.token, `{"name":7}`, 422, "name: must be a string"},
		{"POST /v1/sources", s.token, `{"name":"x","role":"operator"}`, 400, "role: "},
		{"POST /v1/sources", s.token, `{"name":"x","authority":"a","level":"wizard"}`, 400, s.topLevel},
		{"POST /v1/sources", s.token, `{"name":"x","authority":"a","level":"wizard","allow_unmapped":true}`, 200, "token"},
		{"POST /v1/sources", s.token, `{"name":"refusals","authority":"other","level":"` + s.topLevel + `"}`, 409, "County Roads"},
		{"POST /v1/revocations", s.token, `{"name":"nobody"}`, 404, "not enrolled"},
		{"POST /v1/documents", s.token, `{"documents":["bm9uc2Vuc2U="]}`, 400, "documents: "},
		{"GET /v1/fact?thing=t", s.token, "", 422, "attribute: "},
		{"GET /v1/fact?thing=nothing&attribute=a", s.token, "", 404, `"imports":{"tessaly"`},
		{"GET /v1/observations?thing=%00source/refusals", s.token, "", 400, "thing: "},
		{"GET /v1/observations?partition=256", s.token, "", 400, "partition: "},
		{"GET /v1/observations?thing=100%", s.token, "", 400, "thing: is not escaped"},
		{"GET /v1/facts?status=settled&status=contested", s.token, "", 400, "status: is given twice"},
		{"GET /v1/facts?status=settled&st%61tus=contested", s.token, "", 400, "status: is given twice"},
		{"GET /v1/facts?things=nothing", s.token, "", 400, "things: is no parameter of this route, which takes text, thing, kind,"},
		{"GET /v1/export?homeonly=false", s.token, "", 400, "homeonly: is no parameter"},
		{"GET /v1/me?stale=true", s.token, "", 400, "which takes none"},
		{"GET /readyz?probe=7", "", "", 200, ""},
		{"GET /v1/facts?text=100%25;&&", s.token, "", 200, `"facts":[]`},
		{"GET /v1/contested?limit=many", s.token, "", 422, "limit: "},
		{"GET /v1/contested?cursor=nonsense", s.token, "", 400, "cursor"},
	} {
		if status, text := s.call(t, c.request, c.token, c.body); status != c.status || !strings.Contains(text, c.text) {
			t.Errorf("%s %.80s: got %d %.300s, want %d with %q", c.request, c.body, status, text, c.status, c.text)
		}
	}
	// A request that is too large is refused on its word, before any of it is sent.
	conn := s.dial(t)
	fmt.Fprintf(conn, "POST /v1/observations HTTP/1.1\r\nHost: s\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n", source, 1<<40)
	if line, _ := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, " 413 ") {
		t.Errorf("a terabyte: %q", line)
	}
	conn = s.dial(t)
	fmt.Fprintf(conn, "GET /v1/export HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n", reader)
	if line, _ := bufio.NewReader(conn).ReadString('\n'); !strings.Contains(line, " 505 ") {
		t.Errorf("a stream whose end could not be told from a break: %q", line)
	}
}

// The bodies never end, so whichever is answered was refused for want of room.
func TestUnfinishedBodiesOfAnyRouteAreCounted(t *testing.T) {
	t.Setenv("ENTENTE_MEMORY", "256MiB")
	l := labtest.Start(t, 1, 1, "norvale")
	home := l.Networks["norvale"]
	s := site{l, l.Operator("norvale"), home.URLs[0], home.OperatorToken, home.Levels[0]}
	token, answers := s.source(t, "stuck"), make(chan string, 16)
	for range cap(answers) {
		conn := s.dial(t)
		go fmt.Fprintf(conn, "POST /v1/rulings HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", token, 12<<20, strings.Repeat(" ", 11<<20))
		go func() {
			line, _ := bufio.NewReader(conn).ReadString('\n')
			answers <- line
		}()
	}
	for late := time.After(45 * time.Second); ; {
		select {
		case line := <-answers:
			if strings.Contains(line, "429") {
				return
			}
		case <-late:
			t.Fatal("a store of 256 MiB took 176 MiB of one source's unfinished bodies")
		}
	}
}

func (s site) dial(t *testing.T) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(s.url, "http://"))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	return conn
}

func (s site) roundTrip(t *testing.T) {
	const thing = " 七尾\u00a0e\u0301 <b>\t"
	fields := []string{
		`"value":"a\r\n b "`, `"value":-0.000125`, `"value":123456789012345678`, `"withdrawn":true`,
		`"value":true,"note":"n"`, `"value":1,"location":{"type":"Point","coordinates":[10.75,59.91]}`,
		`"value":1,"cites":["x",{"network":"n","source":"s","boot":"b","seq":1}]`, `"value":1,"bulletin":"nws:1"`,
		`"value":1,"repeats":{"network":"n","source":"s","boot":"b","seq":1}`, `"value":1,"confidence":80`, `"value":1,"witness":"sensors/7"`,
		`"value":1,"ruling":{"weighed":["000102030405060708090a0b0c0d0e0f"]}`, `"value":1,"home_only":true`, `"value":{}`,
	}
	var rows []string
	for i, f := range fields {
		rows = append(rows, fmt.Sprintf(`{"seq":%d,"thing":%q,"attribute":"a",%s}`, i, thing, f))
	}
	token, batch := s.source(t, "round trip"), `{"boot":"b","observations":[`+strings.Join(rows, ",")+`]}`
	var first, retry client.Receipt
	for _, receipt := range []*client.Receipt{&first, &retry} {
		_, text := s.call(t, "POST /v1/observations", token, batch)
		must(t, json.Unmarshal([]byte(text), receipt))
	}
	if !slices.EqualFunc(first.Results, retry.Results, func(a, b client.Result) bool { return a.ID == b.ID && a.Error == b.Error }) || first.Results[len(rows)-1].Saved() {
		t.Fatalf("results %+v, then %+v", first.Results, retry.Results)
	}
	s.Settle()
	for network, want := range map[string]int{"norvale": len(rows) - 1, "tessaly": len(rows) - 2} {
		count := 0
		must(t, s.Operator(network).Observations(t.Context(), func(o *client.Saved) error {
			text, err := json.Marshal(o)
			var got, sent map[string]json.RawMessage
			must(t, err, json.Unmarshal(text, &got), json.Unmarshal([]byte("{"+fields[o.Seq]+"}"), &sent))
			for name, value := range sent {
				if string(got[name]) != string(value) || o.Thing != thing || o.ID != first.Results[o.Seq].ID {
					t.Errorf("%s shows %s for %s", network, text, rows[o.Seq])
				}
			}
			count++
			return nil
		}, client.About(thing)))
		if count != want {
			t.Errorf("%s holds %d observations, want %d", network, count, want)
		}
	}
}

func (s site) clocks(t *testing.T) {
	ctx, source := t.Context(), s.operator.As(s.source(t, "clocks"))
	foreign, err := s.Operator("tessaly").Time(ctx)
	before, err2 := source.Time(ctx)
	must(t, err, err2)
	for i, token := range []string{before.Token, foreign.Token, "garbage", ""} {
		for _, at := range []time.Time{time.Unix(0, 0), time.Now().AddDate(900, 0, 0)} {
			receipt, err := source.Report(ctx, &client.Batch{
				Header:       client.Header{Boot: "b", Steady: true, TimeToken: token, TimeTokenAt: time.Now(), SentAt: time.Now()},
				Observations: []client.Observation{{Seq: uint64(i), Thing: "clock", Attribute: "a", ObservedAt: at}},
			})
			if must(t, err); !receipt.Results[0].Saved() {
				t.Errorf("token %q at %v: %s", token, at, receipt.Results[0].Error)
			}
		}
	}
	after, err := source.Time(ctx)
	must(t, err, s.operator.Observations(ctx, func(o *client.Saved) error {
		// A report that says it is older than its token is not bounded by it.
		bounded := o.Seq == 0 && o.ObservedAt.After(before.Latest)
		if (o.Earliest != nil) != bounded || o.Earliest != nil && o.Earliest.After(after.Latest) || o.Latest.Before(before.Earliest) {
			t.Errorf("report %d, made between %v and %v, is stamped %v to %v", o.Seq, before.Earliest, after.Latest, o.Earliest, o.Latest)
		}
		if o.Era == "" || o.Era != before.Era {
			t.Errorf("report %d is of era %q, and the time before it of %q", o.Seq, o.Era, before.Era)
		}
		return nil
	}, client.About("clock")))
	labtest.Await(t, "an import point of the partner's era", func() bool {
		status, err := s.operator.Status(ctx)
		return err == nil && status.Imports["tessaly"].Era == foreign.Era && foreign.Era != before.Era
	})
}

// winners runs attempts at once, and counts those that succeed. The rest must be told of a conflict.
func winners(t *testing.T, attempt func(i int) error) (won int) {
	errs := make([]error, 6)
	var all sync.WaitGroup
	for i := range errs {
		all.Go(func() { errs[i] = attempt(i) })
	}
	all.Wait()
	for _, err := range errs {
		if e, ok := errors.AsType[*client.Error](err); err == nil {
			won++
		} else if !ok || e.Status != http.StatusConflict {
			t.Error(err)
		}
	}
	return won
}

func (s site) enrolment(t *testing.T) {
	var many []client.Enrolment
	for i := range client.MaxEnrolments + 50 {
		many = append(many, s.enrolmentOf(fmt.Sprintf("sensor/%05d", i)))
	}
	before := s.Settle()
	tokens, err := s.operator.EnrolAll(t.Context(), many)
	must(t, err)
	me, err := s.operator.As(tokens[7]).Me(t.Context())
	listed, err2 := s.operator.Sources(t.Context())
	must(t, err, err2)
	listed = slices.DeleteFunc(listed, func(s client.Source) bool { return !strings.HasPrefix(s.Name, "sensor/") })
	if len(listed) != len(many) || listed[7] != me.Source || me.Name != many[7].Name {
		t.Errorf("%d of %d are listed; the token of %s is for %+v", len(listed), len(many), many[7].Name, me)
	}
	_, err = s.operator.Enrol(t.Context(), s.enrolmentOf("sensor/late"))
	listed, err2 = s.operator.Sources(t.Context())
	if must(t, err, err2); !slices.ContainsFunc(listed, func(s client.Source) bool { return s.Name == "sensor/late" }) {
		t.Error("a list lacks an enrolment that was made since the last")
	}
	if after := s.Settle(); after.HoldingsDigest != before.HoldingsDigest || after.Facts != before.Facts {
		t.Errorf("enrolments changed the status from %+v to %+v", before, after)
	}
	rival := client.Enrolment{Name: many[1].Name, Role: "reader"}
	results, err := s.operator.EnrolEach(t.Context(), []client.Enrolment{{}, rival, many[1]})
	if must(t, err); results[0].Error == "" || results[1].Error == "" || results[2].Token == "" {
		t.Errorf("an empty, a rival and a repeated enrolment gave %+v", results)
	}
	for round := range 10 {
		if won := winners(t, func(i int) error {
			_, err := s.operator.As(s.token).Enrol(t.Context(), client.Enrolment{Name: fmt.Sprint("race ", round), Authority: fmt.Sprint(i), Level: s.topLevel})
			return err
		}); won > 1 {
			t.Errorf("one name was given %d standings", won)
		}
	}
}

func (s site) revocation(t *testing.T) {
	token := s.source(t, "stolen")
	s.call(t, "POST /v1/observations", token, `{"boot":"b","observations":[{"seq":1,"thing":"road/9","attribute":"status","value":"open"}]}`)
	conn := s.dial(t)
	fmt.Fprintf(conn, "GET /v1/time HTTP/1.1\r\nHost: s\r\nAuthorization: Bearer %s\r\n\r\n", token)
	answers := bufio.NewReader(conn)
	_, err := answers.ReadString('\n')
	must(t, err, s.operator.Revoke(t.Context(), "stolen"))
	if _, err := io.ReadAll(answers); err != nil {
		t.Errorf("the source's connection stayed open: %v", err)
	}
	s.Settle()
	fact, err := s.Operator("tessaly").Fact(t.Context(), "road/9", "status")
	if must(t, err); fact.Inputs[0].Weight != 0 {
		t.Errorf("the partner still weighs %+v", fact.Inputs[0])
	}
	_, again := s.operator.Enrol(t.Context(), s.enrolmentOf("stolen"))
	if _, err := s.operator.As(token).Time(t.Context()); !client.Refused(err) || !client.Refused(again) {
		t.Errorf("its token gives %v, and enrolling it again %v", err, again)
	}
}

func (s site) codes(t *testing.T) {
	s.Do("cut")
	defer s.Do("heal")
	codes, err := s.operator.Codes(t.Context(), []client.Enrolment{s.enrolmentOf("tablet 1"), {}, s.enrolmentOf("tablet 2")})
	must(t, err)
	redeem := func(code string, device int) error {
		enrolled, err := s.operator.As("").Redeem(t.Context(), client.Redemption{Code: code, Secret: fmt.Sprintf("%020d", device)})
		if err == nil {
			_, err = s.operator.As(enrolled.Token).Time(t.Context())
		}
		return err
	}
	must(t, redeem(strings.ToLower(codes[0].Code), 1))
	if second, unknown := redeem(codes[0].Code, 2), redeem("AAAA-AAAA-AAAA-AAAA", 1); !client.Refused(second) || !client.NotFound(unknown) || codes[1].Error == "" {
		t.Errorf("a used code gives %v, an unknown one %v, and an empty enrolment %+v", second, unknown, codes[1])
	}
	must(t, redeem(codes[0].Code, 1))
	if won := winners(t, func(i int) error { return redeem(codes[2].Code, i) }); won > 1 {
		t.Errorf("one code enrolled %d devices", won)
	}

	// Callers that loop on a wrong code, from the same address, keep no good one out.
	try := func(code string) int {
		status, _ := s.call(t, "POST /v1/codes/redeem", "", fmt.Sprintf(`{"code":%q,"secret":"%020d"}`, code, 1))
		return status
	}
	var loops sync.WaitGroup
	for range 8 {
		loops.Go(func() {
			for range 150 {
				try("AAAA-AAAA-AAAA-AAAA")
			}
		})
	}
	for range 100 {
		if status := try(codes[0].Code); status != http.StatusOK {
			t.Errorf("beside wrong codes, a good one got %d", status)
		}
	}
	loops.Wait()
}

func (s site) failover(t *testing.T) {
	token, seq := s.source(t, "failover"), uint64(0)
	for _, fault := range [][2]string{{"pause", "resume"}, {"kill", "start"}} {
		s.Do(fault[0], "norvale-store-1")
		var slowest time.Duration
		for range 20 {
			// A new client knows nothing of the fault, and one in three meets it first.
			reader := s.Operator("norvale")
			seq++
			start, value := time.Now(), client.Number(int64(seq), 0)
			_, err := reader.As(token).Report(t.Context(), &client.Batch{
				Header: client.Header{Boot: "b"}, Observations: []client.Observation{{Seq: seq, Thing: "gauge/1", Attribute: "depth", Value: value}},
			})
			fact, err2 := reader.Fact(t.Context(), "gauge/1", "depth")
			if must(t, err, err2); fact.Value != value {
				t.Errorf("wrote %v and read %v", value, fact.Value)
			}
			slowest = max(slowest, time.Since(start))
		}
		t.Logf("%s: the slowest write and read took %v", fault[0], slowest)
		s.Do(fault[1], "norvale-store-1")
		s.Settle()
	}
	s.Do("kill", "norvale-store-2")
	s.Do("kill", "norvale-store-3")
	const read = "GET /v1/fact?thing=gauge/1&attribute=depth"
	strict, _ := s.call(t, read, s.token, "")
	write, _ := s.call(t, "POST /v1/observations", token, `{"boot":"b","observations":[{"seq":99,"thing":"t","attribute":"a","value":1}]}`)
	if _, stale := s.call(t, read+"&stale=true", s.token, ""); strict != 503 || write != 503 || !strings.Contains(stale, `"stale":true`) {
		t.Errorf("with no majority a read gives %d, a write %d, and a stale read %s", strict, write, stale)
	}
}
