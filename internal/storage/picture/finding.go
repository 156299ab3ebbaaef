package picture

import (
	"cmp"
	"math"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A finding is a verdict, and what the picture notes about its inputs.
type finding struct {
	verdict.Verdict
	hash       uint64 // of the fact, the verdict and its inputs; zero with no claims
	news       uint64 // like hash, but blind to what is only said again and does not lead, and not to a summary
	inputs     uint32
	untold     uint32         // the repeats among them that no list counts
	lead       *record.Teller // or nil
	reportedBy uint32
	leadSeq    uint64
	leadEra    record.Era
	spansEras  bool
	homeOnly   bool // some claim is
	summarized bool // some claim is a summary's entry
	reveals    bool // some input is home-only
	withheld   *withholding
	leadClaim  int
	aliases    string
}

// outcome returns the parts of a row that one verdict gives.
func (f *finding) outcome() outcome {
	return outcome{
		value: f.Value, aliases: f.aliases, lead: f.lead, leadSeq: f.leadSeq, leadEra: f.leadEra, hash: f.hash, news: f.news, reportedBy: f.reportedBy,
		inputs: f.inputs - f.untold, rank: f.Rank, reasons: f.Reasons, rule: f.Rule, concern: f.Concern, due: f.Due,
		marks: mark(f.Rank > 0, isEscalated) | mark(f.spansEras, spansEras) | mark(f.Hazard, showsHazard) | mark(f.reveals, revealsHome) |
			mark(f.summarized, restsOnSummary) | mark(f.Concern == verdict.AllClear, showsClear),
	}
}

// weigh judges the fact. The finding's Inputs are valid until the workspace judges again.
func (b *workspace) weigh(policy *verdict.Policy) (f finding) {
	if len(b.entry.Claims) == 0 {
		b.authorities.clear()
		f.Value.Kind = record.Withdrawn
		b.receded = b.receded || b.cold.mapped
		return f
	}
	if f = b.find(policy, b.decide(policy)); !f.homeOnly && b.abroad == nil {
		return f
	}
	if b.hideAcknowledgements(f.Inputs) {
		f = b.find(policy, f.Verdict)
	}
	if withheld := b.withhold(policy, &f.Verdict, f.leadClaim); withheld != nil {
		f = b.find(policy, f.Verdict)
		f.withheld, f.reveals = withheld, true
	}
	return f
}

// find goes through the inputs of the verdict that was decided last.
func (b *workspace) find(policy *verdict.Policy, v verdict.Verdict) (f finding) {
	claims, key := b.entry.Claims, b.key()
	b.authorities.clear()
	f.Verdict = v
	b.inputs = f.Inputs
	f.spansEras = b.judge.Eras() > 1
	b.details = slices.Grow(b.details[:0], len(claims))[:len(claims)]
	inputs, details := f.Inputs[:len(claims)], b.details
	t := tally{first: math.MaxUint64}
	var echoes, echoSum uint64
	for i := b.addPlain(&t, 0); i < len(claims); i = b.addPlain(&t, i+1) {
		t.add(&details[i], &inputs[i], i, b.hashOf(&claims[i], &inputs[i]))
		c, isInput := &claims[i], inputs[i].Role.IsInput()
		f.homeOnly, f.summarized, f.reveals = f.homeOnly || c.HomeOnly, f.summarized || c.Marks != 0, f.reveals || c.HomeOnly && isInput
		if isInput || c.Marks.IsToken() {
			b.authorities.addTeller(c.Teller)
		}
		if isInput {
			echoes, echoSum = echoes+uint64(mark(c.Lineage == verdict.Repeat, 1)), echoSum+noNews(c.Lineage, inputs[i].Role, details[i].hash)
		}
	}
	if b.loan.aside != nil {
		b.billAsideLast(&t, inputs)
	}
	sum := t.sum
	f.inputs = t.inputs
	b.authorities.addKnown(t.authorities)
	for i := 0; i < len(claims) && len(policy.Kept) > 0; i++ {
		if policy.KeptFrom(&claims[i].Claim, inputs[i].Role) {
			f.homeOnly, f.reveals = true, true
		}
	}
	if c := &b.cold; c.mapped {
		b.receded = b.receded || !c.borne(&b.judge, b.claims)
		sum, f.inputs, echoes, echoSum = sum+c.sum, f.inputs+c.inputs, echoes+uint64(c.echoes), echoSum+c.echoSum
		for _, cited := range c.cited.all {
			if cited.inputs > 0 {
				b.authorities.addTeller(cited.teller)
			}
		}
	}
	lead := int(uint32(t.first))
	for i := lead + 1; i < len(claims); i++ {
		if details[i].billing == details[lead].billing && b.listing(i).compare(b.listing(lead)) < 0 {
			lead = i
		}
	}
	// A number that supports the value may only be within tolerance of it.
	if inputs[lead].Role == verdict.RoleOpposes || inputs[lead].Role == verdict.RoleSupports && claims[lead].Value != f.Value ||
		!inputs[lead].Role.Counted() && f.Status == verdict.Contested {
		lead = b.firstToSay(policy.Rule(key.Thing, key.Attribute), &f)
	}
	if inputs[lead].Role == verdict.RoleRepeat && f.Status != verdict.Unknown {
		lead = b.oldestRepeat(policy.Rule(key.Thing, key.Attribute), &f, lead)
	}
	if f.leadClaim = lead; f.Status != verdict.Unknown {
		echoSum -= noNews(claims[lead].Lineage, inputs[lead].Role, details[lead].hash) // a follower is told which input leads
		f.lead, f.reportedBy = claims[lead].Teller, uint32((run.LabelMS(claims[lead].Stamp)+999)/1000)
		f.leadSeq, f.leadEra = claims[lead].Seq, claims[lead].Stamp.Era
	}
	if key.Attribute == NameAttribute {
		f.aliases = b.aliases(&f.Verdict)
	}
	f.hash = hashVerdict(key, &f.Verdict, sum)
	if f.news = f.hash; echoes > 0 || echoSum != 0 {
		shown := 2 * min(echoes, countedEchoes)
		f.untold = uint32(echoes - min(echoes, countedEchoes))
		if f.reveals {
			shown++
		}
		f.news = hashVerdict(key, &f.Verdict, sum-echoSum+shown)
	}
	if f.summarized {
		f.news = ^f.news
	}
	return f
}

// A tally is what some inputs add up to.
type tally struct {
	inputs      uint32
	sum         uint64 // of their hashes
	first       uint64 // the least billing, above the place of the first claim that has it
	authorities uint64 // a bit for each AuthorityIndex that addPlain has met
}

// add takes claim i, and gives it its detail.
func (t *tally) add(d *detail, in *verdict.Input, i int, hash uint64) {
	if d.hash, d.billing = hash, math.MaxUint32; in.Role.IsInput() {
		d.billing = billingOf(in)
		t.inputs, t.sum, t.first = t.inputs+1, t.sum+hash, min(t.first, uint64(d.billing)<<32|uint64(i))
	}
}

// addPlain tallies the claims from one on, and returns the first that is more than a plain input with a known text
// and authority. It calls nothing, so that its variables stay in registers.
func (b *workspace) addPlain(t *tally, from int) int {
	claims := b.entry.Claims
	inputs, details := b.inputs[:len(claims)], b.details[:len(claims)]
	i := from
	for ; uint(i) < uint(len(claims)); i++ {
		c, in := &claims[i], &inputs[i]
		text, authority := b.texts.near(c.Value.Text), uint64(1)<<c.Teller.AuthorityIndex
		if c.Extra != nil || mark(c.HomeOnly, 1)|uint8(c.Marks)|uint8(c.Lineage)|uint8(in.Flags) != 0 || !in.Role.IsInput() ||
			authority&b.authorities.named == 0 || !text.is(c.Value.Text) {
			break
		}
		hash, billing := hashPart(hashValue(hashStamp(hashTelling(c, text.hash), &c.Stamp), c, in.Weight), in), billingAs(in.Role, in.Weight)
		details[i] = detail{hash, billing}
		t.sum += hash
		t.authorities |= authority
		t.first = min(t.first, uint64(billing)<<32|uint64(i))
	}
	t.inputs += uint32(i - from)
	return i
}

// countedEchoes is how many repeats of a fact the lists and the change feed count. Otherwise a
// system that follows the feed, and writes back what it reads, would wake it for ever.
const countedEchoes = 8

// noNews returns how much of an input's hash the change feed leaves out. Of a retelling it keeps only a count of one,
// since a source that polls a bulletin replaces its newest telling each time.
func noNews(lineage verdict.Lineage, role verdict.Role, hash uint64) uint64 {
	switch {
	case lineage == verdict.Repeat:
		return hash
	case role == verdict.RoleRetelling:
		return hash - 1<<32
	}
	return 0
}

// firstToSay returns the first input listed that says the value shown. That may
// come from a ruling in dispute, or from a warning that holds without being counted.
func (b *workspace) firstToSay(rule *treaty.Rule, f *finding) (first int) {
	found := false
	for i, in := range f.Inputs {
		if in.Role.IsInput() && rule.Read(b.claims[i].Value).Value == f.Value &&
			(!found || b.listing(i).compare(b.listing(first)) < 0) {
			first, found = i, true
		}
	}
	return first
}

// oldestRepeat returns the oldest repeat of the value shown, or else the claim given. A new lead is news, so
// if the newest led, a system that writes back what it reads would wake the feed for ever.
func (b *workspace) oldestRepeat(rule *treaty.Rule, f *finding, oldest int) int {
	byAge := func(i, k int) int {
		x, y := &b.claims[i], &b.claims[k]
		return cmp.Or(cmp.Compare(x.Stamp.Era, y.Stamp.Era), cmp.Compare(x.Stamp.Latest, y.Stamp.Latest), cmp.Compare(x.Seq, y.Seq),
			cmp.Compare(b.details[i].hash, b.details[k].hash))
	}
	found, first := false, b.details[oldest].billing
	for i, in := range f.Inputs {
		if f.Status != verdict.Hearsay && b.details[i].billing != first {
			continue // it may be an echo, and those can be skippable
		}
		if in.Role == verdict.RoleRepeat && rule.Read(b.claims[i].Value).Value == f.Value && (!found || byAge(i, oldest) < 0) {
			oldest, found = i, true
		}
	}
	return oldest
}

// billing ranks roles for display: what decided the fact, then what was weighed,
// then what needs attention, then the rest.
var billing = func() (rank [256]uint8) {
	first := [...]verdict.Role{
		verdict.RoleRuling, verdict.RoleSupports, verdict.RoleOpposes, verdict.RoleReopened, verdict.RolePending,
		verdict.RoleUnmapped, verdict.RoleUnreadable, verdict.RoleRepeat, verdict.RoleWithdrawal, verdict.RoleSetAside,
	}
	for role := range rank {
		rank[role] = uint8(len(first) + role%128)
	}
	for i, role := range first {
		rank[role] = uint8(i)
	}
	return rank
}()

// heaviest is the most that an input can weigh.
const heaviest = 1000 * treaty.MaxWeight

// billingOf ranks an input by its role, and then from the heaviest down.
func billingOf(in *verdict.Input) uint32 {
	role := in.Role
	if in.Flags&(verdict.ReadsLater|verdict.ArrivedLater|verdict.Unanswered) != 0 && !role.Counted() {
		role = verdict.RoleUnmapped
	}
	return billingAs(role, in.Weight)
}

func billingAs(role verdict.Role, weight int64) uint32 {
	return uint32(billing[role])*(heaviest+1) + (heaviest - uint32(weight))
}

// A listing is what places a weighed input in its fact's list. The order is the
// same on every node, and promises nothing about time.
type listing struct {
	billing uint32
	latest  int32
	era     record.Era
	hash    uint64
	claim   int            // in the workspace
	vote    *verdict.Claim // if it has any weight
}

func (b *workspace) listing(i int) listing {
	stamp, d := &b.claims[i].Stamp, &b.details[i]
	x := listing{billing: d.billing, latest: stamp.Latest, era: stamp.Era, hash: d.hash, claim: i}
	if d.billing%(heaviest+1) < heaviest {
		x.vote = &b.claims[i]
	}
	return x
}

func (x listing) compare(y listing) int {
	switch {
	case x.billing != y.billing:
		return cmp.Compare(x.billing, y.billing)
	case x.era != y.era:
		return cmp.Compare(y.era, x.era)
	// Equal votes go in the order of a summary's row, so that the same source leads before the history and after.
	case x.vote != nil && x.vote.Marks|y.vote.Marks != 0:
		return cmp.Or(cmp.Compare(x.vote.Marks&verdict.IsEntry, y.vote.Marks&verdict.IsEntry), cmp.Compare(x.claim, y.claim))
	case x.latest != y.latest:
		return cmp.Compare(y.latest, x.latest)
	case x.vote != nil:
		return cmp.Or(cmp.Compare(y.vote.Stamp.Earliest, x.vote.Stamp.Earliest), record.CompareTellers(x.vote.Teller, y.vote.Teller), cmp.Compare(x.hash, y.hash))
	default:
		return cmp.Compare(x.hash, y.hash)
	}
}
