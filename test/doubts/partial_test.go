package doubts_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/testkit/lab/labtest"
)

// share runs the command for a network, and fails unless it says some things.
func (s site) share(verb, network, flags string, says ...string) {
	s.t.Helper()
	args := append([]string{"share", verb, s.Networks[network].Folder}, strings.Fields(flags)...)
	out, _ := exec.CommandContext(s.t.Context(), filepath.Join(labtest.Install(s.t), "entente"), args...).CombinedOutput()
	for _, words := range says {
		if !strings.Contains(strings.Join(strings.Fields(string(out)), " "), words) {
			s.t.Fatalf("%q does not say %q: %s", args, words, out)
		}
	}
}

// follower returns what the change feed has given of each thing, and a way to follow it until that is as wanted.
func (s site) follower() (map[string]answer.Summary, func(what string, done func() bool)) {
	cursor, followed := "", map[string]answer.Summary{}
	return followed, func(what string, done func() bool) {
		s.t.Helper()
		labtest.Await(s.t, what, func() bool {
			changes, err := s.Operator("norvale").Changes(s.t.Context(), client.Cursor(cursor))
			s.must(err)
			for _, f := range changes.Facts {
				followed[f.Thing] = f
			}
			cursor = changes.Cursor
			return done()
		})
	}
}

func TestARuleFailsUntilEveryStoreHasConfirmedIt(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 3, 1, "norvale", "tessaly"), t}
	restrict := func() ([]byte, error) {
		return exec.CommandContext(t.Context(), filepath.Join(labtest.Install(t), "entente"),
			"share", "set", s.Networks["norvale"].Folder, "--kind", "road", "--with", "nobody").CombinedOutput()
	}
	s.Do("kill", "norvale-store-3")
	if out, err := restrict(); err == nil || !strings.Contains(string(out), "not yet in force at norvale-store-3, which") {
		t.Fatalf("with one store down: %v: %s", err, out)
	}
	s.Do("start", "norvale-store-3")
	labtest.Await(t, "every store's confirmation", func() bool {
		_, err := restrict()
		return err == nil
	})
}

func TestEveryRouteMarksAKindThatIsWithheldAndGuardsOneThatIsEntrusted(t *testing.T) {
	t.Parallel()
	s := site{labtest.Start(t, 1, 1, "norvale", "tessaly"), t}
	s.Reporter("norvale", "crew", "Roads").Say(placed("road/1", "open"), placed("bridge/1", "open"))
	s.dispute("tessaly")
	s.Settle()
	followed, follow := s.follower()
	follow("the all-clear", func() bool { return followed["road/1"].Clear })

	s.share("set", "tessaly", "--kind road --with ostia", `no partner "ostia"`)
	s.share("set", "tessaly", "--kind road/1 --with nobody", "before its slash")
	s.share("preview", "tessaly", "--as norvale --kind road --with nobody", "bridge 1 gets them", "road 2 withheld")
	s.share("list", "tessaly", "", "No member has a sharing rule")
	s.share("set", "tessaly", "--kind Road --with norvale", "waits for norvale", "recalls nothing")
	s.Reporter("tessaly", "engineer", "Grid").Say(placed("road/SECRET", "closed"))
	follow("the mark", func() bool { return followed["road/1"].Partial })
	for _, w := range ways {
		thing := "road/1"
		if w.shows == queue || w.shows == notice {
			thing = "road/disputed"
		}
		r := s.read(w, thing, "")
		if v := r.verdict(thing); strings.Contains(r.text, "SECRET") || w.shows != labels && (isSet(v["clear"]) || !isSet(v["partial"])) {
			t.Errorf("%v shows a road as %v", w, v)
		}
		if w.shows == labels && !r.says("partial") {
			t.Errorf("%v does not say which kinds its import point leaves out: %s", w, r.text)
		}
		if w.shows == verdicts || w.shows == shareable {
			if r = s.read(w, "bridge/1", ""); !isSet(r.verdict("bridge/1")["clear"]) {
				t.Errorf("%v shows a bridge as %v", w, r.verdict("bridge/1"))
			}
		}
	}
	if r := s.read(way{route: "/v1/sharing"}, "", ""); !strings.Contains(r.text, `"norvale":"needs-rule"`) {
		t.Error(r.text)
	}

	_, stop := s.listen(false)
	s.share("preview", "norvale", "--as tessaly --kind road --with tessaly", `The webhook "desk-`)
	s.share("set", "norvale", "--kind road --with tessaly", "tessaly gets them", `The webhook "desk-`)
	stop()
	follow("the end of the mark", func() bool { return followed["road/1"].Clear })
	for _, w := range ways {
		if w.shows == labels || w.shows == queue {
			continue
		}
		r := s.read(w, "road/SECRET", "")
		if shown := r.verdict("road/SECRET") != nil || r.verdict("road/disputed") != nil; shown != (w.shows == verdicts) {
			t.Errorf("%v gives %s", w, r.text)
		}
	}
	if r := s.read(way{route: "/v1/observations", query: "shareable=true"}, "", ""); strings.Contains(r.text, "road/") || !strings.Contains(r.text, "bridge/1") {
		t.Error(r.text)
	}
}
