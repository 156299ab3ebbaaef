package sim

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// Officers link ids, part them and rule on them, and operators withhold a kind and move partitions, while the stores are in trouble.
// Every list, feed and webhook must agree with single reads, and a closure that nobody opposes must never leave any of them.
func TestLinkedIDsUnderFaults(t *testing.T) {
	eachSeed(t, "1-2", func(w *world) {
		r := w.random
		if r.IntN(2) == 0 {
			w.runs = tinyRuns
		}
		if r.IntN(3) == 0 {
			w.summariseAlways(between(r, 0, 15*time.Second))
		}
		hooks := &receiver{w: w, heard: map[string]*hookState{}}
		w.outside = hooks
		w.build(oneOf(r, pair, pair, pair, ring, chain), oneOf(r, small, small, shape{5, 3, 1}, shape{6, 3, 2}, shape{5, 5, 1}))
		s := newLinkStory(w)
		s.begin(hooks)

		kinds := slices.Clone(faults)
		r.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		kinds = append(kinds[:oneOf(r, 1, 4, len(kinds))], faults[0], fault{"cut link", elsewhere, cutLink})
		first, reshapes := w.networks[0], r.IntN(3) == 0
		stop := s.watch()
		for step := 0; step < 14 && !w.t.Failed(); step++ {
			if r.IntN(2) == 0 {
				w.inflict(oneOf(r, kinds...), oneOf(r, first, oneOf(r, w.networks...)), between(r, 0, oneOf(r, time.Second, 8*time.Second)))
			}
			if reshapes && r.IntN(5) == 0 {
				first.reshape(first.anyReshaping())
			}
			for range 1 + r.IntN(3) {
				oneOf(r, s.report, s.report, s.report, s.link, s.link, s.link, s.link, s.rule, s.share)()
			}
			w.sleep(between(r, 0, oneOf(r, 10*time.Millisecond, 2*time.Second)))
			n := oneOf(r, first, oneOf(r, w.networks...))
			if _, err := s.compare(n, n.allStores(), false); err != nil {
				w.note("not compared", "network", n.name, "why", err)
			}
		}
		w.faults.Wait()
		stop()
		s.end(hooks)
	})
}

// A linkStory is some families of ids, each of which may be one thing, and those who follow them.
type linkStory struct {
	*world
	families [][]string
	closed   []string // one id of each of the first families, on which nobody reports anything else
	seq      uint64
	rules    *sharing.Rules
	edits    map[*network][][]byte
	follows  map[*network][]*follower
	compared int
}

// withheldKind is the one that sharing rules name.
const withheldKind = "depot"

func newLinkStory(w *world) *linkStory {
	s := &linkStory{world: w, edits: map[*network][][]byte{}, follows: map[*network][]*follower{}}
	const unopposed = 2
	for i, kind := range []string{"road", "bridge", "road", "bridge", withheldKind} {
		number := w.random.IntN(1e4)
		// The last two are a twin of the first, and an id on which nobody reports.
		family := []string{fmt.Sprintf("%s/NV-%d", kind, number), fmt.Sprintf("%s/tg-%d", kind, w.random.IntN(1e4)), fmt.Sprintf("%s/Ald %d", kind, w.random.IntN(1e4))}
		family = append(family, fmt.Sprintf("%s/nv-%d", kind, number), fmt.Sprintf("%s/map-%d", kind, w.random.IntN(1e4)))
		if s.families = append(s.families, family); i < unopposed {
			s.closed = append(s.closed, family[i])
		}
	}
	return s
}

// begin closes what stays closed, and agrees most families' first two ids.
func (s *linkStory) begin(hooks *receiver) {
	for i, id := range s.closed {
		s.must(s.send(s.networks[i], "patrol", client.Observation{Thing: id, Attribute: "status", Value: client.Text("closed")}))
	}
	for _, family := range s.families {
		if s.random.IntN(4) > 0 {
			s.say(s.networks, "same", family[0], family[1])
		}
	}
	for range 6 {
		s.report()
	}
	s.must(s.await(promised, s.sameDigests))
	hooks.unopposed = s.closed
	for _, n := range s.networks {
		s.follows[n] = s.newFollowers(n)
		for _, on := range []string{"queue", "hazard"} {
			hook := client.Webhook{Name: on, On: on, URL: "https://hooks.example/", Secret: client.NewSecret(), EverySeconds: 1, HomeOnly: true, Nonce: on}
			s.must(s.await(time.Minute, func() error { return n.operatorClient().SetWebhook(s.ctx, hook) }))
		}
	}
}

// send saves a report outside the history, whose checks take each id by itself.
func (s *linkStory) send(n *network, source string, o client.Observation) error {
	levels := treaty.ExampleLevels(n.name)
	c := n.client(trust.Claims{Role: trust.RoleSource, Name: source, Authority: source, Level: levels[len(levels)-2]}, n.allStores()...)
	now, err := c.Time(s.ctx)
	if err != nil {
		return err
	}
	s.seq++
	o.Seq = s.seq
	s.history.sendsOutside(n, 1)
	receipt, err := c.Report(s.ctx, &client.Batch{Header: client.Header{Boot: "b", TimeToken: now.Token, Exact: true}, Observations: []client.Observation{o}})
	if err == nil && receipt.Results[0].Error != "" {
		err = errors.New(receipt.Results[0].Error)
	}
	return err
}

// Each of these steps may fail, and may then still take effect at any time.

func (s *linkStory) report() {
	r := s.random
	at, i := r.IntN(len(s.networks)), r.IntN(len(s.families))
	o := client.Observation{Thing: s.families[i][oneOf(r, at, at, at, r.IntN(4))], Attribute: "status", Value: client.Text(oneOf(r, "open", "open", "closed", "restricted"))}
	switch luck := r.IntN(8); {
	case i < len(s.closed) || luck == 0:
		o.Attribute, o.Value = "water_depth_cm", client.Number(oneOf[int64](r, 0, 10, 60), 0)
	case luck == 1:
		o.Value, o.Withdrawn = client.Observation{}.Value, true
	}
	if !o.Withdrawn && r.IntN(3) == 0 {
		o.Location = json.RawMessage(fmt.Sprintf(`{"type":"Point","coordinates":[%d,50]}`, r.IntN(9)))
	}
	source := oneOf(r, "crew-1", "crew-2")
	err := s.send(s.networks[at], source, o)
	s.note("report", "network", s.networks[at].name, "source", source, "thing", o.Thing, "attribute", o.Attribute, "value", o.Value, "place", string(o.Location), "error", err)
}

func (s *linkStory) link() {
	r := s.random
	family, speakers := oneOf(r, s.families...), oneOf(r, s.networks, s.networks, []*network{oneOf(r, s.networks...)})
	order := oneOf(r, []int{0, 1}, r.Perm(3), r.Perm(len(family)))
	word := oneOf(r, "same", "same", "same", "same", "undo", "undo", "apart", "part")
	if s.say(speakers, word, family[order[0]], family[order[1]]); len(order) == 3 && word == "same" && r.IntN(2) == 0 {
		s.say(speakers, word, family[order[1]], family[order[2]])
		s.say(speakers, word, family[order[2]], family[order[0]])
	}
}

func (s *linkStory) say(speakers []*network, word, a, b string) {
	for _, n := range speakers {
		s.history.sendsOutside(n, 4) // see sameas.Records
		err := n.say(word, a, b)
		s.note(word, "network", n.name, "a", a, "b", b, "error", err)
	}
}

func (s *linkStory) rule() {
	r := s.random
	n, id := oneOf(r, s.networks...), oneOf(r, oneOf(r, s.families[len(s.closed):]...)[:3]...)
	f, err := n.registrar().Fact(s.ctx, id, "status")
	if err != nil {
		return
	}
	s.seq++
	s.history.sendsOutside(n, 2) // a second try may make a second
	d := client.Decision{Thing: id, Attribute: "status", Value: new(client.Text(oneOf(r, "open", "closed"))), Reason: fmt.Sprint("inspection ", s.seq), Seen: f.InputsDigest}
	_, err = n.registrar().Rule(s.ctx, d)
	s.note("rule", "network", n.name, "thing", id, "value", d.Value, "error", err)
}

func (s *linkStory) share() {
	_ = s.setSharing(oneOf(s.random, s.networks...), s.random.IntN(2) == 0) // it may reach only a minority
}

func (s *linkStory) setSharing(n *network, all bool) error {
	rule := s.rules.Next(n.name, withheldKind, all, nil)
	s.rules = s.rules.Supposing(n.name, rule)
	s.note("share", "network", n.name, "all", all)
	s.edits[n] = append(s.edits[n], metadata.NewShareRule(n.operator.Root, rule))
	return n.operatorClient().Publish(s.ctx, s.edits[n]...) // each names only the one before, which may have been lost
}

// watch has each network's lists and feeds read at any moment, until the function returned is called.
func (s *linkStory) watch() (stop func()) {
	done, ended := make(chan struct{}), make(chan struct{})
	for _, n := range s.networks {
		r, followers := s.fork(), s.newFollowers(n)
		s.follows[n] = append(s.follows[n], followers...)
		s.work.Go(func() {
			defer func() { ended <- struct{}{} }()
			for {
				select {
				case <-done:
					return
				case <-time.After(between(r, 0, 1500*time.Millisecond)):
					s.glance(r, n, followers)
				}
			}
		})
	}
	return func() {
		close(done)
		for range s.networks {
			<-ended
		}
	}
}

func (s *linkStory) glance(r *rand.Rand, n *network, followers []*follower) {
	reader := n.reader(oneOf(r, n.allStores()...))
	if r.IntN(2) == 0 {
		_ = oneOf(r, followers...).catchUp(reader) // it goes on later from where it stopped
	} else if page, err := reader.Facts(s.ctx, oneOf(r, client.Param("hazard", "true"), client.Limit(1000))); err == nil {
		s.keepsClosures(n.name+"'s list", rowsOf(page.Facts))
	}
}

// keepsClosures breaks a promise if some rows lack one that nobody has opposed.
func (s *linkStory) keepsClosures(whose string, shown rows) {
	for _, id := range s.closed {
		if f := shown[answer.Key{Thing: id, Attribute: "status"}]; !f.Hazard {
			s.history.broke("linked", "%s lacks the closure of %s, and has %s", whose, id, text(f))
		}
	}
}

// end shares everything again. Every store must then agree with itself, with its webhooks, and with every other.
func (s *linkStory) end(hooks *receiver) {
	for _, n := range s.networks {
		if s.rules != nil {
			s.must(s.await(2*time.Minute, func() error { return s.setSharing(n, true) }))
		}
	}
	if s.t.Failed() {
		return
	}
	if err := s.await(promised, func() error {
		for _, n := range s.networks {
			if err := cmp.Or(n.ready(), n.giveUpDestroyed(), n.lacksNoKind()); err != nil {
				return err
			}
		}
		return s.sameDigests()
	}); err != nil {
		s.history.broke("P2", "%s after healing, %v", promised, err)
	} else if err := s.await(time.Minute, func() error { return s.agreeAtRest(hooks) }); err != nil {
		s.history.broke("linked", "a minute after the digests agreed, %v", err)
	}
	s.t.Logf("%d rounds of answers were compared", s.compared)
}

// lacksNoKind says which kind a network has yet to catch up with.
func (n *network) lacksNoKind() error {
	status, err := n.reader(n.allStores()...).Status(n.w.ctx)
	if err != nil {
		return err
	}
	for origin, point := range status.Imports {
		if len(point.Partial) > 0 {
			return fmt.Errorf("%s still lacks some of %v from %s: %+v", n.name, point.Partial, origin, point)
		}
	}
	return nil
}

func (s *linkStory) agreeAtRest(hooks *receiver) error {
	var first rows
	for _, n := range s.networks {
		for _, m := range n.allStores() {
			singles, err := s.compare(n, []*machine{m}, true)
			if err != nil || s.t.Failed() {
				return err
			}
			if first == nil {
				first = singles
			}
			shared := func(f answer.Summary) bool { return !first[f.Key].HomeOnly && !singles[f.Key].HomeOnly }
			if d := cmp.Or(first.only(shared).differs(singles.only(shared)), hooks.differs(n, singles)); d != "" {
				return fmt.Errorf("at %s, %s", m.name, d)
			}
		}
	}
	return nil
}
