package httpapi_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A tale makes reports, and knows by itself which are secret: marked home-only, or made from one that is secret.
type tale struct {
	*fleet
	told   []toldReport
	silent map[[2]string]bool   // the sources that have withdrawn on a thing, and say no more of it
	clear  map[[2]string]uint64 // the seq of each one's last word that a partner gets, if that is "open"
	ended  map[string]bool      // the things on which a closure that a store kept at home has followed one of those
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

// closure returns a source's secret closure of a thing that it has called open, or else its next report.
func (w *tale) closure(source string) toldReport {
	open := slices.IndexFunc(w.told, func(r toldReport) bool { key := [2]string{source, r.Thing}; return w.clear[key] > 0 && !w.silent[key] })
	if open < 0 {
		return w.next(source)
	}
	r := toldReport{source: source, secret: true}
	r.Observation = client.Observation{Seq: uint64(len(w.told) + 1), Thing: w.told[open].Thing, Attribute: "status", Value: client.Text("closed")}
	if r.HomeOnly = w.IntN(2) == 0; !r.HomeOnly {
		r.Note = "see " + w.told[0].id.String()
	}
	w.told, w.silent[[2]string{source, r.Thing}] = append(w.told, r), true
	return r
}

// crossing returns what a partner gets of a report.
func (w *tale) crossing(r toldReport) []client.Observation {
	key, firstHand := [2]string{r.source, r.Thing}, r.Bulletin == "" && r.Repeats == nil
	switch {
	case !r.secret:
		if firstHand && r.Value == client.Text("open") {
			w.clear[key] = r.Seq
		} else if firstHand {
			w.clear[key] = 0
		}
		return []client.Observation{r.Observation}
	case firstHand && !r.HomeOnly && r.Value == client.Text("closed") && w.clear[key] > 0:
		w.clear[key], w.silent[key] = 0, true
		w.ended[r.Thing] = true
	}
	return nil
}

// The partner holds and shows, and each role at home that may not see them is told, what it would in a world that never had the secrets.
// The one exception is the notice on an all-clear whose source has sent, unmarked, a closure that a store kept.
func TestAPartnerCannotTellThatThereAreHomeOnlyReports(t *testing.T) {
	t.Parallel()
	world := func() *fleet { return newFleet(t, labtest.Start(t, 3, 1, "norvale", "tessaly"), 2, "warden", "desk") }
	w, innocent := &tale{fleet: world(), silent: map[[2]string]bool{}, clear: map[[2]string]uint64{}, ended: map[string]bool{}}, world()
	for _, next := range append(slices.Repeat([]func(string) toldReport{w.next}, 80), w.closure, w.closure, w.closure, w.closure) {
		source, from := anyOf(w.fleet, w.sources...), len(w.told)
		whole, open := client.Batch{Header: client.Header{Boot: "b"}}, client.Batch{Header: client.Header{Boot: "b"}}
		for range 1 + w.IntN(8) {
			r := next(source)
			whole.Observations, open.Observations = append(whole.Observations, r.Observation), append(open.Observations, w.crossing(r)...)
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
	things := map[string]bool{}
	for _, r := range w.told {
		things[r.Thing] = true
	}
	want, _ := innocent.abroad(w.ended)
	if len(want) < 100 || len(w.told)-len(want) < 50 || len(w.ended) == 0 {
		t.Errorf("of %d reports, %d are not secret, and %d end an all-clear", len(w.told), len(want), len(w.ended))
	}
	got, noticed := w.abroad(w.ended)
	if alike(t, "the partner", got, want); !maps.Equal(noticed, w.ended) {
		t.Errorf("there are notices on %v, and should be on %v", noticed, w.ended)
	}
	alike(t, "a reader who asks for what may be handed on", w.toHandOn(things, w.told), innocent.toHandOn(things, w.told))
	alike(t, "a source", w.toldToASource(things), innocent.toldToASource(things))
}

// answers are what someone is told, by question.
type answers map[string]string

func alike(t *testing.T, who string, got, want answers) {
	t.Helper()
	either := maps.Clone(got)
	maps.Copy(either, want)
	for question := range either {
		if got[question] != want[question] {
			t.Errorf("of %s, %s is told %q, and would be told %q", question, who, got[question], want[question])
		}
	}
}

// abroad returns what the partner is told, and the things that have a sound notice. Of those that are to have one, it leaves out only the notice and that it queues them.
func (f *fleet) abroad(ended map[string]bool) (_ answers, noticed map[string]bool) {
	f.Settle()
	told, partner := answers{}, f.Operator("tessaly")
	status, err := partner.Status(f.t.Context())
	must(f.t, err)
	noticed, queued := map[string]bool{}, map[string]bool{}
	must(f.t, partner.Observations(f.t.Context(), func(o *client.Saved) error {
		fact, err := partner.Fact(f.t.Context(), o.Thing, o.Attribute)
		if err != nil {
			return err
		}
		var inputs []string
		notices := 0
		for _, in := range fact.Inputs {
			if in.Source != record.NoticeSource {
				inputs = append(inputs, fmt.Sprint(in.ID, in.Flags)) // which telling stands for a bulletin depends on its stamp
				continue
			}
			notices++
			noticed[o.Thing] = notices == 1 && !fact.Clear && slices.Contains(fact.Reasons, "unheard") &&
				in.Value == nil && in.Cites == nil && in.Repeats == nil && in.Bulletin == "" && in.ObservedAt == nil && in.Until == nil && in.Boot == "1"
		}
		if ended[o.Thing] {
			if fact.Rank > 0 {
				queued[o.Thing] = true
			}
			fact.Status, fact.Clear, fact.Rank = "", false, 0
			fact.Reasons = slices.DeleteFunc(fact.Reasons, func(reason string) bool { return reason == "unheard" || reason == "contested" })
		}
		slices.Sort(inputs)
		told[fmt.Sprint(o.Source, " ", o.Seq, " ", o.ID)] = fmt.Sprint(fact.Status, fact.Value, fact.HomeOnly, fact.Clear, fact.Rank, fact.Reasons, fact.Support, fact.Opposition, inputs)
		return nil
	}))
	told["the counts"] = fmt.Sprint(status.Observations, status.Facts, int(status.Contested)-len(queued))
	return told, noticed
}

// enrolled returns the client of a new member.
func (f *fleet) enrolled(e client.Enrolment) *client.Client {
	token, err := f.Operator("norvale").Enrol(f.t.Context(), e)
	must(f.t, err)
	c := f.Operator("norvale").As(token)
	f.t.Cleanup(c.Close)
	return c
}

// toHandOn is what a reader gets by the routes whose answers may leave the network.
func (f *fleet) toHandOn(things map[string]bool, reports []toldReport) answers {
	ctx, told, reader := f.t.Context(), answers{}, f.enrolled(client.Enrolment{Name: "clerk", Role: "reader"})
	roles := map[string]*client.Client{"reader": reader, "operator": f.Operator("norvale")}
	for _, role := range []string{"officer", "relay"} {
		roles[role] = f.enrolled(client.Enrolment{Name: role, Role: role, Authority: "Care", Level: f.Networks["norvale"].Levels[0]})
	}
	for role, c := range roles {
		must(f.t, c.Observations(ctx, func(o *client.Saved) error {
			told[fmt.Sprint(o.ID, " as ", role)] = fmt.Sprint(o.Thing, o.Value, o.Note, o.HomeOnly)
			return nil
		}, client.Param("shareable", "true")))
	}
	for thing := range things {
		var lineage strings.Builder
		if err := reader.Prov(ctx, &lineage, thing); !client.NotFound(err) {
			must(f.t, err)
		}
		for _, r := range reports {
			if strings.Contains(lineage.String(), r.id.String()) {
				told[fmt.Sprint(r.id, " in the lineage of ", thing)] = "it is there"
			}
		}
	}
	return told
}

// toldToASource is all that a source of the lowest level learns by trying each of its routes on each thing.
func (f *fleet) toldToASource(things map[string]bool) answers {
	ctx, told := f.t.Context(), answers{}
	source := f.enrolled(client.Enrolment{Name: "passer-by", Authority: "Public", Level: f.Networks["norvale"].Levels[0]})
	f.stores["passer-by"] = []*client.Client{source}
	for i, thing := range slices.Sorted(maps.Keys(things)) {
		_, err := source.Fact(ctx, thing, "status")
		told["reading "+thing] = fmt.Sprint(err)
		ruled, err := source.Rule(ctx, client.Decision{Thing: thing, Attribute: "status", Value: new(client.Text("open")), Reason: "a guess"})
		told["ruling on "+thing] = fmt.Sprint(ruled, err)
		guess := client.Observation{Seq: uint64(i + 1), Thing: thing, Attribute: "status", Value: client.Text("open")}
		saved := f.save("passer-by", client.Batch{Header: client.Header{Boot: "b"}, Observations: []client.Observation{guess}})[0]
		told["reporting on "+thing] = fmt.Sprint(saved.ID, saved.Warnings)
		said, err := source.Said(ctx, thing, "status", "")
		must(f.t, err)
		told["its words on "+thing] = fmt.Sprint(len(said))
	}
	return told
}
