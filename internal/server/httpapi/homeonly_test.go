package httpapi_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/testkit/lab/labtest"
)

// With five stores, most of these writes reach one that holds nothing of their thing.
func TestWhatSpeaksOfAHomeOnlyReportStaysHome(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 5, 1, "norvale", "tessaly")
	home := l.Networks["norvale"]
	tokens, seq, shared := map[string]string{}, uint64(0), map[client.ID]bool{}
	for _, name := range []string{"warden", "desk", "relay"} {
		var err error
		e := client.Enrolment{Name: name, Authority: "Care", Level: home.Levels[len(home.Levels)-1]}
		if name == "relay" {
			e.Role = name
		}
		tokens[name], err = l.Operator("norvale").Enrol(t.Context(), e)
		must(t, err)
	}
	// send saves a batch twice, each time through another store, and checks which of it a store kept home.
	send := func(source string, kept []bool, observations ...client.Observation) (ids []client.ID) {
		t.Helper()
		for i := range observations {
			seq++
			observations[i].Seq, observations[i].Attribute = seq, "status"
		}
		for try := range 2 {
			config := home.Access()
			config.URLs, config.Token = []string{home.URLs[(int(seq)+try)%len(home.URLs)]}, tokens[source]
			c, err := client.New(config)
			must(t, err)
			receipt, err := c.Report(t.Context(), &client.Batch{Header: client.Header{Boot: "b"}, Observations: observations})
			c.Close()
			must(t, err)
			for i, result := range receipt.Results {
				if try == 0 {
					ids = append(ids, result.ID)
				}
				if !result.Saved() || result.ID != ids[i] || slices.Contains(result.Warnings, intake.KeptHome) != kept[i] {
					t.Errorf("%+v gave %+v; want it kept home: %t", observations[i], result, kept[i])
				}
				if !kept[i] && !observations[i].HomeOnly {
					shared[result.ID] = true
				}
			}
		}
		return ids
	}
	yes, no := []bool{true}, []bool{false}
	open, closed := client.Text("open"), client.Text("closed")
	wardens := func(seq uint64) *client.Reference {
		return &client.Reference{Network: "norvale", Source: "warden", Boot: "b", Seq: seq}
	}

	secret := send("warden", no, client.Observation{Thing: "refuge/1", Value: open, HomeOnly: true})[0]
	first := seq
	send("warden", no, client.Observation{Thing: "refuge/1", Value: closed, HomeOnly: true})
	send("desk", yes, client.Observation{Thing: "refuge/1", Value: open, Repeats: wardens(first)})
	send("desk", yes, client.Observation{Thing: "refuge/1", Value: open, Repeats: wardens(9999)})
	send("desk", yes, client.Observation{Thing: "refuge/1", Value: open, Cites: fmt.Appendf(nil, `["radio", %q]`, secret)})
	send("desk", yes, client.Observation{Thing: "refuge/1", Value: closed, Ruling: &client.Ruling{Weighed: []client.ID{secret}}})
	send("desk", yes, client.Observation{Thing: "refuge/1", Value: closed, Ruling: &client.Ruling{Weighed: []client.ID{{1}}}})
	send("relay", yes, client.Observation{Thing: "refuge/1", Value: closed})
	send("warden", yes, client.Observation{Thing: "refuge/1", Withdrawn: true})

	send("warden", []bool{false, true, true}, client.Observation{Thing: "refuge/2", Value: open, HomeOnly: true},
		client.Observation{Thing: "refuge/2", Value: open, Repeats: wardens(seq + 1)}, client.Observation{Thing: "refuge/2", Withdrawn: true})

	public := send("warden", no, client.Observation{Thing: "bridge/3", Value: open})[0]
	first = seq
	send("warden", no, client.Observation{Thing: "bridge/3", Value: closed, HomeOnly: true})
	send("desk", no, client.Observation{Thing: "bridge/3", Value: open, Repeats: wardens(first), Cites: fmt.Appendf(nil, "%q", public)})
	send("desk", no, client.Observation{Thing: "bridge/3", Value: open, Ruling: &client.Ruling{Weighed: []client.ID{public}}})
	send("desk", yes, client.Observation{Thing: "bridge/3", Value: closed, Ruling: &client.Ruling{Weighed: []client.ID{public}}})
	send("relay", []bool{true, false}, client.Observation{Thing: "bridge/3", Value: closed}, client.Observation{Thing: "bridge/3", Value: open})
	// The partner must hear that the report it holds is taken back.
	send("warden", no, client.Observation{Thing: "bridge/3", Withdrawn: true})

	// A repeat may name another thing. One that was radioed in crosses, though its original never arrives.
	send("desk", yes, client.Observation{Thing: "refuge/five", Value: open, Repeats: wardens(1)})
	send("desk", no, client.Observation{Thing: "bridge/4", Value: open})
	send("desk", yes, client.Observation{Thing: "bridge/4", Value: closed, Repeats: wardens(1), Shareable: true})
	send("desk", no, client.Observation{Thing: "bridge/4", Value: closed, Repeats: wardens(9999)})
	send("desk", no, client.Observation{Thing: "bridge/5", Value: closed, Repeats: &client.Reference{Network: "norvale", Source: "crew", Boot: "b", Seq: 1}})
	send("desk", no, client.Observation{Thing: "refuge/1", Value: closed, Repeats: wardens(9998), Shareable: true})
	send("desk", yes, client.Observation{Thing: "refuge/1", Value: open, Repeats: wardens(1), Shareable: true})

	send("warden", no, client.Observation{Thing: "refuge/6", Value: open, Bulletin: "police:6", HomeOnly: true})
	send("desk", yes, client.Observation{Thing: "refuge/6", Value: open, Bulletin: "police:6"})
	send("desk", no, client.Observation{Thing: "refuge/6", Value: open, Bulletin: "police:7"})
	// A row vouches only for itself.
	send("desk", []bool{true, false}, client.Observation{Thing: "refuge/6", Value: open, Bulletin: "police:6"},
		client.Observation{Thing: "bridge/6", Value: open, Bulletin: "police:6", Shareable: true})
	send("desk", no, client.Observation{Thing: "refuge/6", Value: open, Bulletin: "police:6", Shareable: true})
	send("desk", []bool{false, true}, client.Observation{Thing: "refuge/7", Value: open, Bulletin: "police:7", HomeOnly: true},
		client.Observation{Thing: "refuge/7", Value: open, Bulletin: "police:7"})

	// Each of these is kept for the one before, by turns on another thing and on its own.
	desks := func(n uint64) *client.Reference {
		return &client.Reference{Network: "norvale", Source: "desk", Boot: "b", Seq: seq + n}
	}
	var chain []client.Observation
	for n := range uint64(6) {
		thing := fmt.Sprint("lane/", n)
		chain = append(chain, client.Observation{Thing: thing, Value: closed, Repeats: desks(2 * n)}, client.Observation{Thing: thing, Withdrawn: true})
	}
	send("desk", slices.Repeat(yes, len(chain)), chain...)

	mention := fmt.Sprintf("as in report #%s.", strings.ToUpper(secret.String()))
	send("desk", []bool{true, true, true, true, true, false}, client.Observation{Thing: "road/1", Value: closed, Note: mention},
		client.Observation{Thing: "refuge/1", Value: closed, Note: mention},
		client.Observation{Thing: "road/2", Value: client.Text(mention)}, client.Observation{Thing: "road/3", Value: closed, Cites: fmt.Appendf(nil, "%q", mention)},
		client.Observation{Thing: "road/4", Value: closed, Ruling: &client.Ruling{Weighed: []client.ID{secret}}},
		client.Observation{Thing: "road/5", Value: closed, Note: "as in report " + public.String()})
	send("desk", yes, client.Observation{Thing: "road/6", Value: closed, Note: "id" + secret.String()})
	if _, err := l.Operator("norvale").As(tokens["desk"]).Rule(t.Context(), client.Decision{Thing: "road/5", Attribute: "status", Value: &closed, Reason: mention}); err == nil || !strings.Contains(err.Error(), "reason: has the id") {
		t.Errorf("a ruling whose reason has a home-only id gave %v", err)
	}

	l.Settle()
	must(t, l.Operator("tessaly").Observations(t.Context(), func(o *client.Saved) error {
		if !shared[o.ID] {
			t.Errorf("the partner holds %+v", o)
		}
		delete(shared, o.ID)
		return nil
	}))
	if len(shared) > 0 {
		t.Errorf("%d shareable reports did not cross", len(shared))
	}

	// While some partitions have no majority, what cannot be checked holds up no other report.
	l.Do("kill", "norvale-store-4")
	l.Do("kill", "norvale-store-5")
	batch := &client.Batch{Header: client.Header{Boot: "night"}}
	for i := range uint64(100) {
		thing := fmt.Sprint("road/", i)
		batch.Observations = append(batch.Observations,
			client.Observation{Seq: 2 * i, Thing: thing, Attribute: "status", Value: closed}, client.Observation{Seq: 2*i + 1, Thing: thing, Attribute: "depth", Withdrawn: true})
	}
	// The client would go on trying the rest.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, home.URLs[0]+"/v1/observations", bytes.NewReader(batch.AppendCompact(nil)))
	must(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + tokens["desk"]}, "Content-Type": {intake.CompactType}}
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	body, err := io.ReadAll(response.Body)
	must(t, err, response.Body.Close())
	receipt, err := intake.ReadReceipt(body)
	must(t, err)
	saved := 0
	for i, result := range receipt.Results {
		if result.Saved() {
			saved++
		}
		if result.Retry == result.Saved() || batch.Observations[i].Withdrawn && result.Retry != receipt.Results[i-1].Retry {
			t.Errorf("%+v gave %+v, unlike the other report on its thing", batch.Observations[i], result)
		}
	}
	if saved == 0 || saved == len(receipt.Results) {
		t.Errorf("%d reports were saved", saved)
	}
}

// BenchmarkKeepingHome compares saving plain reports with saving repeats, which are checked first.
func BenchmarkKeepingHome(b *testing.B) {
	l := labtest.Start(b, 3, 1, "norvale")
	desk := l.Reporter("norvale", "desk", "Care")
	for _, size := range []int{1, 1000} {
		for name, repeats := range map[string]*client.Reference{"plain": nil, "repeats": {Network: "norvale", Source: "crew", Boot: "b", Seq: 1}} {
			batch := make([]client.Observation, size)
			for i := range batch {
				batch[i] = client.Observation{Thing: fmt.Sprint("road/", i), Value: client.Text("open"), Repeats: repeats}
			}
			b.Run(fmt.Sprint(size, " ", name), func(b *testing.B) {
				for b.Loop() {
					desk.Say(batch...)
				}
			})
		}
	}
}
