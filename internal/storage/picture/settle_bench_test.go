package picture

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
	"example.org/entente/internal/testkit/storm"
)

// A storyteller makes one network's records of a storm, as its devices and its write path would.
type storyteller struct {
	storm.Workload
	heard map[run.Key][]record.Record // the last few of each fact, for repeats and rulings
}

func (s *storyteller) record(o *storm.Observation) record.Record {
	network, untidy := networks[s.Network], s.Untidy(o)
	r := record.Record{
		Thing: s.ThingName(o.Thing), Attribute: o.Attribute, Seq: o.Seq, Value: s.Value(o), ObservedAt: o.DeviceMS * 1000, Confidence: uint8(o.Confidence),
		Teller: record.Intern(network, s.SourceName(o.Source), s.BootAt(o.Source, o.TrueMS), fmt.Sprint("authority-", o.Source%8), treaty.ExampleLevel(network, s.Level(o.Source))),
		Stamp:  record.Stamp{Era: eraOf(s.Network, 0), Earliest: int32(o.TrueMS / 250), Latest: int32(o.UploadMS/250 + 1)},
	}
	if s.LosesToken(o.Source, o.TrueMS) {
		r.Stamp.Earliest = record.NoEarliest
	}
	key, extra := run.Key{Thing: r.Thing, Attribute: r.Attribute}, record.Extra{Note: o.Note, Bulletin: o.Bulletin, Location: untidy.Location}
	heard := s.heard[key]
	switch {
	case untidy.Twist == storm.Withdrawal:
		r.Value, r.Confidence = record.Value{Kind: record.Withdrawn}, 0
	case untidy.Twist == storm.Repeat && len(heard) > 0:
		last := &heard[len(heard)-1]
		r.Value, extra.Repeats = last.Value, fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":%d}`, network, last.Teller.Source, last.Teller.Boot, last.Seq)
	case untidy.Twist == storm.Ruling && len(heard) > 0:
		var weighed []record.ID
		for i := range heard {
			weighed = append(weighed, heard[i].ID())
		}
		extra.Ruling = record.NewTimedRuling(weighed, 0)
	}
	if extra != (record.Extra{}) {
		r.Extra = &extra
	}
	if s.Variant == storm.Field && untidy.Twist == storm.Straight {
		s.heard[key] = append(heard[max(len(heard)-3, 0):], r)
	}
	return r
}

// stormRuns returns a network's runs of some full partitions, each dealt into so many.
func stormRuns(w storm.Workload, partitions, each int) [][]byte {
	return dealtRuns(w, partitions*each, func(o *storm.Observation, r *record.Record) int {
		return int(record.PartitionOf(r.Thing))%partitions*each + o.Source%each
	})
}

// dealtRuns returns n runs of a network's storms.
func dealtRuns(w storm.Workload, n int, deal func(*storm.Observation, *record.Record) int) (runs [][]byte) {
	s, logs := storyteller{w, map[run.Key][]record.Record{}}, make([][]record.Record, n)
	for o := range w.Each {
		r := s.record(o)
		log := &logs[deal(o, &r)]
		*log = append(*log, r)
	}
	var b run.Builder
	for _, log := range logs {
		for log = canonical(log); len(log) > 0; {
			n := 1
			for n < len(log) && log[n].Thing == log[0].Thing {
				n++
			}
			b.Add(log[:n])
			log = log[n:]
		}
		runs = append(runs, b.Close())
	}
	return runs
}

// A meeting is a few full partitions of a storm: a run of each at home, and two of each from the partner.
type meeting struct {
	runs   [2][][]byte
	policy *verdict.Policy
}

const meetingPartitions = 4

func newMeeting(tb testing.TB, v storm.Variant) *meeting {
	const share = record.Partitions / meetingPartitions
	m := &meeting{policy: policyWith(tb, "1", inStep())}
	var wg sync.WaitGroup
	for n := range m.runs {
		c := storm.Config{Seed: 1, Network: n, Sources: 4000, Things: 2_000_000 / share, Observations: 60_000_000 / share}
		wg.Go(func() { m.runs[n] = stormRuns(c.With(v), meetingPartitions, 1+n) })
	}
	wg.Wait()
	return m
}

// linkUp returns a picture that has judged its own claims, and has just been given the partner's.
func (m *meeting) linkUp() *Picture {
	pic := Open(Config{}, m.policy)
	for n, runs := range m.runs {
		settleAll(pic)
		for i, b := range runs {
			log := frontier.Log{Origin: networks[n], Life: frontier.Life(i), Partition: record.Partition(i / (1 + n))}
			pic.AddRun([]frontier.Span{{Log: log, Range: frontier.Range{To: 1}}}, b)
		}
	}
	return pic
}

// BenchmarkSettle times the verdicts of a merge.
func BenchmarkSettle(b *testing.B) {
	for _, v := range []storm.Variant{storm.Reference, storm.Field} {
		b.Run(string(v), func(b *testing.B) {
			m := newMeeting(b, v)
			judged, claims := m.linkUp(), 0
			for n := range record.Partition(meetingPartitions) {
				var e run.Entry
				_ = judged.partition(n).facts(&e, walk{leads: everyLayer}, func() bool { claims += len(e.Claims); return true })
			}
			var facts int64
			for b.Loop() {
				b.StopTimer()
				pic := m.linkUp()
				before := pic.Work()
				b.StartTimer()
				settleAll(pic)
				facts += pic.Work() - before
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*claims), "ns/claim")
			b.ReportMetric(float64(b.Elapsed())/float64(facts), "ns/fact")
		})
	}
}

// BenchmarkLaterStorms times the verdicts of the last of some merges, and the tidying that follows it, in one partition of a twentieth of the storm.
func BenchmarkLaterStorms(b *testing.B) {
	for _, v := range []storm.Variant{storm.Reference, storm.Field} {
		for _, storms := range []int{1, 16, 243} {
			b.Run(fmt.Sprint(v, "/", storms), func(b *testing.B) {
				var runs [2][][]byte
				for n := range runs {
					c := storm.Config{Seed: 1, Network: n, Sources: 4000, Things: 400, Observations: 12_000, MoreStorms: storms - 1}
					runs[n] = dealtRuns(c.With(v), storms, func(o *storm.Observation, _ *record.Record) int { return int(o.TrueMS / storm.Span) })
				}
				var judging, tidying time.Duration
				for b.Loop() {
					pic := New(policyWith(b, "1", inStep()))
					for i := range 2 * storms {
						log := frontier.Log{Origin: networks[i%2], Life: frontier.Life(i)}
						pic.AddRun([]frontier.Span{{Log: log, Range: frontier.Range{To: 1}}}, runs[i%2][i/2])
						start := time.Now()
						pic.Partition(0).Settle()
						judging = time.Since(start)
						_ = pic.Partition(0).Tend(true)
						tidying += time.Since(start) - judging
					}
				}
				b.ReportMetric(judging.Seconds()*1000, "ms/last-merge")
				b.ReportMetric(tidying.Seconds()*1000/float64(b.N*storms), "tidying-ms/storm")
			})
		}
	}
}
