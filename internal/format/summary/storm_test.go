package summary_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/storm"
)

var (
	seed       = flag.Uint64("seed", 977, "of the full storm that the benchmark draws")
	partitions = flag.Int("partitions", 4, "how many of its partitions the benchmark takes")
	networks   = []string{"norvale", "tessaly"}
	tiers      = []summary.Tiers{summary.Urgent, summary.Hazards, summary.Rest}
)

func examplePolicy(tb testing.TB, w storm.Workload) *verdict.Policy {
	tb.Helper()
	terms, err := treaty.Parse(treaty.Example([]treaty.Member{{Name: networks[0], RootKey: "n"}, {Name: networks[1], RootKey: "t"}}))
	if err != nil {
		tb.Fatal(err)
	}
	b := verdict.Basis{Treaty: terms}
	for source := range w.Sources {
		if w.Revoked(source) {
			b.Revoked = append(b.Revoked, verdict.Source{Network: networks[w.Network], Name: w.SourceName(source)})
		}
	}
	var met timeline.Evidence
	for _, ms := range []int64{0, storm.Span} {
		a, b := timeline.EraKey{Network: networks[0], Era: era}, timeline.EraKey{Network: networks[1], Era: era}
		met.Crossings = append(met.Crossings, timeline.Crossing{A: a, B: b, Sent: ms, Earliest: ms + 50, Latest: ms + 50, Back: ms + 100})
	}
	b.Order = timeline.NewOrder(met)
	return verdict.NewPolicy(b)
}

var era = record.NewEra(time.UnixMilli(storm.Start), 1)

// draw returns the first few partitions of a storm, by thing. A source uploads about every half hour, as in the drill.
// A thing's records are in the order of a dozen blocks: three stores', of nine hours each.
func draw(w storm.Workload, partitions int) (things [][][]record.Record) {
	const uploadMS, tickMS = 30 * 60 * 1000, 250
	names, byThing := make([]string, w.Things), map[string][]record.Record{}
	for i := range names {
		if name := w.ThingName(i); int(record.PartitionOf(name)) < partitions {
			names[i] = name
		}
	}
	for o := range w.Each {
		if names[o.Thing] == "" {
			continue
		}
		u, network := w.Untidy(o), networks[w.Network]
		teller := record.Intern(network, w.SourceName(o.Source), w.BootAt(o.Source, o.TrueMS), network+" authority", treaty.ExampleLevel(network, w.Level(o.Source)))
		since := (o.TrueMS + int64(o.Source)*7919) % uploadMS
		r := record.Record{
			Thing: names[o.Thing], Attribute: o.Attribute, Teller: teller, Seq: o.Seq, Value: w.Value(o), Confidence: uint8(o.Confidence),
			ObservedAt: 1000 * (storm.Start + o.DeviceMS + w.ClockStep(o.Source, teller.Boot, o.Seq)),
			Stamp:      record.Stamp{Era: era, Earliest: int32((o.TrueMS - since/50) / tickMS), Latest: int32((o.TrueMS+(uploadMS-since+o.UploadMS-o.TrueMS)/50)/tickMS + 1)},
		}
		if w.LosesToken(o.Source, o.TrueMS) {
			r.Stamp.Earliest = record.NoEarliest
		}
		extra := record.Extra{Note: o.Note, Bulletin: o.Bulletin, Location: u.Location}
		if twist(&r, &extra, u.Twist, byThing[r.Thing]); extra != (record.Extra{}) {
			r.Extra = &extra
		}
		byThing[r.Thing] = append(byThing[r.Thing], r)
	}
	things = make([][][]record.Record, partitions)
	for _, name := range slices.Sorted(maps.Keys(byThing)) {
		records, p := byThing[name], record.PartitionOf(name)
		block := func(r *record.Record) int { return 4*int(r.Teller.Hash%3) + int(r.Stamp.Latest/(storm.Span/tickMS/4)) }
		slices.SortFunc(records, func(a, b record.Record) int { return cmp.Or(block(&a)-block(&b), record.Compare(&a, &b)) })
		things[p] = append(things[p], records)
	}
	return things
}

// twist makes a report a withdrawal, a repeat of the last on its fact, or a ruling on the last four.
func twist(r *record.Record, extra *record.Extra, how storm.Twist, earlier []record.Record) {
	var heard []record.ID
	for i := len(earlier) - 1; i >= 0 && len(heard) < 4 && how >= storm.Repeat; i-- {
		e := &earlier[i]
		if lineage, _ := verdict.LineageOf(e); e.Attribute != r.Attribute || lineage != verdict.FirstHand || e.Value.Kind == record.Withdrawn {
			continue
		}
		if how == storm.Repeat {
			ref, _ := json.Marshal(map[string]any{"network": e.Teller.Network, "source": e.Teller.Source, "boot": e.Teller.Boot, "seq": e.Seq})
			r.Value, extra.Repeats = e.Value, string(ref)
			return
		}
		heard = append(heard, e.ID())
		extra.Ruling = record.NewTimedRuling(heard, 0)
	}
	if how == storm.Withdrawal {
		r.Value, r.Confidence = record.Value{Kind: record.Withdrawn}, 0
	}
}

// A crossing takes one partition's summary from one network to the other, and times each step.
type crossing struct {
	testing.TB
	policy *verdict.Policy
	spent  map[string]time.Duration
	bytes  map[string]float64
	counts map[string]int
}

func newCrossing(tb testing.TB, policy *verdict.Policy) *crossing {
	return &crossing{tb, policy, map[string]time.Duration{}, map[string]float64{}, map[string]int{}}
}

func (c *crossing) timed(step string, work func() error) {
	start := time.Now()
	if err := work(); err != nil {
		c.Fatal(err)
	}
	c.spent[step] += time.Since(start)
}

func (c *crossing) holding(sides ...[][]record.Record) *picture.Partition {
	part := picture.New(c.policy).Partition(0)
	for _, records := range slices.Concat(sides...) {
		part.Apply(records)
	}
	if err := part.Tend(true); err != nil {
		c.Fatal(err)
	}
	part.Settle()
	return part
}

func (c *crossing) cross(p record.Partition, theirs, ours [][]record.Record) {
	var asks []summary.Ask
	part := c.holding(ours)
	c.timed("ask", func() (err error) {
		asks, err = part.Wanting(networks[0])
		c.counts["asks"], c.counts["bytes of asks"] = c.counts["asks"]+len(asks), c.counts["bytes of asks"]+len(wire.MustMarshal(asks))
		return err
	})
	var builder run.Builder
	for _, records := range theirs {
		builder.Add(records)
	}
	var bodies map[summary.Tiers][]byte
	runs := []*run.Run{builder.Finish(run.NewDir(nil, 1<<20))}
	c.timed("make", func() error {
		cut := picture.CutRuns{New: runs, Added: runs, Asks: asks}
		urgent, err := picture.MakeBodies(c.policy, cut, summary.Urgent)
		if err == nil {
			bodies, err = picture.MakeBodies(c.policy, cut, summary.Hazards, summary.Rest)
			maps.Copy(bodies, urgent)
		}
		return err
	})
	for i, tier := range tiers {
		rows, err := summary.Open(networks[0], p, bodies[tier])
		if err != nil {
			c.Fatal(err)
		}
		c.timed("decode", func() error {
			contents, err := rows.Check()
			c.counts["things"], c.counts["entries"] = c.counts["things"]+contents.Things, c.counts["entries"]+contents.Entries
			return err
		})
		c.timed("decode and encode", func() error {
			w, reader := summary.NewWriter(c.policy), rows.Read()
			for t := reader.Next(); t != nil; t = reader.Next() {
				w.Add(t)
			}
			_, err := w.Close()
			return err
		})
		c.timed("decode and stand in", func() error { return part.StandIn(networks[0], rows, nil, false) })
		rows.AddColumns(c.bytes)
		c.counts[fmt.Sprint("bytes of tier ", i+1)] += rows.Size()
	}
	c.timed("judge", func() error { part.Settle(); return part.Err() })
	early, whole := verdicts(part), verdicts(c.holding(ours, theirs))
	for key, want := range whole {
		if early[key] != want {
			c.Fatalf("%v is %s, want %s", key, early[key], want)
		}
	}
	c.counts["facts"] += len(whole)
}

func verdicts(part *picture.Partition) map[answer.Key]string {
	all := map[answer.Key]string{}
	part.Read(func(v picture.View) {
		for row := range v.Facts(picture.Filter{}) {
			s := row.Summary()
			all[s.Key] = fmt.Sprint(s.Rule, s.Value, s.Rank, s.Reasons, s.Position)
		}
	})
	return all
}

func crossStorm(tb testing.TB, config storm.Config, variant storm.Variant, partitions int) *crossing {
	w := config.With(variant)
	c, theirs := newCrossing(tb, examplePolicy(tb, w)), draw(w, partitions)
	config.Network = 1
	for p, ours := range draw(config.With(variant), partitions) {
		c.cross(record.Partition(p), theirs[p], ours)
	}
	return c
}

func TestEveryWorkloadsEarlyPictureIsItsWholeMerge(t *testing.T) {
	t.Parallel()
	for _, variant := range storm.Variants {
		c := crossStorm(t, storm.Config{Seed: 5, Sources: 200, Things: 10_000, Observations: 300_000}, variant, 12)
		if c.counts["facts"] < 500 || variant == storm.Field && c.counts["asks"] == 0 {
			t.Errorf("%s: only %v", variant, c.counts)
		}
	}
}

// BenchmarkFullStorm scales some partitions' bytes and time to all 256. Run it with -benchtime 1x -v.
func BenchmarkFullStorm(b *testing.B) {
	const observations, sealBytes = 60_000_000, 160
	for _, variant := range []storm.Variant{storm.Reference, storm.Field} {
		b.Run(string(variant), func(b *testing.B) {
			c := crossStorm(b, storm.Config{Seed: *seed, Sources: 4000, Things: 2_000_000, Observations: observations}, variant, *partitions)
			scale, total := record.Partitions/float64(*partitions), float64(len(tiers)*record.Partitions*sealBytes)
			var report strings.Builder
			for _, column := range slices.Sorted(maps.Keys(c.bytes)) {
				total += scale * c.bytes[column]
				fmt.Fprintf(&report, "%-20s %7.2f MB %6.2f bits an entry\n", column, scale*c.bytes[column]/1e6, 8*c.bytes[column]/float64(c.counts["entries"]))
			}
			for _, what := range slices.Sorted(maps.Keys(c.counts)) {
				fmt.Fprintf(&report, "%-20s %7.2f million\n", what, scale*float64(c.counts[what])/1e6)
			}
			for _, step := range slices.Sorted(maps.Keys(c.spent)) {
				fmt.Fprintf(&report, "%-20s %7.2f s\n", step, scale*c.spent[step].Seconds())
			}
			b.Log("\n" + report.String())
			b.ReportMetric(total/observations, "B/observation")
		})
	}
}
