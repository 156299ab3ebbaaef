package picture

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

func policies(t *testing.T) []*verdict.Policy {
	capped := inStep()
	capped.Caps = []timeline.Cap{{Era: eraKey(0, 0), At: 60_000}}
	return []*verdict.Policy{
		verdict.NewPolicy(verdict.Basis{Version: "no treaty"}),
		policyWith(t, "apart", timeline.Evidence{}),
		policyWith(t, "crossed", inStep()),
		policyWith(t, "capped", capped),
		policyWith(t, "revoked", inStep(), verdict.Source{Network: networks[0], Name: "source-0"}),
	}
}

func TestANewPolicyGivesThePictureThatItWouldHaveFromTheStart(t *testing.T) {
	all := policies(t)
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		// A fact within one era, which only a cap can reach.
		records = append(records, report(tellerOf(0, 3, 3), 1, 0, "open"), report(tellerOf(0, 4, 3), 1, 90, "closed"))
		records[len(records)-1].Thing, records[len(records)-2].Thing = "bridge/3", "bridge/3"
		p := filled(pick(rng, all...), records...)
		for range 4 {
			policy := pick(rng, all...)
			p.Settle()
			p.picture.SetPolicy(policy)
			same(t, look(p), look(filled(policy, records...)))
		}
	})
}

func TestACrossingRedoesOnlyFactsThatSpanEras(t *testing.T) {
	alone := report(tellerOf(0, 1, 3), 1, 0, "open")
	alone.Thing = "bridge/2"
	p := filled(policyWith(t, "apart", timeline.Evidence{}), report(tellerOf(0, 1, 3), 1, 0, "open"), report(tellerOf(1, 1, 3), 1, 90, "closed"), alone)
	p.Settle()
	before := p.picture.Work()
	p.picture.SetPolicy(policyWith(t, "crossed", inStep()))
	p.Settle()
	if after := p.picture.Work(); after != before+1 {
		t.Errorf("%d facts were judged again", after-before)
	}
}

func TestAFollowerEndsEqualToAFreshRead(t *testing.T) {
	all := policies(t)
	eachTangle(t, func(t *testing.T, rng *rand.Rand, records []record.Record) {
		for i := range records {
			records[i].Thing += fmt.Sprint(records[i].Seq % 3)
		}
		// Two replicas hear the records in different orders, and the first may restart.
		replicas := []*Partition{filled(all[0]), filled(all[0])}
		waiting := [][][]record.Record{scrambled(rng, records), scrambled(rng, records)}
		held, mark := map[answer.Key]answer.Summary{}, Mark{}
		poll := func(p *Partition) (more bool) {
			p.Read(func(v View) {
				var facts []answer.Summary
				facts, mark, more = v.Changes(mark, 1+rng.IntN(6))
				for _, f := range facts {
					held[f.Key] = f
				}
			})
			return more
		}
		for asked := 0; len(waiting[0])+len(waiting[1]) > 0; {
			switch i := rng.IntN(2); {
			case rng.IntN(10) == 0:
				poll(replicas[asked])
			case rng.IntN(100) == 0:
				asked = i
			case rng.IntN(200) == 0:
				replicas[i].picture.SetPolicy(pick(rng, all...))
			case len(waiting[i]) > 0:
				replicas[i].Apply(waiting[i][0])
				waiting[i] = waiting[i][1:]
			}
		}
		for _, p := range []*Partition{replicas[0], replicas[1], filled(all[2], records...)} {
			for more := true; more; {
				more = poll(p)
			}
			if want := look(p).Stored; !reflect.DeepEqual(held, want) {
				t.Errorf("follower holds %+v\nwant %+v", held, want)
			}
		}
		filled(all[2], canonical(records)...).Read(func(v View) {
			if facts, _, _ := v.Changes(mark, 10); len(facts) > 0 {
				t.Errorf("a restarted store with the same picture sent %d facts again", len(facts))
			}
		})
	})
}

func TestPagesOfInputsMakeUpTheWholeList(t *testing.T) {
	p := filled(policyWith(t, "1", inStep()), tangle(rand.New(rand.NewPCG(2, 2)), 3000, 40)...)
	whole, _ := p.Fact(p.Policy(), bridge, allOf)
	var paged []answer.Input
	for span := (Span{Limit: 37}); ; {
		v, _ := p.Fact(p.Policy(), bridge, span)
		if paged, span.Offset = append(paged, v.Inputs...), v.NextOffset; v.NextOffset == 0 {
			break
		}
	}
	if len(paged) < 100 || len(paged) != whole.InputCount || !reflect.DeepEqual(paged, whole.Inputs) {
		t.Errorf("pages have %d inputs, the whole list %d of %d", len(paged), len(whole.Inputs), whole.InputCount)
	}
	lastCounted := -1
	for i, in := range paged {
		if in.Weight > 0 {
			lastCounted = i
		}
	}
	if slices.ContainsFunc(paged[:lastCounted+1], func(in answer.Input) bool { return in.Role == "replaced" }) {
		t.Error("a replaced input is listed before one that counts")
	}
}

func TestFilters(t *testing.T) {
	var records []record.Record
	add := func(thing, attribute, authority string, value record.Value, location string) {
		r := report(record.Intern(networks[0], authority, "b1", authority, tellerOf(0, 0, 3).Level), uint64(len(records)), 0, "")
		if r.Thing, r.Attribute, r.Value = thing, attribute, value; location != "" {
			r = located(r, `{"type":"Point","coordinates":[`+location+`]}`)
		}
		records = append(records, r)
	}
	add("bridge/Öster", "status", "police", record.TextValue("open"), "179,10")
	add("bridge/Öster", "status", "army", record.TextValue("closed"), "")
	add("bridge/Öster", "load", "army", record.NumberValue(15, -1), "")
	add("road/bridge", "status", "police", record.TextValue("1.5"), "5,10")
	add("road/bridge", "note", "Roads, North", record.TextValue("wet"), "")
	for i := range 130 { // more authorities than there are bits
		add(fmt.Sprint("line/", i), "live", fmt.Sprint("grid-", i), record.BoolValue(i == 7), "")
	}
	p := filled(policyWith(t, "1", inStep()), records...)
	for _, c := range []struct {
		filter Filter
		want   string
	}{
		{Filter{Text: "öST"}, "[bridge/Öster load bridge/Öster status]"},
		{Filter{Kind: "bridge", Attribute: "status"}, "[bridge/Öster status]"},
		{Filter{Attribute: "never reported"}, "[]"},
		{Filter{Value: "1.5"}, "[bridge/Öster load road/bridge status]"},
		{Filter{Kind: "Road, bridge", Attribute: "status,", Value: "CLOSED,1.5"}, "[bridge/Öster status road/bridge status]"},
		{Filter{Thing: "line/1,line/2", Authority: "grid-2, Grid-3"}, "[line/2 live]"},
		{Filter{Authority: "Roads, North"}, "[road/bridge note]"},
		{Filter{Value: "true"}, "[line/7 live]"},
		{Filter{Authority: "police"}, "[bridge/Öster status road/bridge status]"},
		{Filter{Authority: "grid-100"}, "[line/100 live]"},
		{Filter{Authority: "nobody"}, "[]"},
		{Filter{Statuses: []verdict.Status{verdict.Contested}}, "[bridge/Öster status]"},
		{Filter{Box: box(t, 0, 0, 5, 10)}, "[road/bridge note road/bridge status]"},
		{Filter{Box: box(t, 170, 0, -170, 20), Attribute: "load"}, "[bridge/Öster load]"},
	} {
		var got []string
		p.Read(func(v View) {
			for row := range v.Facts(c.filter) {
				got = append(got, row.Key().Thing+" "+row.Key().Attribute)
			}
		})
		if slices.Sort(got); fmt.Sprint(got) != c.want {
			t.Errorf("%+v passes %v, want %s", c.filter, got, c.want)
		}
	}
}
