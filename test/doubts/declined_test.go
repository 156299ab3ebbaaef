package doubts_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// makeOptional signs a treaty under which a member may decline a kind.
func (s site) makeOptional(kind string) {
	before := s.Settle().PolicyVersion
	documents, err := s.Amend(func(text []byte) []byte {
		return bytes.Replace(text, []byte("\nurgent = "), []byte("\noptional = [\""+kind+"\"]\nurgent = "), 1)
	})
	s.must(err)
	for network, own := range documents {
		s.must(s.Operator(network).Publish(s.t.Context(), own...))
	}
	labtest.Await(s.t, "the treaty", func() bool { return s.Settle().PolicyVersion != before })
}

// checkpointWhere returns a known_at at which home's answer on a thing passes a test.
func (s site) checkpointWhere(thing string, holds func(*client.Fact) bool) (knownAt string) {
	labtest.Await(s.t, "a checkpoint", func() bool {
		links, err := s.Operator("norvale").Links(s.t.Context())
		s.must(err)
		knownAt = "&known_at=" + links.Now.UTC().Format(time.RFC3339Nano)
		then, err := s.Operator("norvale").Fact(s.t.Context(), thing, "status", client.KnownAt(*links.Now))
		return err == nil && holds(then)
	})
	return knownAt
}

func (s site) checkNotHeld(w way, more string, want bool) {
	s.t.Helper()
	thing := "road/1"
	if w.shows == queue || w.shows == notice {
		thing = "road/disputed"
	}
	r := s.read(w, thing, more)
	if v := r.verdict(thing); w.shows != labels && (v == nil || isSet(v["partial"]) != want || want && isSet(v["clear"])) {
		s.t.Errorf("%v%s shows a road as %v", w, more, v)
	}
	if says := r.says("not_held") || r.says("omits") && strings.Contains(r.text, "has declined"); says != want {
		s.t.Errorf("%v%s says that roads are not held: %t, want %t: %.600q", w, more, says, want, r.text)
	}
}

func TestEveryRouteSaysThatADeclinedKindIsNotHeld(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	s.makeOptional("road")
	s.Reporter("norvale", "crew", "Roads").Say(placed("road/1", "open"))
	s.dispute("norvale")
	s.Settle()
	before := s.checkpointWhere("road/1", func(f *client.Fact) bool { return f.Clear })
	followed, follow := s.follower()
	follow("the all-clear", func() bool { return followed["road/1"].Clear })

	s.share("decline", "norvale", "--kind road", "norvale declines the kind road")
	follow("the mark", func() bool { return followed["road/1"].Partial && !followed["road/1"].Clear })
	s.share("list", "norvale", "", "norvale has declined: road")
	past := slices.DeleteFunc(slices.Clone(ways), func(w way) bool {
		return !slices.Contains([]string{"/v1/fact", "/v1/thing", "/v1/export", "/v1/evidence", "/v1/prov"}, w.route) || w.shows == labels
	})
	for _, w := range ways {
		s.checkNotHeld(w, "", true)
	}
	for _, w := range past {
		s.checkNotHeld(w, before, false)
	}
	during := s.checkpointWhere("road/1", func(f *client.Fact) bool { return f.Partial })

	s.share("accept", "norvale", "--kind road", "norvale accepts the kind road")
	follow("the end of the mark", func() bool { return followed["road/1"].Clear })
	for _, w := range past {
		s.checkNotHeld(w, during, true)
	}
}
