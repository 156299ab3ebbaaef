package health

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/cluster/condition"
	"example.org/entente/internal/cluster/replica"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/alarm"
)

// healthy returns the findings of a network in three zones, whose stores are s0, s1 and so on.
func healthy(t testing.TB, stores int) *Findings {
	f := &Findings{Network: "norvale", Store: "s5", Reports: condition.Reports{}, RepairAfter: 15 * time.Minute, Partners: map[string]answer.Partner{"tessaly": {}}}
	want := placement.Map{Copies: 3, Gateways: []placement.Node{{Name: "g"}}}
	for i := range stores {
		want.Stores = append(want.Stores, placement.Node{Name: fmt.Sprint("s", i), Zone: fmt.Sprint("z", i%3)})
	}
	m, err := placement.Plan(nil, want)
	if err != nil {
		t.Fatal(err)
	}
	for _, store := range m.Stores {
		f.Reports[store.Name] = &condition.Report{
			Map: m.ID, Sound: true, Silent: map[string]time.Duration{}, Backlogs: map[string]condition.Backlog{"tessaly": {Linked: true}},
		}
	}
	f.Maps = []*placement.Map{m}
	return f
}

func (f *Findings) kill(stores ...string) {
	for _, store := range stores {
		delete(f.Reports, store)
		for _, r := range f.Reports {
			r.Silent[store] = 5 * time.Minute
		}
	}
}

func (f *Findings) setBacklog(b condition.Backlog) {
	for _, r := range f.Reports {
		r.Backlogs["tessaly"] = b
	}
}

func TestEachTroubleHasItsNextStep(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		harm  func(*Findings)
		steps int
		want  []string
	}{
		"none":          {func(*Findings) {}, 0, []string{"Status:ok", "Whole:256", "WaitsFor:nothing"}},
		"a dead store":  {func(f *Findings) { f.kill("s0") }, 1, []string{"Status:degraded", "AtRisk:128", "Missing:[s0]", "DownSeconds:300", "in about 10 minutes"}},
		"a dead zone":   {func(f *Findings) { f.kill("s0", "s3") }, 1, []string{"Status:degraded", "AtRisk:256", "nowhere to put 256 replicas"}},
		"being cut off": {func(f *Findings) { f.kill("s0", "s1", "s2", "s3", "s4") }, 2, []string{"Status:unavailable", "Unavailable:256", "ask another first", "WaitsFor:majority"}},
		"a slow store":  {func(f *Findings) { delete(f.Reports, "s0") }, 1, []string{"Status:degraded", "State:unreached"}},
		"a full disk":   {func(f *Findings) { f.Reports["s0"].Failing = true }, 1, []string{"Status:degraded", "AtRisk:128", "Free some space"}},
		"a merge":       {func(f *Findings) { f.setBacklog(condition.Backlog{Records: 10, Linked: true}) }, 0, []string{"Status:ok", "Records:60", "WaitsFor:transfer"}},
		"a cut link":    {func(f *Findings) { f.setBacklog(condition.Backlog{}) }, 1, []string{"Status:degraded", "WaitsFor:link", "entente link test"}},
		"a stall":       {func(f *Findings) { f.setBacklog(condition.Backlog{Linked: true, Stall: "stuck"}) }, 1, []string{"Status:degraded", "Detail:stuck."}},
		"an open loss":  {func(f *Findings) { f.Lost = []record.Partition{7} }, 0, []string{"Status:unavailable", "Partitions:[7]"}},
		"two zones that are one": {func(f *Findings) {
			f.inForce().Stores[1].Zone, f.inForce().Stores[4].Zone = "z0", "z0"
		}, 1, []string{"Status:ok", "one zone would stop 256 partitions"}},
		"a dead gateway": {func(f *Findings) {
			f.GatewayAlarms = []alarm.Alarm{{Node: "g", Kind: alarm.NodeSilent.Name}}
		}, 1, []string{"Status:degraded", "Gateways that are down: g."}},
		"a dead store beside an emptied one": {func(f *Findings) {
			replicas := f.inForce().Replicas(7)
			f.kill(replicas[0])
			f.Reports[replicas[1]].Unready = map[record.Partition]replica.State{7: replica.Recovering}
		}, 3, []string{"Status:unavailable", "Groups:[{Unavailable:true Partitions:[7] Copies:1", "Do not replace them"}},
		"one alarm everywhere": {func(f *Findings) {
			for store, r := range f.Reports {
				r.Alarms = []alarm.Alarm{{Node: store, Kind: "rival_roots", Severity: alarm.Ticket, Message: "Ask why."}}
			}
		}, 1, []string{"Status:ok", "s0, s1, s2, s3, s4, s5. Next:Ask why."}},
	} {
		f := healthy(t, 6)
		c.harm(f)
		h := Assess(*f)
		for _, want := range c.want {
			if text := fmt.Sprintf("%+v", h); !strings.Contains(text, want) || len(h.Steps) != c.steps {
				t.Errorf("%s: want %d steps and %q in %s", name, c.steps, want, text)
			}
		}
	}
}

func BenchmarkAssess256StoresWithAZoneDown(b *testing.B) {
	f := healthy(b, 256)
	for i := 0; i < 256; i += 3 {
		f.kill(fmt.Sprint("s", i))
	}
	for b.Loop() {
		Assess(*f)
	}
}
