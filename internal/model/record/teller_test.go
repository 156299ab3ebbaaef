package record

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

func TestTellersShareANumberJustIfTheyShareItsNames(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	name := func(n int) string { return strings.Repeat("x", random.IntN(n)) }
	var all []*Teller
	for range 2000 {
		all = append(all, Intern("numbered"+name(2), name(12), JoinBoot(name(6), name(4)), name(3), name(2)))
	}
	for _, a := range all {
		for _, b := range all {
			source := a.Network == b.Network && a.Source == b.Source
			if source != (a.SourceIndex == b.SourceIndex) || (source && a.WitnessName == b.WitnessName) != (a.Witness == b.Witness) ||
				(source && a.JoinedBoot == b.JoinedBoot) != (a.Session == b.Session) || (a.Authority == b.Authority) != (a.AuthorityIndex == b.AuthorityIndex) {
				t.Fatalf("%+v of %+v, and %+v of %+v", *a, *a.names, *b, *b.names)
			}
		}
		if a.SessionKey>>BootKeyBits != SourceKey(a.Source)>>BootKeyBits {
			t.Fatalf("%+v has another source's key", *a.names)
		}
	}
}

// BenchmarkNewTeller interns sources that have two boots each.
func BenchmarkNewTeller(b *testing.B) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	before, network := heap(), fmt.Sprint("new-", tellers.total)
	for i := 0; b.Loop(); i++ {
		Intern(network, "sensor-"+strconv.Itoa(i/2), strconv.Itoa(1e7+i), "roads", "crew")
	}
	b.ReportMetric((heap()-before)/float64(b.N), "B/teller")
	b.ReportMetric(float64(Footprint(network, ""))/float64(b.N), "charged/teller")
}

// The collector does not look inside tellers, so this fails if their slabs leave anything unheld.
func TestATellerKeepsItsNamesThroughSweeps(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	kept := map[*Teller][4]string{}
	for round := range 6 {
		for i := range 3000 {
			name := func() string { return fmt.Sprint(round, "-", i, strings.Repeat("x", random.IntN(1<<random.IntN(10)))) }
			said := [4]string{fmt.Sprint("kept-", i%3), name(), name(), name()}
			if teller := Intern(said[0], said[1], JoinBoot(said[2], said[3]), "grid", "sensor"); random.IntN(150) == 0 {
				kept[teller] = said
			}
		}
		Sweep()
	}
	for teller, said := range kept {
		if got := [4]string{teller.Network, teller.Source, teller.Boot, teller.WitnessName}; got != said || teller.Level != "sensor" {
			t.Fatalf("%q has become %q", said, got)
		}
		if Intern(said[0], said[1], JoinBoot(said[2], said[3]), "grid", "sensor") != teller {
			t.Fatalf("%q has two tellers", said)
		}
	}
}
