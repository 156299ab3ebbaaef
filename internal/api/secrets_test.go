package api_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"entente/client"
	"entente/internal/lab/labtest"
)

// A tale makes reports, and knows by itself which are secret: marked home-only, or made from one that is secret.
type tale struct {
	*fleet
	told   []toldReport
	silent map[[2]string]bool // the sources that have withdrawn on a thing, and say no more of it
}

type toldReport struct {
	client.Observation
	source string
	id     client.ID // once it is saved
	secret bool
}

func (w *tale) next(source string) toldReport {
	r := toldReport{source: source, Observation: client.Observation{Seq: uint64(len(w.told) + 1), Attribute: "status", Value: client.Text(anyOf(w.fleet, "open", "closed"))}}
	var other toldReport
	if len(w.told) > 0 {
		other = anyOf(w.fleet, w.told[max(0, len(w.told)-anyOf(w.fleet, 2, 100)):]...)
	}
	if r.Thing = other.Thing; r.Thing == "" || w.IntN(2) == 0 || w.silent[[2]string{source, r.Thing}] {
		r.Thing = fmt.Sprint("road/", r.Seq)
	}
	name := client.Reference{Network: "norvale", Source: other.source, Boot: "b", Seq: other.Seq}
	switch kind := w.IntN(8); {
	case kind == 0 || len(w.told) == 0:
		r.HomeOnly, r.secret = true, true
	case kind == 1:
		r.Bulletin, r.HomeOnly = fmt.Sprint("urn:bulletin:police:", r.Seq), w.IntN(2) == 0
		r.secret = r.HomeOnly
	case other.Bulletin != "" && r.Thing == other.Thing:
		r.Bulletin, r.Value, r.secret = other.Bulletin, other.Value, other.secret
	case kind == 2:
		r.Repeats, r.secret = &name, other.secret
	case kind == 3:
		r.Cites, r.secret = fmt.Appendf(nil, `{"network":"norvale","source":%q,"boot":"b","seq":%d}`, name.Source, name.Seq), other.secret
	case kind == 4 && other.id != client.ID{}:
		r.Note, r.secret = "see "+other.id.String(), other.secret
	case kind == 5 && other.source == source && r.Thing == other.Thing && other.Bulletin == "":
		r.Value, r.Withdrawn, w.silent[[2]string{source, r.Thing}] = client.Value{}, true, true
		r.secret = !slices.ContainsFunc(w.told, func(x toldReport) bool {
			return x.source == source && x.Thing == r.Thing && x.Bulletin == "" && !x.secret
		})
	}
	w.told = append(w.told, r)
	return r
}

// The partner holds, and shows, what it would in a world that never had the secrets.
func TestAPartnerCannotTellThatThereAreHomeOnlyReports(t *testing.T) {
	t.Parallel()
	world := func() *fleet { return newFleet(t, labtest.Start(t, 3, 1, "norvale", "tessaly"), 2, "warden", "desk") }
	w, innocent := &tale{fleet: world(), silent: map[[2]string]bool{}}, world()
	for range 80 {
		source, from := anyOf(w.fleet, w.sources...), len(w.told)
		whole, open := client.Batch{Header: client.Header{Boot: "b"}}, client.Batch{Header: client.Header{Boot: "b"}}
		for range 1 + w.IntN(8) {
			r := w.next(source)
			if whole.Observations = append(whole.Observations, r.Observation); !r.secret {
				open.Observations = append(open.Observations, r.Observation)
			}
		}
		for range w.IntN(3) {
			dropped, cancel := context.WithTimeout(t.Context(), time.Duration(w.IntN(4000))*time.Microsecond)
			_, _ = anyOf(w.fleet, w.stores[source]...).Report(dropped, new(whole))
			cancel()
		}
		for i, result := range w.save(source, whole) {
			w.told[from+i].id = result.ID
		}
		if len(open.Observations) > 0 {
			innocent.save(source, open)
		}
	}
	abroad := func(f *fleet) map[string]string {
		f.Settle()
		seen, partner := map[string]string{}, f.Operator("tessaly")
		must(t, partner.Observations(t.Context(), func(o *client.Saved) error {
			fact, err := partner.Fact(t.Context(), o.Thing, o.Attribute)
			if err == nil {
				seen[fmt.Sprint(o.Source, " ", o.Seq, " ", o.ID)] = fmt.Sprint(fact.Status, fact.Value, fact.HomeOnly)
			}
			return err
		}))
		return seen
	}
	got, want := abroad(w.fleet), abroad(innocent)
	if len(want) < 100 || len(w.told)-len(want) < 50 {
		t.Errorf("of %d reports, %d are not secret", len(w.told), len(want))
	}
	either := maps.Clone(got)
	maps.Copy(either, want)
	for report := range either {
		if got[report] != want[report] {
			t.Errorf("with %s the partner shows %q, and would show %q", report, got[report], want[report])
		}
	}
}
