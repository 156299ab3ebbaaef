package verdict_test

import (
	"encoding/binary"
	"fmt"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
)

func largeTeller(source, boot int) *record.Teller {
	network := networks[source%2]
	return record.Intern(network, fmt.Sprint("large", source), fmt.Sprint(boot), "test", treaty.ExampleLevel(network, 4-source%5))
}

// shapes are the ways in which one fact can be enormous. Each changes claim i of
// a fact on which every source says "open" once, all at the same time.
var shapes = []struct {
	name   string
	change func(i int, c *verdict.Claim)
	want   verdict.Rule
}{
	{"sources", func(i int, c *verdict.Claim) { c.Stamp.Earliest, c.Stamp.Latest = int32(i), int32(i+40) }, verdict.Unopposed},
	{"texts", func(i int, c *verdict.Claim) { c.Value.Text = fmt.Sprint(i * 7919 % 500_009) }, verdict.NoMargin},
	{"numbers", func(i int, c *verdict.Claim) { c.Value = record.NumberValue(int64(i*7919%500_009), -2) }, verdict.NoMargin},
	{"eras", func(i int, c *verdict.Claim) { c.Stamp.Era = record.Era(i) }, verdict.Unopposed},
	{"boots", func(i int, c *verdict.Claim) { c.Teller = largeTeller(0, i) }, verdict.Unopposed},
	{"twins", func(_ int, c *verdict.Claim) { c.Teller = largeTeller(0, 0) }, verdict.Unopposed},
	{"restarts", func(i int, c *verdict.Claim) {
		c.Teller, c.Seq, c.Stamp = largeTeller(0, 0), uint64(1e9-i), record.Stamp{Era: record.Era(i % 1000), Earliest: int32(i), Latest: int32(i)}
	}, verdict.Unopposed},
	{"backward", func(i int, c *verdict.Claim) {
		c.Teller, c.Seq, c.Reading, c.Stamp.Earliest = largeTeller(0, 0), uint64(i), int64(-i), int32(i-1e6)
	}, verdict.Unopposed},
	{"unsure", func(i int, c *verdict.Claim) {
		c.Teller, c.Seq, c.Reading, c.Stamp.Earliest, c.Confidence = largeTeller(0, 0), uint64(i), int64(i), int32(-i), uint8(1+i%100)
	}, verdict.Unopposed},
	{"backdated", func(i int, c *verdict.Claim) {
		c.Teller, c.Seq, c.Stamp.Latest, c.Confidence = largeTeller(0, 0), uint64(i), int32(1e6-i), record.Backdated|uint8(1+i%100)
	}, verdict.Unopposed},
	{"repeats", func(i int, c *verdict.Claim) {
		c.Teller, c.Lineage, c.Value.Text, c.Ref = largeTeller(0, 0), verdict.Repeat, "closed", fmt.Sprintf(`{"source":"large0","seq":%d}`, i)
	}, verdict.OnlyRepeats},
	{"editions", func(i int, c *verdict.Claim) {
		c.Lineage, c.Ref = verdict.Bulletin, record.Edition{Series: "urn:bulletin:a:", Stated: int64(i)}.Name()
	}, verdict.Unopposed},
	{"rulings of hazard", func(i int, c *verdict.Claim) {
		c.Teller, c.Seq, c.Value.Text = largeTeller(0, 0), uint64(i), "closed"
		c.Lineage, c.Ref = verdict.Ruling, record.NewTimedRuling([]record.ID{largeID(0), largeID(i - 1)}, 0)
	}, verdict.Ruled},
	{"bulletins", func(i int, c *verdict.Claim) { c.Lineage, c.Ref = verdict.Bulletin, fmt.Sprint(i%1000, ":", i%3000) }, verdict.Unopposed},
	{"serials", func(i int, c *verdict.Claim) {
		c.Lineage, c.Ref, c.Stamp.Era = verdict.Bulletin, fmt.Sprint("urn:bulletin:a:", i), record.Era(i%1000)
	}, verdict.Unopposed},
	{"values of a name", func(i int, c *verdict.Claim) {
		c.Teller, c.Seq, c.Lineage, c.Ref = largeTeller(i%1000, 0), uint64(i), verdict.Bulletin, "urn:bulletin:a:1"
		c.Value.Text, c.Stamp.Era = fmt.Sprint(i%5003), record.Era(i%2000)
	}, verdict.NoMargin},
	{"rulings", func(i int, c *verdict.Claim) {
		if i%2 == 0 {
			c.Lineage, c.Ref = verdict.Ruling, record.NewRuling([]record.ID{largeID(i + 1)})
		}
	}, verdict.Ruled},
}

func largeID(i int) (id record.ID) {
	binary.BigEndian.PutUint64(id[:], uint64(i))
	return id
}

func largeFact(n int, change func(int, *verdict.Claim)) []verdict.Claim {
	claims := make([]verdict.Claim, n)
	for i := range claims {
		claims[i] = verdict.Claim{Teller: largeTeller(i, 0), Value: record.TextValue("open"), Stamp: record.Stamp{Era: 1, Latest: 40}}
		change(i, &claims[i])
	}
	return claims
}

func TestLargeFacts(t *testing.T) {
	t.Parallel()
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: stormOrder()})
	for _, shape := range shapes {
		if v := new(verdict.Judge).Decide(p, "bridge/1", "level", largeFact(50_000, shape.change), largeID); v.Rule != shape.want {
			t.Errorf("%s: decided by %v, want %v", shape.name, v.Rule, shape.want)
		}
	}
}

func BenchmarkLargeFact(b *testing.B) {
	const n = 500_000
	for _, shape := range shapes {
		b.Run(shape.name, func(b *testing.B) {
			p, claims := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(b), Order: stormOrder()}), largeFact(n, shape.change)
			var judge verdict.Judge
			judge.Decide(p, "bridge/1", "level", claims, largeID)
			for b.Loop() {
				judge.Decide(p, "bridge/1", "level", claims, largeID)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*n), "ns/claim")
		})
	}
}
