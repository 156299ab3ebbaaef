package doubts_test

import (
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/testkit/lab/labtest"
)

// twoIDs are agreed to be one thing. Its kind needs both networks to rule.
var twoIDs = [2]string{"shelter/n-1", "shelter/t-9"}

func TestEitherIDGivesTheSameAnswerOnEveryRoute(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	s.checkThatNoRouteIsLeftOut()
	s.Reporter("norvale", "crew", "Roads").Say(placed(twoIDs[0], "open"))
	s.Reporter("tessaly", "patrol", "Grid").Say(client.Observation{Thing: twoIDs[1], Value: client.Text("closed")})
	norvale, tessaly := s.officer("norvale"), s.officer("tessaly")
	for _, officer := range []*client.Client{norvale, tessaly} {
		_, err := officer.Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{twoIDs[:]}})
		s.must(err)
	}
	s.Settle()
	s.checkPreview()
	fact, err := tessaly.Fact(t.Context(), twoIDs[1], "status")
	s.must(err)
	_, err = tessaly.Rule(t.Context(), client.Decision{Thing: twoIDs[1], Attribute: "status", Value: new(client.Text("open")), Reason: "inspected", Seen: fact.InputsDigest})
	s.must(err)
	s.Settle()
	s.checkQueue(norvale)

	knownAt := ""
	labtest.Await(t, "a checkpoint with the ruling", func() bool {
		links, err := norvale.Links(t.Context())
		s.must(err)
		knownAt = "&known_at=" + links.Now.UTC().Format(time.RFC3339Nano)
		then, err := norvale.Fact(t.Context(), twoIDs[0], "status", client.KnownAt(*links.Now))
		return err == nil && then.InputCount == 3
	})
	for _, w := range ways {
		s.checkBothIDs(w, "")
		if slices.Contains([]string{"/v1/fact", "/v1/thing", "/v1/export", "/v1/evidence", "/v1/prov"}, w.route) {
			s.checkBothIDs(w, knownAt)
		}
	}
}

func (s site) checkBothIDs(w way, more string) {
	lists := w.route == "/v1/history" || w.route == "/v1/observations"
	if w.route == webhook || w.route == "/v1/tile" {
		if r := s.read(w, "", more); r.verdict(twoIDs[0]) == nil || r.verdict(twoIDs[1]) != nil {
			s.t.Errorf("%v does not show the thing once: %s", w, r.text)
		}
		return
	} else if w.shows == labels && !lists {
		return
	}
	var said [2][]object
	for i, id := range twoIDs {
		if w.shows == queue {
			more = "&thing=" + id
		}
		r := s.read(w, id, more)
		if said[i] = []object{r.verdict(id)}; lists {
			said[i] = slices.DeleteFunc(r.objects, func(o object) bool { return o["attribute"] != "status" })
		} else {
			maps.DeleteFunc(said[i][0], func(name string, _ any) bool {
				return slices.Contains([]string{"thing", "same_as", "case", "id", "@id", "fid", "links", "imports", "known", "row_check", "time_token"}, name) || strings.Contains(name, "/")
			})
		}
		if r.status != http.StatusOK || lists && len(said[i]) != 3 || !strings.Contains(fmt.Sprint(said[i]), "closed") {
			s.t.Errorf("%v%s lacks the other id's reports under %s: %s", w, more, id, r.text)
		}
	}
	if !reflect.DeepEqual(said[0], said[1]) {
		s.t.Errorf("%v%s gives\n%v\nand\n%v", w, more, said[0], said[1])
	}
}

// checkPreview has a draft take the closure for no hazard.
func (s site) checkPreview() {
	objects := s.read(way{route: "/v1/vocabulary"}, "", "").objects
	text := fmt.Sprint(objects[len(objects)-1]["treaty"]) // the outermost
	preview, err := s.Operator("norvale").Preview(s.t.Context(), []byte(strings.ReplaceAll(text, `"closed"`, `"barred"`)))
	s.must(err)
	if f := preview.Facts; len(f) != 2 || f[0].Now != f[1].Now || f[0].Draft != f[1].Draft || !f[0].Now.Hazard || f[0].Draft.Hazard {
		s.t.Errorf("the preview is %+v", f)
	}
}

func (s site) checkQueue(officer *client.Client) {
	take := func(by *client.Client, id string) string {
		assigned, err := by.Assign(s.t.Context(), client.Assign{Action: "take", Entries: []client.AssignEntry{{Thing: id, Attribute: "status"}}})
		s.must(err)
		return assigned.TakenBy[0]
	}
	if first, second := take(officer, twoIDs[1]), take(s.Operator("norvale"), twoIDs[0]); first != "" || second != "registrar" {
		s.t.Errorf("two who take one entry under its two ids are told %q and %q", first, second)
	}
	for _, id := range twoIDs {
		q, err := officer.Queue(s.t.Context(), client.Param("thing", id))
		if s.must(err); len(q.Facts) != 1 || q.Facts[0].Taken == nil || q.Facts[0].Pending == nil || !slices.Equal(q.Facts[0].Pending.Awaits, []string{"norvale"}) {
			s.t.Errorf("under %s the queue has %+v", id, q.Facts)
		}
	}
}

func TestAnIDThatNoListHasGetsAWarning(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 3, 1, "norvale", "tessaly"), t}
	seq := uint64(0)
	warned := func(by *labtest.Reporter, boot, thing string) bool {
		seq++
		o := client.Observation{Thing: thing, Attribute: "status", Value: client.Text("open"), Seq: seq, HomeOnly: record.KindOf(thing) == "shelter"}
		receipt, err := by.Report(t.Context(), &client.Batch{Header: client.Header{Boot: boot}, Observations: []client.Observation{o}})
		if s.must(err); receipt.Results[0].Error != "" {
			t.Fatal(receipt.Results[0].Error)
		}
		return strings.Contains(fmt.Sprint(receipt.Results[0].Warnings), "no loaded list")
	}
	const list = record.ListBoot + "register"
	crew, loader := s.Reporter("norvale", "crew", "Roads"), s.Reporter("tessaly", "loader", "Grid")
	if warned(crew, "b1", "bridge/7") || warned(crew, list, "shelter/secret") || warned(loader, list, "bridge/tg-1") {
		t.Error("there is a warning before any list")
	}
	labtest.Await(t, "a warning", func() bool { return warned(crew, "b1", "bridge/7") })
	_, err := s.officer("norvale").Same(t.Context(), client.Statement{Say: "same", Pairs: [][]string{{"bridge/7", "bridge/tg-1"}}})
	s.must(err)
	s.Settle()
	for _, thing := range []string{"bridge/tg-1", "bridge/7", "road/1", "shelter/1"} {
		if warned(crew, "b1", thing) {
			t.Errorf("%s gets a warning", thing)
		}
	}
	if warned(crew, list, "bridge/8") {
		t.Error("a list's own row gets a warning")
	}
}
