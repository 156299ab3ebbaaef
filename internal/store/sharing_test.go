package store_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/federation/catalog"
	"example.org/entente/internal/federation/fetch"
	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/format/inventory"
	"example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/store"
	"example.org/entente/internal/testkit/memnet"
)

// secretSource makes every report that the excluded network must never see.
const secretSource = "grid-control"

func (n *network) share(kind string, with ...string) {
	n.Helper()
	rule, err := n.operator.ShareRule(kind, with)
	n.must(err)
	n.must(n.operator.Share(rule))
	n.publish(n.operator.State.ShareRules()...)
}

// confide closes some things. It takes no numbers from the other sources.
func (n *network) confide(things ...string) {
	n.Helper()
	defer func(seq uint64) { n.seq = seq }(n.seq)
	var records []record.Record
	for _, thing := range things {
		records = append(records, n.report(secretSource, 4, thing, "closed"))
	}
	n.save(records...)
}

// written counts the places in a network's shared logs, copies included.
func (n *network) written() int { return frontier.Count(n.ownSpans()) }

func (n *network) ownSpans() []frontier.Span {
	v, _, err := store.ArchivesOf(n.stores[0].Store).Catalog.Taker.Take(n.Context(), inventory.Own)
	n.must(err)
	return v.Spans
}

// content returns what a network holds and shows, without the times. It fails if any of that is secret.
func (n *network) content() (lines []string) {
	n.Helper()
	n.must(n.api().Observations(n.Context(), func(o *client.Saved) error {
		lines = append(lines, fmt.Sprintln(o.Network, o.Source, o.Seq, o.Thing, o.Value))
		return nil
	}))
	page, err := n.api().Facts(n.Context(), client.Limit(10_000))
	n.must(err)
	for _, f := range page.Facts {
		if lines = append(lines, fmt.Sprintln(f.Thing, f.Value, f.Partial)); f.Source == secretSource {
			n.Fatalf("%s shows %+v", n.name, f)
		}
	}
	if i := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, secretSource) }); i >= 0 {
		n.Fatalf("%s holds %s", n.name, lines[i])
	}
	slices.Sort(lines)
	return lines
}

func (n *network) marks(thing string, partial bool) func() error {
	return func() error {
		f, err := n.api().Fact(n.Context(), thing, "status")
		if err == nil && (f.Partial != partial || f.Partial && f.Clear) {
			return fmt.Errorf("%s says: %s", n.name, f.Sentence)
		}
		return err
	}
}

// A sharingStory is a triangle in which no closure is ever taken back.
type sharingStory struct {
	*world
	origin, trusted, excluded *network
	closures                  []closure
}

type closure struct {
	origin, thing string
	by            time.Time
}

func (s *sharingStory) closed(n *network, things ...string) {
	for _, thing := range things {
		s.closures = append(s.closures, closure{n.name, thing, n.now()})
	}
}

// check fails if a network shows as clear what was closed before its picture point.
func (s *sharingStory) check() {
	s.Helper()
	for _, n := range s.networks {
		page, err := n.api().Facts(s.Context(), client.Limit(10_000))
		s.must(err)
		for _, f := range page.Facts {
			for _, c := range s.closures {
				if at := page.Imports[c.origin].PictureAsOf; f.Clear && f.Thing == c.thing && at != nil && at.After(c.by) {
					s.Fatalf("%s shows %s as clear as of %v, though %s had closed it by %v", n.name, f.Thing, at, c.origin, c.by)
				}
			}
		}
	}
}

func (s *sharingStory) cutAll(cut memnet.Cut) {
	s.cutRow([]*network{s.origin, s.trusted, s.excluded, s.origin}, cut)
}

// tellSharingStory returns what the excluded network ends with. Substations are never its to see, and the rule for depots keeps changing.
func tellSharingStory(w *world, seed uint64, secrets int) []string {
	rng, s := rand.New(rand.NewPCG(seed, 49)), &sharingStory{world: w}
	if seed%2 == 0 {
		w.lingering(6 * time.Second)
	}
	s.trusted, s.origin, s.excluded = w.triangle()
	const things = 12
	open := func(n *network, kinds ...string) {
		var records []record.Record
		for i := range things * len(kinds) {
			records = append(records, n.report("crew", 2, fmt.Sprint(kinds[i/things], "/", i%things), "open"))
		}
		n.save(records...)
	}
	confide := func(turn int) {
		for i := range secrets {
			some := []string{fmt.Sprint("substation/", (turn+i)%things), fmt.Sprint("Substation/hidden-", turn, "-", i)}
			s.origin.confide(some...)
			s.closed(s.origin, some...)
		}
	}
	open(s.excluded, "substation", "depot", "bridge")
	open(s.origin, "substation", "road")
	w.await(time.Minute, s.excluded.imported(s.origin, s.origin.now()))
	s.cutAll(memnet.Reset)
	open(s.origin, "depot", "bridge")
	confide(0) // into mixed logs
	s.origin.share("substation", s.trusted.name)
	s.trusted.share("substation", s.origin.name)

	for turn := 1; turn < 30; turn++ {
		order, odd := rng.Perm(3), rng.IntN(3)
		a, b := w.networks[order[0]], w.networks[order[1]]
		switch step := rng.IntN(10); {
		case step < 3:
			thing := fmt.Sprint([]string{"depot/", "depot/", "bridge/"}[odd], rng.IntN(things))
			s.origin.save(s.origin.report("engineer", 4, thing, "closed"))
			s.closed(s.origin, thing)
			confide(turn)
		case step < 7:
			w.cut(a, b, []memnet.Cut{memnet.Reset, memnet.Whole, memnet.Whole}[odd])
		case step < 8:
			file := a.carryOut(b, odd == 0)
			for _, block := range blocksOf(w, file) {
				set, err := block.Open()
				if w.must(err); b == s.excluded && slices.ContainsFunc(set.Records, func(r record.Record) bool { return r.Teller.Source == secretSource }) {
					w.Fatalf("the drive of %s has a secret in %s", a.name, block.Span)
				}
			}
			b.carryIn(file)
		default:
			s.origin.share("depot", []string{"all", "all", "nobody"}[(odd+turn)%3])
		}
		for range 1 + rng.IntN(3) {
			time.Sleep(time.Duration(rng.IntN(3000)) * time.Millisecond)
			s.check()
		}
		s.excluded.content()
	}

	s.cutAll(memnet.Whole)
	s.origin.share("depot", "all")
	for _, n := range []*network{s.trusted, s.excluded} {
		w.await(2*time.Minute, n.imported(s.origin, s.origin.now()))
		w.await(time.Minute, n.marks("depot/0", false))
		w.await(time.Minute, n.marks("substation/0", n == s.excluded))
		w.must(n.quiet("contradict")())
	}
	s.check()
	w.await(time.Minute, onePicture(s.origin, s.trusted))
	return s.excluded.content()
}

// sharingSeeds returns a range of seeds, or that which SHARING_SEEDS names, such as 100-199.
func sharingSeeds(t *testing.T, usual string) (seeds []uint64) {
	var first, last uint64
	if _, err := fmt.Sscanf(cmp.Or(os.Getenv("SHARING_SEEDS"), usual), "%d-%d", &first, &last); err != nil || last < first {
		t.Fatal("SHARING_SEEDS must be a range, such as 100-199")
	}
	for seed := first; seed <= last; seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

func TestTwoWorldsThatDifferInRestrictedReportsLookAlikeToTheExcluded(t *testing.T) {
	t.Parallel()
	for _, seed := range sharingSeeds(t, "0-1") {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var contents [2][]string
			t.Cleanup(func() {
				if !t.Failed() && !slices.Equal(contents[0], contents[1]) {
					t.Errorf("without secrets it has\n%v\nand with them\n%v", contents[0], contents[1])
				}
			})
			for i := range contents {
				t.Run(fmt.Sprint(2*i, " secrets"), func(t *testing.T) {
					inWorld(t, func(w *world) { contents[i] = tellSharingStory(w, seed, 2*i) })
				})
			}
		})
	}
}

func TestKillsWhileARuleIsAppliedToHistoryLoseNothing(t *testing.T) {
	t.Parallel()
	for _, seed := range sharingSeeds(t, "1-1") {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { killWhileCopying(t, seed) })
	}
}

func killWhileCopying(t *testing.T, seed uint64) {
	inWorld(t, func(w *world) {
		const reports = 6000
		origin, excluded := w.pair(3)
		w.await(time.Minute, excluded.imported(origin, time.Time{}))
		w.cut(origin, excluded, memnet.Reset)
		origin.storm(600, reports)
		origin.confide("substation/1", "substation/2", besides("road/0", "substation"))
		before, saved := origin.status(), origin.now()
		origin.share("substation", "nobody")
		w.cut(origin, excluded, memnet.Whole)

		rng, midway := rand.New(rand.NewPCG(seed, 49)), 0
		for start, held := time.Now(), int64(0); held < reports; {
			for copied := origin.written(); origin.written() == copied && time.Since(start) < 10*time.Minute && excluded.holds(counts{origin.name: reports})() != nil; {
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(time.Duration(rng.IntN(150_000)) * time.Microsecond)
			if rng.IntN(3) > 0 {
				origin.cutPower()
			} else {
				m := origin.stores[rng.IntN(3)]
				m.disk.CutPower()
				m.stop()
				origin.launch(m, origin.operator.State.Documents())
			}
			if now := origin.status(); now.HoldingsDigest != before.HoldingsDigest || now.PictureDigest != before.PictureDigest || !maps.Equal(now.Observations, before.Observations) {
				w.Fatalf("home had %+v, and has %+v", before, now)
			}
			theirs := excluded.status()
			if held = theirs.Observations[origin.name]; held < reports {
				if at := theirs.Imports[origin.name].AsOf; at != nil && at.After(saved) || time.Since(start) > 10*time.Minute {
					w.Fatalf("it holds %d reports, as of %v", held, at)
				}
				midway++
			}
		}
		if w.Logf("%d kills came midway", midway); midway < 3 {
			w.Error("too few")
		}
		w.await(time.Minute, excluded.imported(origin, origin.now()))
		excluded.content()
	})
}

func TestARuleCopiesNothingThatItsPartnerHolds(t *testing.T) {
	inWorld(t, func(w *world) {
		w.lingering(20 * time.Second)
		origin, excluded := w.pair(3)
		origin.storm(20, 200)
		origin.save(origin.report("crew", 2, besides("road/0", "substation"), "open"))
		excluded.merges(origin, time.Minute)
		appended := origin.written()
		origin.share("substation", "nobody")
		w.await(10*time.Second, excluded.imported(origin, origin.now()))
		if time.Sleep(time.Minute); origin.written() != appended {
			w.Errorf("%d copies were made", origin.written()-appended)
		}

		// Its summaries are then made on a base that it may no longer fetch.
		w.cut(origin, excluded, memnet.Reset)
		origin.storm(20, 2000)
		pictured := excluded.pictured(origin)
		origin.confide(besides("road/2", "substation"))
		time.Sleep(10 * time.Second)
		w.cut(origin, excluded, memnet.Whole)
		w.await(15*time.Second, pictured)
		excluded.content()
		w.await(time.Minute, excluded.holds(counts{origin.name: 2201}))
		time.Sleep(time.Minute)
		excluded.findsHonest()
	})
}

func TestATrustedRelayPassesARestrictedKindOn(t *testing.T) {
	inWorld(t, func(w *world) {
		row := w.inARow(100, "norvale", "tessaly", "aldmoor", "brindle")
		origin, far, excluded := row[0], row[2], row[3]
		origin.share("substation", "tessaly", "aldmoor")
		row[1].share("substation", "norvale")
		far.share("substation", "norvale")
		origin.confide("substation/1")
		excluded.save(excluded.report("crew", 3, "substation/1", "open"))
		w.cutRow(row, memnet.Whole)
		for _, n := range row[1:] {
			w.await(2*time.Minute, n.imported(origin, origin.now()))
		}
		if w.must(excluded.marks("substation/1", true)()); !far.fact("substation/1").Hazard || excluded.status().Observations[origin.name] != 101 {
			w.Errorf("%s; the excluded network has %v", far.fact("substation/1").Sentence, excluded.content())
		}
	})
}

func TestAnExcludedPartnerGetsNothingByAskingForIt(t *testing.T) {
	inWorld(t, func(w *world) {
		trusted, origin, excluded := w.triangle()
		w.cutRow([]*network{origin, excluded, trusted}, memnet.Reset)
		origin.confide("substation/1")
		origin.share("substation", trusted.name)
		trusted.share("substation", origin.name)
		origin.confide("substation/1", besides("substation/1", "substation/x"))
		w.await(time.Minute, trusted.marks("substation/1", false))
		w.cutRow([]*network{origin, excluded, trusted}, memnet.Whole)
		w.await(2*time.Minute, excluded.imported(origin, origin.now()))

		own := origin.ownSpans()
		if !slices.ContainsFunc(own, func(s frontier.Span) bool { return s.Log.Lane.Kind() == 0 }) ||
			!slices.ContainsFunc(own, func(s frontier.Span) bool { return s.Log.Lane == frontier.Bulk }) {
			w.Fatalf("it holds %v", own)
		}
		key := summarysync.Key{Origin: origin.name, Partition: record.PartitionOf("substation/1")}
		s := excluded.stores[0].Store
		fetcher := fetch.NewClient(s.Board, s.Routes, s.Budget)
		for _, asked := range []*network{origin, trusted} {
			to := s.Routes.Endpoint(excluded.gateway.name, asked.name, "")
			w.must(fetcher.Blocks(w.Context(), to, own, func(blocks []block.Block) error {
				for _, b := range blocks {
					w.Errorf("%s sent %s", asked.name, b.Span)
				}
				return nil
			}))
			seals, err := fetch.CallSeal.Call(w.Context(), to, fetch.SealRequest{Spans: own, Hops: 2})
			if w.must(err); slices.ContainsFunc(seals, func(seal *block.Seal) bool { return seal != nil }) {
				w.Errorf("%s gave a seal", asked.name)
			}
			for _, scope := range []summarysync.Scope{{Key: key, New: own}, {Key: key, Base: own, Asks: []summary.Ask{{Thing: "substation/1"}}}} {
				requests := []summarysync.Request{{Scope: scope, Tiers: summarysync.All, Most: summarysync.MostBody}}
				w.must(fetcher.Pieces(w.Context(), to, requests, nil, func(_ int, _ summarysync.Signed, declined error) error {
					if declined == nil {
						w.Errorf("%s made a summary of %+v", asked.name, scope)
					}
					return nil
				}))
			}
			for _, of := range []inventory.Subject{{Network: origin.name}, {Network: origin.name, Scope: inventory.Entrusted}, catalog.SharedOf(origin.name), catalog.SharedOf(trusted.name)} {
				time.Sleep(6 * time.Second)
				update, err := catalog.Call.Call(w.Context(), to, catalog.Request{Subject: of})
				if w.must(err); (update == nil) != (of.Scope == inventory.Entrusted) {
					w.Fatalf("of %+v, %s gave %v", of, asked.name, update)
				} else if update == nil {
					continue
				}
				v, err := (&inventory.Inventory{Subject: of}).Apply(update)
				if w.must(err); slices.ContainsFunc(v.Spans, func(s frontier.Span) bool {
					return origin.state().Sharing().Access(s.Log, excluded.name) == sharing.Omitted
				}) {
					w.Errorf("%s listed %v", asked.name, v.Spans)
				}
			}
		}
	})
}
