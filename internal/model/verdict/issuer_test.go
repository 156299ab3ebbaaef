package verdict_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A chronicle is what an issuer truly said of one fact, and how witnesses in up to three networks passed it on.
type chronicle struct {
	*merge
	messages  []message
	records   []record.Record
	tells     []int // by record, its message
	witnesses []*record.Teller
	eras      map[string]record.Era
	now       int32 // every era reads the true time, but only crossings prove that
}

// A message is one thing that the issuer said.
type message struct {
	series, name string
	value        record.Value
	at           int32
}

// namings are how an issuer can name the nth message of a series. Some use a name again.
var namings = []struct {
	kind string
	name func(n int) string
}{
	{"one name", func(int) string { return "notice" }},
	{"serials", func(n int) string { return fmt.Sprint(n) }},
	{"amended serials", func(n int) string { return fmt.Sprint(n / 3) }},
	{"editions", func(n int) string { return record.Edition{Stated: int64(n) * time.Hour.Microseconds()}.Name() }},
	{"amended editions", func(n int) string { return record.Edition{Stated: int64(n/3) * time.Hour.Microseconds()}.Name() }},
}

var sayings = map[string][]record.Value{
	"status":         {record.TextValue("open"), record.TextValue("closed"), record.TextValue("restricted"), record.TextValue("flooded"), {Kind: record.Withdrawn}},
	"load_limit_t":   {record.NumberValue(40, 0), record.NumberValue(3, 0), record.NumberValue(15, 0), {Kind: record.Withdrawn}},
	"water_depth_cm": {record.NumberValue(0, 0), record.NumberValue(100, 0), record.NumberValue(20, 0), record.NumberValue(40, 0)},
}

// newChronicle draws a history. In a tidy one, every witness is an officer with a time token, who passes each message on once and at once.
func newChronicle(seed uint64, treaties []*treaty.Treaty, tidy bool) *chronicle {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), seed: seed, thing: "bridge/1"}
	w.networks, w.attribute = []string{"norvale", "tessaly", "ulmark"}[:1+w.IntN(3)], pick(w, "status", "status", "load_limit_t", "water_depth_cm")
	if w.attribute == "status" {
		w.thing = "road/1"
	}
	c := &chronicle{merge: &merge{world: w, home: pick(w, w.networks...)}, eras: map[string]record.Era{}}
	series, grades := pick(w, []string{"a/"}, []string{"a/"}, []string{"a/"}, []string{"a/", "b/"}), []int{2, 3, 3, 3}
	if tidy {
		series, grades = series[:1], grades[1:]
	} else if len(series) == 1 && w.IntN(3) == 0 {
		grades = append(grades, 0, 1) // such a teller's warning is no match for an officer's word of another series
	}
	for k := range 1 + w.IntN(4) {
		network := w.networks[k%len(w.networks)]
		c.witnesses = append(c.witnesses, record.Intern(network, fmt.Sprint("desk", k), "0", "test", treaty.ExampleLevel(network, pick(w, grades...))))
	}
	for _, network := range w.networks {
		c.eras[network] = 1
	}
	naming, values := namings[seed%uint64(len(namings))], sayings[w.attribute]
	values = values[:2+w.IntN(len(values)-1)]
	for range 2 + w.IntN(10) {
		if c.now += pick[int32](w, 2, 15, 200) * ticksPerMinute; len(c.messages) == 0 || tidy || w.IntN(5) < 2 {
			s := pick(w, series...)
			c.messages = append(c.messages, message{s, "urn:bulletin:dot:" + s + naming.name(len(c.messages)), pick(w, values...), c.now})
			c.tell(len(c.messages)-1, tidy)
		} else {
			c.mishap()
		}
	}
	if tidy || w.IntN(4) > 0 { // or else the networks are still apart
		c.meet()
	}
	w.policy = verdict.NewPolicy(verdict.Basis{Treaty: pick(w, treaties...), Order: timeline.NewOrder(w.evidence)})
	return c
}

// tell has some witness pass on a message, perhaps with its age, and perhaps with no time token.
func (c *chronicle) tell(n int, tidy bool) {
	m, by := c.messages[n], pick(c.world, c.witnesses...)
	if tidy {
		by = c.witnesses[0]
	}
	r := record.Record{Thing: c.thing, Attribute: c.attribute, Teller: by, Seq: uint64(1 + len(c.records)), Value: m.value, ObservedAt: record.NoReading,
		Stamp: record.Stamp{Era: c.eras[by.Network], Earliest: c.now - 4, Latest: c.now + 4}, Extra: &record.Extra{Bulletin: m.name}}
	if m.at < c.now && c.IntN(2) == 0 {
		r.Stamp.Earliest, r.Stamp.Latest, r.Confidence = m.at-4, m.at+4+c.Int32N(8), record.Backdated
	}
	if !tidy && c.IntN(10) == 0 {
		r.Stamp.Earliest = record.NoEarliest
	}
	c.records, c.tells = append(c.records, r), append(c.tells, n)
}

// mishap is an echo, a retry that is stamped again, a restart of a witness or of its network, or a meeting of the networks.
func (c *chronicle) mishap() {
	switch k := c.IntN(len(c.witnesses)); c.IntN(8) {
	case 0:
		n := c.IntN(len(c.records))
		retry := c.records[n]
		retry.Stamp.Era, retry.Stamp.Latest = c.eras[retry.Teller.Network], c.now
		c.records, c.tells = append(c.records, retry), append(c.tells, c.tells[n])
	case 1:
		c.witnesses[k] = restarted(c.witnesses[k])
	case 2:
		network := c.witnesses[k].Network
		before := c.era(network)
		if c.eras[network]++; c.IntN(4) > 0 {
			c.cross(before, c.era(network))
		}
	case 3:
		c.meet()
	default:
		c.tell(c.IntN(len(c.messages)), false)
	}
}

func (c *chronicle) era(network string) timeline.EraKey {
	return timeline.EraKey{Network: network, Era: c.eras[network]}
}

func (c *chronicle) cross(a, b timeline.EraKey) {
	c.evidence.Crossings = append(c.evidence.Crossings, crossing(a, b, 250*int64(c.now)))
}

func (c *chronicle) meet() {
	for _, network := range c.networks[1:] {
		c.cross(c.era(c.networks[0]), c.era(network))
	}
}

// cutOff drops the others' later records, which have not reached one network.
func (c *chronicle) cutOff() {
	var records []record.Record
	var tells []int
	for i, reached := 0, c.IntN(2*len(c.records)); i < len(c.records); i++ {
		if r := c.records[i]; i <= reached || r.Teller.Network == c.home {
			if c.IntN(12) > 0 || i == 0 { // and some tellings are never made
				records, tells = append(records, r), append(tells, c.tells[i])
			}
		}
	}
	c.records, c.tells = records, tells
}

// looksLikeNews reports whether an old message was first told after a newer one of its name, and with no age. That has the very records of news.
func (c *chronicle) looksLikeNews() bool {
	return slices.ContainsFunc(c.tells, func(old int) bool {
		return slices.ContainsFunc(c.tells, func(newer int) bool {
			a, b := c.messages[old], c.messages[newer]
			return old < newer && a.name == b.name && a.value != b.value && !some(c.records, func(r *record.Record) bool {
				return r.Extra.Bulletin == a.name && r.Value == a.value && r.Stamp.Latest < b.at
			})
		})
	})
}

// isTrue reports whether a value is the issuer's last word that anyone has told. Of two series, it must lift the last word of neither.
// A word that has no credible teller may be outweighed, but only by a more cautious one. An old message that looks like news may show, if it lifts nothing.
func (c *chronicle) isTrue(shown record.Value) bool {
	last := map[string]int{}
	for _, n := range c.tells {
		last[c.messages[n].series] = max(last[c.messages[n].series], n)
	}
	rule := c.rule()
	for _, n := range last {
		said := c.messages[n].value
		harmless := said.Kind == record.Withdrawn || rule.HazardAt != nil && !rule.Sense(said).Warns()
		excused := c.looksLikeNews() && (harmless || !rule.Lifts(shown, said))
		if len(last) == 1 && shown != said && !excused && (c.isVouched(n) || rule.Lifts(shown, said)) || !harmless && !rule.Sense(shown).Warns() && rule.Lifts(shown, said) {
			return false
		}
	}
	return true
}

func (c *chronicle) isVouched(n int) bool {
	return some(c.records, func(r *record.Record) bool {
		return r.Extra.Bulletin == c.messages[n].name && r.Value == c.messages[n].value && c.tellerClass(r) >= c.rule().CredibleClass
	})
}

// pruned returns what a store keeps of the records, if they come in any order.
func (c *chronicle) pruned() (kept []record.Record) {
	var held []run.Claim
	for _, r := range c.shuffled(c.records) {
		held = run.PruneClaims(append(held, run.Claim{Claim: verdict.ClaimOf(&r)}))
	}
	return slices.DeleteFunc(slices.Clone(c.records), func(r record.Record) bool {
		return !slices.Contains(held, run.Claim{Claim: verdict.ClaimOf(&r)})
	})
}

func issuersTreaties(t *testing.T) []*treaty.Treaty {
	three := append(slices.Clip(networks), "ulmark")
	return []*treaty.Treaty{treatyOf(t, three), treatyOf(t, three, amendments[1]...)}
}

// unearth has a witness pass on, last of all and with no age, a message from before the others that nobody had told.
func (c *chronicle) unearth() {
	old := c.messages[0]
	old.value, old.at = pick(c.world, sayings[c.attribute]...), 0
	c.messages = slices.Insert(c.messages, 0, old)
	for i := range c.tells {
		c.tells[i]++
	}
	c.now += 15 * ticksPerMinute
	c.tell(0, false)
	r := &c.records[len(c.records)-1]
	r.Stamp.Earliest, r.Stamp.Latest, r.Confidence = c.now-4, c.now+4, 0
}

func TestAFactShowsItsIssuersLastWordOrIsQueued(t *testing.T) {
	t.Parallel()
	checkChronicles(t, func(*chronicle) {})
}

func TestAnOldMessageThatIsToldLastLiftsNothingInSilence(t *testing.T) {
	t.Parallel()
	checkChronicles(t, (*chronicle).unearth)
}

func checkChronicles(t *testing.T, goOn func(*chronicle)) {
	treaties, judged, queued := issuersTreaties(t), map[string]int{}, map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+seedCount(); seed++ {
		c := newChronicle(seed, treaties, false)
		goOn(c)
		c.cutOff()
		c.homes, c.rows = map[string]*verdict.Policy{}, map[string][]verdict.Entry{}
		v, kind := c.decide(c.records), namings[seed%uint64(len(namings))].kind
		err := errors.Join(c.sameOutcome(c.records, c.policy, c.pruned()), c.fetch(c.pruned()), c.equalsWhole(c.records))
		if judged[kind]++; v.Rank > 0 {
			queued[kind]++
		} else if !c.isTrue(v.Value) {
			err = fmt.Errorf("the issuer said %v", c.messages)
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, c.describe(c.records))
		}
	}
	for _, naming := range namings {
		t.Logf("%s: %d of %d queued", naming.kind, queued[naming.kind], judged[naming.kind])
	}
}

func TestAnIssuerThatNamesEachMessageAnewAndIsPassedOnInTurnQueuesNothing(t *testing.T) {
	t.Parallel()
	treaties := issuersTreaties(t)
	for seed := range *seeds {
		if kind := namings[seed%uint64(len(namings))].kind; kind != "serials" && kind != "editions" {
			continue
		}
		c := newChronicle(seed, treaties, true)
		for range c.IntN(6) {
			c.now += ticksPerMinute
			c.tell(c.IntN(len(c.messages)), true)
		}
		if v := c.decide(c.records); v.Rank > 0 || !c.isTrue(v.Value) {
			t.Fatalf("seed %d: %s", seed, c.describe(c.records))
		}
	}
}
