package httpapi_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A fleet is some sources of Norvale, each of which can reach each store.
type fleet struct {
	labtest.Lab
	*rand.Rand
	t       *testing.T
	sources []string
	stores  map[string][]*client.Client // by source
}

func newFleet(t *testing.T, l labtest.Lab, seed uint64, sources ...string) *fleet {
	f, home := &fleet{l, rand.New(rand.NewPCG(seed, 0)), t, sources, map[string][]*client.Client{}}, l.Networks["norvale"]
	for i, name := range sources {
		token, err := l.Operator("norvale").Enrol(t.Context(), client.Enrolment{Name: name, Authority: "Care", Level: home.Levels[len(home.Levels)-1-i]})
		must(t, err)
		for _, url := range home.URLs {
			config := home.Access()
			config.URLs, config.Token = []string{url}, token
			c, err := client.New(config)
			must(t, err)
			t.Cleanup(c.Close)
			f.stores[name] = append(f.stores[name], c)
		}
	}
	return f
}

func anyOf[T any](f *fleet, all ...T) T { return all[f.IntN(len(all))] }

// save sends a batch to some store until all of it is saved.
func (f *fleet) save(source string, batch client.Batch) (results []client.Result) {
	f.t.Helper()
	store := anyOf(f, f.stores[source]...)
	labtest.Await(f.t, "a batch to be saved", func() bool {
		receipt, err := store.Report(f.t.Context(), &batch)
		if err == nil {
			results = receipt.Results
		}
		return err == nil && !slices.ContainsFunc(results, func(r client.Result) bool { return !r.Saved() })
	})
	return results
}

func TestSendingASavedReportAgainChangesNothing(t *testing.T) {
	t.Parallel()
	f := newFleet(t, labtest.Start(t, 3, 1, "norvale"), 1, "engineer", "crew", "desk")
	operator, things := f.Operator("norvale"), []string{"road/1", "road/2", "bridge/3"}
	type sent struct {
		source string
		batch  client.Batch
		id     client.ID
	}
	var all []sent
	report := func() {
		s, o := sent{source: anyOf(f, f.sources...)}, client.Observation{Seq: uint64(len(all) + 1), Thing: anyOf(f, things...), Attribute: "status"}
		o.Value, o.Confidence, o.HomeOnly = client.Text(anyOf(f, "open", "open", "closed")), anyOf(f, o.Confidence, o.Confidence, 80), f.IntN(8) == 0
		switch f.IntN(8) {
		case 0:
			o.Value, o.Withdrawn = client.Value{}, true
		case 1:
			o.Bulletin = fmt.Sprint("urn:bulletin:met:", f.IntN(2))
		case 2:
			o.Repeats = &client.Reference{Network: "norvale", Source: anyOf(f, f.sources...), Boot: "b", Seq: f.Uint64N(o.Seq + 3)}
		}
		if s.batch = (client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{o}}); f.IntN(3) > 0 {
			labtest.Await(t, "the time", func() bool {
				now, err := operator.Time(t.Context())
				if err == nil {
					s.batch.TimeToken = now.Token
				}
				return err == nil
			})
		}
		s.id = f.save(s.source, s.batch)[0].ID
		all = append(all, s)
	}
	read := func(thing string) (fact *client.Fact) {
		labtest.Await(t, "a read", func() bool {
			var err error
			fact, err = operator.Fact(t.Context(), thing, "status")
			return err == nil
		})
		return fact
	}
	compared := 0
	sendAllAgain := func() {
		for _, i := range f.Perm(len(all)) {
			s := all[i]
			before := read(s.batch.Observations[0].Thing)
			if id := f.save(s.source, s.batch)[0].ID; id != s.id {
				t.Fatalf("%+v was saved as %v, and then as %v", s.batch, s.id, id)
			}
			// A new era's crossing makes a new policy, whenever it is published.
			if after := read(before.Thing); after.PolicyVersion == before.PolicyVersion {
				if compared++; !reflect.DeepEqual(after.Verdict, before.Verdict) {
					t.Fatalf("sending %+v of %s again changed\n%+v to\n%+v", s.batch, s.source, before.Verdict, after.Verdict)
				}
			}
		}
	}
	for era := range 2 {
		for range 4 {
			for range 10 {
				report()
			}
			f.Do("advance", anyOf(f, time.Minute, 20*time.Minute, 12*time.Hour).String())
		}
		if sendAllAgain(); era == 0 {
			for _, verb := range []string{"kill", "start"} {
				for n := range 3 {
					f.Do(verb, fmt.Sprint("norvale-store-", n+1))
				}
			}
			sendAllAgain()
		}
	}
	if compared < len(all) {
		t.Errorf("only %d retries were compared", compared)
	}
}
