package store_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memdisk"
	"example.org/entente/internal/testkit/memnet"
)

// apart boots two networks whose link is cut, and has the first report a storm.
func (w *world) apart(things, reports int) (origin, importer *network) {
	importer, origin = w.pair(3)
	w.await(time.Minute, importer.imported(origin, time.Time{}))
	w.cut(origin, importer, memnet.Reset)
	origin.storm(things, reports)
	time.Sleep(10 * time.Second) // or the reports would be news
	return origin, importer
}

// storm saves reports from a few sources that keep changing their minds.
func (n *network) storm(things, reports int) {
	random := rand.New(rand.NewPCG(n.seq, 1))
	var sources []record.Record
	for i := range 12 {
		sources = append(sources, n.report(fmt.Sprint("crew-", i), i%4, "", ""))
	}
	records := make([]record.Record, reports)
	for i := range records {
		thing := random.IntN(things)
		n.seq++
		records[i] = sources[random.IntN(len(sources))]
		records[i].Thing, records[i].Seq = fmt.Sprint([]string{"road/", "bridge/"}[thing%2], thing), n.seq
		records[i].Value = record.TextValue([]string{"open", "open", "open", "closed"}[random.IntN(4-thing%3)])
		records[i].ObservedAt = int64(n.seq)<<30 + random.Int64N(1<<30)
	}
	for some := range slices.Chunk(records, 10_000) {
		n.save(some...)
	}
}

// verdicts returns what one store shows of every fact, and how far that reflects an origin.
func (n *network) verdicts(m *machine, origin *network) (map[string]string, answer.Import, error) {
	page, err := n.client(n.operator.OperatorToken(), m).Facts(n.Context(), client.Limit(10_000))
	if err != nil {
		return nil, answer.Import{}, err
	}
	shown := map[string]string{}
	for _, f := range page.Facts {
		shown[f.Thing] = fmt.Sprint(f.Status, " ", f.Value, " ", f.Rank)
	}
	return shown, page.Imports[origin.name], nil
}

// pictured is a check that every store claims to reflect an origin as of now, by its summary. It
// fails the test at once if one claims so and shows other than the origin does, which must have stopped reporting.
func (n *network) pictured(origin *network) func() error {
	mark := origin.now()
	time.Sleep(time.Second) // for the slack of its clock
	want, _, err := origin.verdicts(origin.stores[1], n)
	n.must(err)
	return func() error {
		for _, m := range n.stores {
			got, point, err := n.verdicts(m, origin)
			if err != nil {
				return err
			}
			for thing := range want {
				reach := point.PictureAsOf
				if strings.HasPrefix(thing, "bridge/") {
					reach = point.UrgentAsOf
				}
				if reach != nil && reach.After(mark) && got[thing] != want[thing] {
					n.Fatalf("%s shows %s as %q, not %q, with %+v", m.name, thing, got[thing], want[thing], point)
				}
			}
			if point.PictureAsOf == nil || !point.PictureAsOf.After(mark) || !point.Summary {
				return fmt.Errorf("%s is at %+v, and not past %v by a summary", m.name, point, mark)
			}
		}
		return nil
	}
}

// merges waits until the network has all of an origin's history, and has done with its summary.
func (n *network) merges(origin *network, limit time.Duration) {
	n.Helper()
	n.await(limit, n.imported(origin, origin.now()))
	n.await(time.Minute, func() error {
		want := origin.status()
		for _, m := range n.stores {
			got, err := n.client(n.operator.OperatorToken(), m).Status(n.Context())
			if err != nil {
				return err
			}
			if point := got.Imports[origin.name]; point.Summary || got.PictureDigest != want.PictureDigest || !maps.Equal(got.Observations, want.Observations) {
				return fmt.Errorf("%s has %+v, and the origin %+v", m.name, got, want)
			}
			names := slices.Collect(maps.Keys(m.disk.Copy()))
			if i := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "summary") }); i >= 0 {
				return fmt.Errorf("%s has not retired %s", m.name, names[i])
			}
		}
		return nil
	})
}

// findsHonest checks that pieces were compared with their records, and that none was called false.
func (n *network) findsHonest() {
	n.Helper()
	compared := int64(0)
	for _, m := range n.stores {
		compared += m.Store.Stats().SummariesCompared
	}
	if compared == 0 || n.alarmed("signed a summary")() == nil {
		n.Errorf("%d summaries were compared; %v", compared, n.alarmed("\x00")())
	}
}

// lingering summarises every backlog, and keeps its history back for a time.
func (w *world) lingering(d time.Duration) { w.summaries = summarysync.Limits{Always: true, Linger: d} }

func TestThePictureCrossesASlowLinkFirst(t *testing.T) {
	inWorld(t, func(w *world) {
		const reports = 120_000
		w.between = memnet.Path{Delay: 40 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		origin, n := w.apart(6, reports)
		w.cut(origin, n, memnet.Whole)
		start := time.Now()
		w.await(30*time.Second, n.pictured(origin))
		status := n.status()
		held, point := status.Observations[origin.name], status.Imports[origin.name]
		if w.Logf("the picture took %s, and %d reports are held", time.Since(start), held); held > reports/2 || point.HistoryToCome < reports/2 {
			w.Errorf("%d records are to come", point.HistoryToCome)
		}
		n.merges(origin, 5*time.Minute)
		n.findsHonest()
	})
}

func TestAFastLinkCarriesNoSummary(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 25 * time.Millisecond, BytesPerSecond: 1 << 20}
		origin, n := w.apart(6, 60_000)
		w.cut(origin, n, memnet.Whole)
		n.merges(origin, time.Minute)
		for _, m := range n.stores {
			if bytes := m.Store.Stats().SummaryBytes; bytes > 0 {
				w.Errorf("%s fetched %d bytes of summary", m.name, bytes)
			}
		}
	})
}

func TestNewReportsReachASummary(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(time.Minute)
		origin, n := w.apart(40, 1000)
		origin.save(origin.report("engineer", 3, "road/a", "open"), origin.report("engineer", 3, "road/b", "closed"))
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(10*time.Second, n.pictured(origin))

		origin.save(origin.report("engineer", 3, "road/a", "closed"), origin.report("engineer", 3, "road/b", "open"))
		time.Sleep(500 * time.Millisecond)
		if f := n.fact("road/a"); !f.Hazard {
			w.Errorf("half a second after it was closed: %s", f.Sentence)
		}
		for range 3 {
			origin.storm(50, 100)
			w.await(10*time.Second, n.pictured(origin))
		}
		if f := n.fact("road/b"); !f.Clear {
			w.Errorf("after its patch: %s", f.Sentence)
		}
		n.merges(origin, 2*time.Minute)
		n.findsHonest()
	})
}

func TestReportsSavedDuringABriefCutDoNotWaitForTheHistory(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(2 * time.Minute)
		origin, n := w.apart(1, 3*logstore.SmallBlock)
		w.cut(origin, n, memnet.Whole)
		w.await(10*time.Second, n.pictured(origin))
		w.cut(origin, n, memnet.Reset)
		origin.storm(1, 5)
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		w.await(5*time.Second, n.holds(counts{origin.name: 5}))
	})
}

func TestASummarySurvives(t *testing.T) {
	restart := func(n *network, m *machine, down time.Duration) {
		m.stop()
		time.Sleep(down)
		n.launch(m, n.operator.State.Documents())
	}
	for name, fault := range map[string]func(origin, n *network){
		"an importer's death": func(_, n *network) { restart(n, n.stores[0], 8*time.Second) },
		"an exporter's death": func(origin, _ *network) { restart(origin, origin.stores[0], 8*time.Second) },
		"a gateway's death":   func(_, n *network) { restart(n, n.gateway, time.Second) },
		"a lost disk": func(_, n *network) {
			n.stores[1].stop()
			n.stores[1].disk = memdisk.New(2, time.Millisecond)
			restart(n, n.stores[1], time.Second)
		},
		"a link that is never up for long enough": func(origin, n *network) {
			for range 12 {
				n.cut(origin, n, memnet.Reset)
				time.Sleep(500 * time.Millisecond)
				n.cut(origin, n, memnet.Whole)
				time.Sleep(1200 * time.Millisecond)
			}
		},
		"a flapping link": func(origin, n *network) {
			for range 4 {
				n.cut(origin, n, memnet.Reset)
				time.Sleep(time.Second)
				n.cut(origin, n, memnet.Whole)
				time.Sleep(2 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.lingering(80 * time.Second)
				w.between = memnet.Path{Delay: 20 * time.Millisecond, BytesPerSecond: 12 << 10, Fair: true}
				origin, n := w.apart(40, 1500)
				pictured := n.pictured(origin)
				w.cut(origin, n, memnet.Whole)
				w.await(time.Minute, func() error {
					if n.stores[0].Store.Stats().SummaryBytes < 2000 {
						return fmt.Errorf("no summary is crossing")
					}
					return nil
				})
				fault(origin, n)
				w.await(time.Minute, pictured)
				origin.storm(40, 50)
				fault(origin, n)
				time.Sleep(5 * time.Second)
				w.await(time.Minute, n.pictured(origin))
				n.merges(origin, 10*time.Minute)
				n.findsHonest()
			})
		})
	}
}

func TestASummaryStandsAgainAfterEveryStoreRestarts(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(time.Minute)
		origin, n := w.apart(40, 1000)
		pictured := n.pictured(origin)
		w.cut(origin, n, memnet.Whole)
		w.await(10*time.Second, pictured)
		w.cut(origin, n, memnet.Reset)
		n.halt()
		n.start()
		w.await(10*time.Second, pictured)
		w.cut(origin, n, memnet.Whole)
		n.merges(origin, 3*time.Minute)
		n.findsHonest()
	})
}

// No crossing relates the origin's new era to the one of its import point.
func TestAnOriginThatStartedAfreshIsSummarised(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(30 * time.Second)
		origin, n := w.apart(10, 100)
		for _, m := range n.stores {
			for p := range record.Partitions {
				m.Store.Advance(origin.name, record.Partition(p), store.Point{Era: record.NewEra(time.Now().Add(time.Hour), 0), MS: 1}, true)
			}
		}
		w.cut(origin, n, memnet.Whole)
		time.Sleep(10 * time.Second)
		if point := n.status().Imports[origin.name]; !point.Summary || point.PictureAsOf == nil || point.PictureAsOf.After(origin.now()) {
			w.Errorf("%+v", point)
		}
		n.merges(origin, time.Minute)
	})
}

func TestASummaryThatSavesLittleIsDeclined(t *testing.T) {
	inWorld(t, func(w *world) {
		w.between = memnet.Path{Delay: 300 * time.Millisecond, BytesPerSecond: 8 << 10, Fair: true}
		origin, n := w.apart(1, 0)
		random, records := rand.New(rand.NewPCG(1, 1)), slices.Repeat([]record.Record{origin.report("crew", 2, "road/1", "")}, 5000)
		for i := range records {
			records[i].Attribute, records[i].Seq = fmt.Sprint("gauge-", i), uint64(1000+i)
			records[i].Value = record.TextValue(fmt.Sprint(random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()))
		}
		origin.save(records...)
		time.Sleep(10 * time.Second)
		w.cut(origin, n, memnet.Whole)
		n.merges(origin, 2*time.Minute)
		var fetched int64
		for _, m := range n.stores {
			fetched += m.Store.Stats().SummaryBytes
		}
		if fetched == 0 || fetched > 2000 {
			w.Errorf("%d bytes of summary were fetched, for what should be an empty tier and a refusal", fetched)
		}
	})
}

func TestARevocationAtTheOriginRenewsItsSummary(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(time.Minute)
		origin, n := w.apart(40, 1000)
		_, err := origin.api().Enrol(w.Context(), client.Enrolment{Name: "crew-3", Authority: "crew-3", Level: treaty.ExampleLevel(origin.name, 3)})
		w.must(err)
		w.cut(origin, n, memnet.Whole)
		w.await(10*time.Second, n.pictured(origin))
		_, err = origin.api().RevokeAs(w.Context(), client.Revocation{Name: "crew-3", Disclose: true})
		w.must(err)
		w.await(10*time.Second, func() error {
			if !n.stores[0].Board.State().SourceRevoked(origin.name, "crew-3") {
				return fmt.Errorf("the revocation has not crossed")
			}
			return nil
		})
		w.await(30*time.Second, n.pictured(origin))
		n.merges(origin, 2*time.Minute)
		n.findsHonest()
	})
}

func TestThreeNetworksSummariseForEachOther(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(time.Minute)
		a, b, c := w.found("norvale", 3), w.found("tessaly", 3), w.found("aldmoor", 3)
		pairs := [][2]*network{{a, b}, {b, c}, {c, a}}
		for _, pair := range pairs {
			w.link(pair[0], pair[1])
			w.cut(pair[0], pair[1], memnet.Reset)
		}
		w.boot()
		a.storm(20, 500)
		b.save(b.report("engineer", 3, "road/b", "closed"))
		time.Sleep(10 * time.Second)
		pictured := []func() error{b.pictured(a), c.pictured(a)}
		for _, pair := range pairs {
			w.cut(pair[0], pair[1], memnet.Whole)
		}
		w.await(10*time.Second, pictured[0])
		w.await(10*time.Second, pictured[1])
		if f := c.fact("road/b"); !f.Hazard || !f.Imports[b.name].Summary {
			w.Errorf("%s %+v", f.Sentence, f.Imports)
		}
		for _, n := range w.networks {
			w.await(2*time.Minute, n.holds(counts{a.name: 500, b.name: 1}))
		}
		c.merges(a, time.Minute)
		c.findsHonest()
	})
}

func TestAFalseSummaryIsFoundOut(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(20 * time.Second)
		origin, n := w.apart(40, 1000)
		origin.save(origin.report("engineer", 3, "bridge/hidden", "closed"))
		time.Sleep(10 * time.Second)
		for _, m := range origin.stores {
			m.Store.Falsify(func(r *record.Record) {
				if r.Thing == "bridge/hidden" {
					r.Value = record.TextValue("open")
				}
			})
		}
		w.cut(origin, n, memnet.Whole)
		time.Sleep(10 * time.Second)
		if f := n.fact("bridge/hidden"); !f.Clear || !f.OnSummary() {
			w.Fatalf("the lie was not told: %s", f.Sentence)
		}
		n.merges(origin, time.Minute)
		w.must(n.alarmed(`Of "bridge/hidden" "status"`)())
		if f := n.fact("bridge/hidden"); !f.Hazard {
			w.Error(f.Sentence)
		}
	})
}

func TestARulingOnASummaryHolds(t *testing.T) {
	for _, how := range []string{"after asking for records", "on the summary's digest", "with the link down"} {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.lingering(time.Minute)
				origin, n := w.apart(40, 1000)
				origin.save(origin.report("engineer", 3, "road/a", "closed"))
				time.Sleep(10 * time.Second)
				token, err := n.api().Enrol(w.Context(), client.Enrolment{Name: "chief", Authority: "roads", Level: treaty.ExampleLevel(n.name, 4), Role: trust.RoleOfficer})
				w.must(err)
				officer, options := n.client(token, n.stores...), []client.ReadOption{}
				w.cut(origin, n, memnet.Whole)
				w.await(10*time.Second, n.pictured(origin))
				switch how {
				case "after asking for records":
					options = append(options, client.Records())
				case "with the link down":
					w.cut(origin, n, memnet.Reset)
					time.Sleep(10 * time.Second)
				}
				seen, err := officer.Fact(w.Context(), "road/a", "status", options...)
				if w.must(err); seen.OnSummary() == (len(options) > 0) {
					w.Errorf("the officer read %+v", seen.Imports)
				}
				ruled, err := officer.Rule(w.Context(), client.Decision{
					Thing: "road/a", Attribute: "status", Value: new(record.TextValue("open")), Reason: "inspected", Seen: seen.InputsDigest,
				})
				w.must(err)
				holds := how != "with the link down"
				if ruled.Clear != holds || (ruled.Warning == "") != holds || !n.status().OnSummary() {
					w.Errorf("%+v", ruled)
				}
				w.cut(origin, n, memnet.Whole)
				n.merges(origin, 3*time.Minute)
				if f := n.fact("road/a"); f.Clear != holds {
					w.Error(f.Sentence)
				}
			})
		})
	}
}
