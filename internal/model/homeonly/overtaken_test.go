package homeonly_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"entente/internal/model/homeonly"
	"entente/internal/record"
	"entente/internal/storage/picture"
	"entente/internal/testkit/knownissue"
	"entente/internal/treaty"
	"entente/internal/verdict"
)

func listed(records []record.Record) (all []string) {
	for _, r := range records {
		all = append(all, fmt.Sprintf("(%s%d %v home:%t backdated:%t %d..%d)", r.Teller.Boot, r.Seq, r.Value, r.HomeOnly, record.IsBackdated(r.Confidence), r.Stamp.Earliest, r.Stamp.Latest))
	}
	return all
}

// A crew's reports are saved in any order, and a store keeps some of its closures and restrictions at home. The partner has an
// all-clear of its own. Neither side may be less wary for the withdrawals that the store sends.
func TestAWithdrawalForAKeptCautionOpensNothing(t *testing.T) {
	policy, sent, late := examplePolicy(t), 0, ""
	rule := policy.Rule("bridge/7", "status")
	judge := func(records []record.Record, abroad bool) (shown treaty.Reading, queued bool) {
		records = slices.DeleteFunc(slices.Clone(records), func(r record.Record) bool { return abroad && r.HomeOnly })
		claims := make([]verdict.Claim, len(records))
		for i := range records {
			claims[i] = verdict.ClaimOf(&records[i])
		}
		v := new(verdict.Judge).Decide(policy, "bridge/7", "status", claims, func(i int) record.ID { return records[i].ID() })
		return rule.Read(v.Value), v.Rank > 0
	}
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		report := func(source, boot string, seq uint64, value string) record.Record {
			return record.Record{
				Thing: "bridge/7", Attribute: "status", Teller: record.Intern("norvale", source, boot, source, treaty.ExampleLevel("norvale", 3)),
				Seq: seq, Value: record.TextValue(value), ObservedAt: record.NoReading, Stamp: record.Stamp{Era: 1, Latest: 4},
			}
		}
		var told []record.Record
		for seq := range uint64(2 + random.IntN(3)) {
			r := report("crew", []string{"a", "a", "a", "b"}[random.IntN(4)], seq+1, []string{"open", "open", "closed", "restricted"}[random.IntN(4)])
			r.HomeOnly = !rule.AllClear(r.Value) && random.IntN(2) == 0
			r.Stamp.Latest = int32(1000 * (seq + 1))
			switch r.Stamp.Earliest = r.Stamp.Latest - 4; random.IntN(4) {
			case 0:
				r.Stamp.Earliest = record.NoEarliest
			case 1:
				r.Stamp.Earliest = 0
			case 2:
				age := int32(random.IntN(3000))
				r.Stamp.Earliest, r.Stamp.Latest, r.Confidence = r.Stamp.Earliest-age, r.Stamp.Latest-age, record.Backdated
			}
			told = append(told, r)
		}
		random.Shuffle(len(told), func(i, j int) { told[i], told[j] = told[j], told[i] })
		plain := []record.Record{report("patrol", "a", 1, "open")}
		held := slices.Clone(plain)
		dated := slices.ContainsFunc(told, func(r record.Record) bool { return record.IsBackdated(r.Confidence) })
		for _, r := range told {
			followsAWithdrawal := len(held) > len(plain)
			plain, held = append(plain, r), append(held, r)
			twins := homeonly.NewThing(policy, held).Owed(func(*record.Record) bool { return true })
			held, sent = append(held, twins...), sent+len(twins)
			for _, abroad := range []bool{false, true} {
				would, wouldQueue := judge(plain, abroad)
				if does, queues := judge(held, abroad); would.Compare(&does) < 0 && !queues || wouldQueue && !queues && rule.AllClear(does.Value) {
					loss := fmt.Sprintf("seed %d, abroad %t: %v (queued: %t) became %v (%t), of %s", seed, abroad, would.Value, wouldQueue, does.Value, queues, listed(held[1:]))
					if dated && followsAWithdrawal {
						late = loss
					} else {
						t.Error(loss)
					}
				}
			}
		}
	}
	if sent < 400 {
		t.Errorf("only %d withdrawals were sent", sent)
	}
	knownissue.Shows(t, "stores-withdrawal-hides-a-late-report", late != "", "%s", late)
}

func TestThePlaceOfAThingWhoseAllClearAStoreHasWithdrawn(t *testing.T) {
	open := record.Record{
		Thing: "bridge/7", Attribute: "status", Teller: record.Intern("norvale", "crew", "a", "crew", treaty.ExampleLevel("norvale", 3)),
		Seq: 1, Value: record.TextValue("open"), ObservedAt: record.NoReading, Stamp: record.Stamp{Era: 1, Latest: 4},
	}
	closed := open
	closed.Seq, closed.Value, closed.HomeOnly, closed.Stamp.Latest = 3, record.TextValue("closed"), true, 8
	open.Extra = &record.Extra{Location: `{"type":"Point","coordinates":[10,60]}`}
	policy, held := examplePolicy(t), []record.Record{open, closed}
	owed := homeonly.NewThing(policy, held).Owed(func(*record.Record) bool { return true })
	p := picture.New(policy).Partition(record.PartitionOf(open.Thing))
	for _, r := range slices.Concat(held, owed) {
		p.Apply([]record.Record{r})
	}
	v := p.Thing(policy, open.Thing, "", 1, picture.Span{Limit: 1})[0]
	if len(owed) != 1 || !v.Hazard {
		t.Fatalf("after %s the bridge is %v", listed(owed), v.Value)
	}
	knownissue.Shows(t, "stores-withdrawal-takes-a-place", v.Position == nil, "the closed bridge is at %v", v.Position)
}
