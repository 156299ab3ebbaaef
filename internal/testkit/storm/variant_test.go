package storm

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

var small = Config{Seed: 1, Sources: 400, Things: 2000, Observations: 42_000}

// Every published figure rests on this workload, so it must not drift.
func TestReferenceIsUnchanged(t *testing.T) {
	h := sha256.New()
	for o := range small.With(Reference).Each {
		fmt.Fprintln(h, small.ThingName(o.Thing), small.SourceName(o.Source), o.Seq, o.Attribute, o.Word, o.Confidence, o.Note)
	}
	if got, want := fmt.Sprintf("%x", h.Sum(nil)[:8]), "83b7ec355b565050"; got != want {
		t.Errorf("digest %s, want %s", got, want)
	}
}

func TestAShareIsPartOfTheWhole(t *testing.T) {
	for _, v := range Variants {
		var want, got []Observation
		for o := range small.With(v).Each {
			if o.Source%7 == 3 {
				want = append(want, *o)
			}
		}
		for o := range small.With(v).Share(3, 7) {
			got = append(got, *o)
		}
		if len(want) == 0 || !slices.Equal(got, want) {
			t.Errorf("%s: a share of %d observations differs from its %d in the whole", v, len(got), len(want))
		}
	}
}

func TestVariantsDoWhatTheySay(t *testing.T) {
	uuid := regexp.MustCompile(`^[a-z]+/[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$`)
	for v, want := range map[Variant]struct {
		least, most float64
		of          func(w Workload, o *Observation) bool
	}{
		UUID:   {1, 1, func(w Workload, o *Observation) bool { return uuid.MatchString(w.ThingName(o.Thing)) }},
		Floats: {0.38, 0.42, func(w Workload, o *Observation) bool { return w.Value(o).Mant > 1e13 }},
		Notes:  {0.23, 0.27, func(_ Workload, o *Observation) bool { return len(o.Note) > 100 }},
		Loud:   {0.125, 0.16, func(_ Workload, o *Observation) bool { return o.Source == 0 }},
	} {
		w, hits, seqs := small.With(v), 0.0, make([]uint64, small.Sources)
		for o := range w.Each {
			if seqs[o.Source]++; o.Seq != seqs[o.Source] || o.DeviceMS != w.DeviceClock(o.Source, o.TrueMS) {
				t.Fatalf("%s: %+v is out of step with its source", v, o)
			}
			if want.of(w, o) {
				hits++
			}
		}
		if share := hits / float64(w.Observations); share < want.least || share > want.most {
			t.Errorf("%s: share %.3f, want %.3f to %.3f", v, share, want.least, want.most)
		}
	}
	other := small
	other.Network = 1
	if a, b := small.With(Lopsided).Observations, other.With(Lopsided).Observations; a != 80_000 || b != 4000 {
		t.Errorf("lopsided sides have %d and %d observations", a, b)
	}
}

// The field workload must never become easier.
func TestTheFieldIsUntidy(t *testing.T) {
	w := Config{Seed: 5, Sources: 4000, Things: 100_000, Observations: 200_000}.With(Field)
	hits, names := map[string]float64{}, map[string]bool{}
	count := func(what string, is bool, of int) {
		if is {
			hits[what] += 1 / float64(of)
		}
	}
	for s := range w.Sources {
		count("reboots", w.BootAt(s, 0) != w.BootAt(s, 6*hourMS), w.Sources)
		count("steps", w.ClockStep(s, "b", 1) != w.ClockStep(s, "b", 1<<20), w.Sources)
		count("lacks a token", w.LosesToken(s, 0), w.Sources)
		count("is away", !w.Covered(s, 9*hourMS), w.Sources)
		count("sends again", w.Copies(s, 3) > 0, w.Sources)
		count("is revoked", w.Revoked(s), w.Sources)
	}
	for o := range w.Each {
		u := w.Untidy(o)
		for what, is := range map[string]bool{
			"third attribute": o.Attribute == "access", "float": w.Value(o).Mant > 1e12, "unsure": o.Confidence > 0 && o.Confidence < 50,
			"place": u.Location != "", "bulletin": o.Bulletin != "", "withdrawal": u.Twist == Withdrawal, "repeat": u.Twist == Repeat, "ruling": u.Twist == Ruling,
		} {
			count(what, is, w.Observations)
		}
	}
	for what, want := range map[string]float64{
		"reboots": 0.5, "steps": 0.33, "lacks a token": 0.033, "is away": 0.13, "sends again": 0.2, "is revoked": 0.001,
		"third attribute": 0.2, "float": 0.08, "unsure": 0.067, "place": 0.025, "bulletin": 0.03, "withdrawal": 0.01, "repeat": 0.02, "ruling": 0.001,
	} {
		if got := hits[what]; got < 0.75*want || got > 1.3*want {
			t.Errorf("%s: a share of %.4f, want %.3f", what, got, want)
		}
	}
	for thing := range w.Things {
		names[w.ThingName(thing)] = true
	}
	if len(names) != w.Things {
		t.Errorf("%d things have %d names", w.Things, len(names))
	}
}

func TestStampsHoldTheTrueTime(t *testing.T) {
	for _, every := range []int64{0, 300_000} {
		s := Stamper{Workload: small.With(Reference), UploadEveryMS: every}
		for o := range s.Each {
			stamp, tick := s.stamp(o), record.Tick.Milliseconds()
			if o.TrueMS < int64(stamp.Earliest)*tick || o.TrueMS > int64(stamp.Latest)*tick {
				t.Fatalf("%+v does not hold %d ms", stamp, o.TrueMS)
			}
		}
	}
}
