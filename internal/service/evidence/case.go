package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/cluster/timekeeper"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/picture"
)

// A Case is one thing's proven records, and the verdicts that follow from them.
type Case struct {
	Thing  string
	Linked []string // the other ids whose records it has, since links lead to them
	Moment
	HomeOnly bool                    // home-only reports are included
	Store    string                  // that signed the bundle, if the case came from one
	Omission *Omission               // nil if the case came from a bundle that does not say
	Doubts   map[string]answer.Doubt // that twins, links and summaries cast on the verdicts, by attribute; nil if that is not known
	answer.Freshness
	Verdicts []answer.Verdict // each with all its inputs
	Recorded *Recorded        // if the bundle states verdicts that are not by today's rule

	policy   *verdict.Policy
	state    *metadata.State
	receipts []block.Receipt
	records  []record.Record // as proven: a retry may be there twice
}

// A Moment is when a case is judged. One of the past also says what the network then lacked.
type Moment struct {
	At        timeline.Instant // by which verdicts are overdue; zero if a bundle is too old to say
	Documents *metadata.State  // that were held then, or nil for all
	// Lacked has the record.Sum of each record that came later. A receipt cannot leave out some of its block's records of a thing.
	Lacked map[string]bool
}

// Before returns those of some receipts that have any record that was held, and the Lacked of the others in them.
func Before(keys block.Verifier, receipts []block.Receipt, held []record.Sum) (kept []block.Receipt, lacked map[string]bool, _ error) {
	wasHeld, lacked := make(map[record.Sum]bool, len(held)), map[string]bool{}
	for _, sum := range held {
		wasHeld[sum] = true
	}
	unproven := maps.Clone(wasHeld)
	for _, receipt := range receipts {
		run, err := receipt.Verify(keys)
		if err != nil {
			return nil, nil, err
		}
		if !slices.ContainsFunc(run, func(r record.Record) bool { return wasHeld[r.Sum()] }) {
			continue
		}
		for kept = append(kept, receipt); len(run) > 0; run = run[1:] {
			if sum := run[0].Sum(); wasHeld[sum] {
				delete(unproven, sum)
			} else {
				lacked[sum.String()] = true
			}
		}
	}
	if len(unproven) > 0 {
		return nil, nil, errors.New("some records of that time have no receipt")
	}
	return kept, lacked, nil
}

// leavesOut reports whether a record came after a moment, and notes it if so.
func (c *Case) leavesOut(r *record.Record, at Moment) bool {
	if len(at.Lacked) == 0 || !at.Lacked[r.Sum().String()] {
		return false
	}
	c.Lacked[r.Sum().String()] = true
	return true
}

// Judge checks a thing's receipts, and judges its facts just as a store does,
// under the policy that the documents of state give, and at a moment.
func Judge(state *metadata.State, at Moment, thing string, homeOnly bool, receipts []block.Receipt) (*Case, error) {
	then := cmp.Or(at.Documents, state)
	policy := then.Policy(timekeeper.OrderOf(then))
	if !homeOnly {
		policy = policy.Abroad()
	}
	c := &Case{Thing: thing, Moment: Moment{At: at.At, Documents: at.Documents, Lacked: map[string]bool{}}, HomeOnly: homeOnly, Omission: new(Omission), policy: policy, state: state, receipts: receipts}
	c.PolicyVersion = policy.Version
	claims := picture.New(policy)
	for i := range receipts {
		run, err := receipts[i].Verify(state)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(run, func(r record.Record) bool { return r.Thing != run[0].Thing || r.HomeOnly && !homeOnly }) {
			return nil, fmt.Errorf("receipt for %s: its records do not belong in this bundle", receipts[i].Span)
		}
		if run = slices.DeleteFunc(run, func(r record.Record) bool { return c.leavesOut(&r, at) }); len(run) > 0 {
			claims.Partition(record.PartitionOf(run[0].Thing)).Apply(run)
		}
		c.records = append(c.records, run...)
	}
	members := claims.Gather(thing, at.At)
	ids := withNamed(members.Reach(thing, true), c.records)
	for _, r := range c.records {
		if !slices.Contains(ids, r.Thing) {
			return nil, fmt.Errorf("the records of %.100q do not belong in this bundle", r.Thing)
		} else if r.Thing != thing && !slices.Contains(c.Linked, r.Thing) {
			c.Linked = append(c.Linked, r.Thing)
		}
	}
	group := members.Group(thing, false)
	c.Verdicts = group.Verdicts(group.Attributes(), picture.Span{Limit: math.MaxInt32})
	return c, nil
}

// withNamed adds to some ids all that statements under them name, at any remove. Earlier releases followed former links further than this one.
func withNamed(ids []string, records []record.Record) []string {
	named := map[string][]string{}
	for i := range records {
		if r := &records[i]; record.IsLink(r.Attribute) {
			named[r.Thing] = append(named[r.Thing], sameas.Other(r.Thing, r.Attribute))
		}
	}
	for i := 0; i < len(ids); i++ {
		others := named[ids[i]]
		delete(named, ids[i])
		ids = append(ids, others...)
	}
	return slices.Compact(slices.Sorted(slices.Values(ids)))
}

// An Omission says what a case lacks of all that its network holds on the thing. That is
// a secret too, so it is only for whoever asks for the case, and goes into no file.
type Omission struct {
	HomeOnly bool `json:"home_only"` // there are home-only reports, and they are left out
	// ShownOtherwise lists the attributes whose verdicts at home, where those
	// reports count, have another status or value, or only there are queued or not.
	ShownOtherwise []string `json:"shown_otherwise,omitempty"`
}

// Warnings tells whoever has asked for the case what it leaves out.
func (c *Case) Warnings() (all []string) {
	if otherwise := c.Omission.ShownOtherwise; len(otherwise) > 0 {
		all = append(all, fmt.Sprintf("not what this network shows: with its home-only reports, %d of the facts have another verdict, such as %+.60q", len(otherwise), otherwise[0]))
	}
	if c.Omission.HomeOnly {
		all = append(all, "home-only reports are left out, and the file does not say whether there are any; ask for home-only data to include them")
	}
	return all
}

// Shareable returns the case without its home-only reports, noting what that changes. Of a kind that a sharing rule guards, no report is left.
func (c *Case) Shareable() (*Case, error) {
	guarded := c.state.Sharing().Marks(c.state.Home()).Of(c.Thing).Guarded
	receipts := slices.DeleteFunc(slices.Clone(c.receipts), func(r block.Receipt) bool { return guarded || !r.Span.Log.Lane.Shared() })
	omits := len(receipts) < len(c.receipts)
	if !omits && len(c.policy.Kept) == 0 {
		whole := *c
		whole.HomeOnly = false
		return &whole, nil
	}
	shared, err := Judge(c.state, c.Moment, c.Thing, false, receipts)
	if err != nil {
		return nil, err
	}
	shared.Freshness, shared.Omission.HomeOnly = c.Freshness, omits
	atHome := map[string]*answer.Verdict{}
	for i := range c.Verdicts {
		atHome[c.Verdicts[i].Attribute] = &c.Verdicts[i]
	}
	for _, v := range shared.Verdicts {
		if home := atHome[v.Attribute]; home == nil || v.Outcome().Differs(home.Outcome()) {
			shared.Omission.ShownOtherwise = append(shared.Omission.ShownOtherwise, spelt(v.Attribute))
		}
	}
	return shared, nil
}

// Doubt queues the verdicts that are in doubt, as every other read does. Of a doubt
// that rests on home-only reports, a case without those has only an Omission.
func (c *Case) Doubt(all map[string]answer.Doubt) {
	shown := map[string]answer.Doubt{}
	for _, v := range c.Verdicts {
		d, doubted := all[v.Attribute]
		switch attribute := spelt(v.Attribute); {
		case !doubted:
		case c.HomeOnly || !d.HomeOnly:
			d.Twin = answer.Key{Thing: spelt(d.Twin.Thing), Attribute: spelt(d.Twin.Attribute)}
			shown[attribute] = d
		case v.Rank == 0 && !slices.Contains(c.Omission.ShownOtherwise, attribute):
			c.Omission.HomeOnly, c.Omission.ShownOtherwise = true, append(c.Omission.ShownOtherwise, attribute)
		}
	}
	c.heed(shown)
}

func (c *Case) heed(doubts map[string]answer.Doubt) {
	c.Doubts = doubts
	for i := range c.Verdicts {
		if d, ok := doubts[spelt(c.Verdicts[i].Attribute)]; ok {
			d.Explain(&c.Verdicts[i])
		}
		c.Verdicts[i].Explain(c.Caveats())
	}
}

// spelt returns a name as JSON will spell it.
func spelt(name string) string { return string([]rune(name)) }

// Superseded returns, by attribute, the reports of a hazard that are no longer inputs,
// since their sources have spoken again. They are aligned as the inputs are.
func (c *Case) Superseded() map[string][]answer.Input {
	records, inputs, firsts := record.Distinct(c.records), map[record.ID]bool{}, map[string]*record.Record{}
	byID := make(map[record.ID]*record.Record, len(records))
	for i := range records {
		byID[records[i].ID()] = &records[i]
	}
	for _, v := range c.Verdicts {
		firsts[v.Attribute] = byID[v.Inputs[0].ID]
		for _, in := range v.Inputs {
			inputs[in.ID] = true
		}
	}
	hazards := map[string][]answer.Input{}
	for _, r := range slices.Backward(records) {
		if c.policy.Rule(r.Thing, r.Attribute).Sense(r.Value) == treaty.Hazard && !inputs[r.ID()] && c.judges(r.Thing) {
			hazards[r.Attribute] = append(hazards[r.Attribute], answer.Input{
				Provenance: answer.ProvenanceOf(&r, r.ID()), Value: &r.Value, Hazard: true,
				Role: verdict.RoleSuperseded.String(), Aligned: picture.Aligned(c.policy.Order, &r, firsts[r.Attribute]),
			})
		}
	}
	return hazards
}

// judges reports whether the reports under an id count in the case's verdicts.
func (c *Case) judges(id string) bool {
	return len(c.Verdicts) > 0 && (id == c.Thing || slices.Contains(c.Verdicts[0].SameAs, id))
}

// Receipts returns how many receipts the case rests on.
func (c *Case) Receipts() int { return len(c.receipts) }

// Treaty returns the version of the treaty in force, or 0 before any.
func (c *Case) Treaty() int {
	if t := c.state.Treaty(); t != nil {
		return t.Version
	}
	return 0
}

// Observations returns each observation once, under its narrowest stamp.
func (c *Case) Observations() []answer.Observation {
	distinct := record.Distinct(c.records)
	all := make([]answer.Observation, len(distinct))
	for i := range distinct {
		all[i] = answer.ObservationOf(&distinct[i])
	}
	return all
}

// Network returns the network that judged the case.
func (c *Case) Network() string { return c.state.Home() }

// Anchors returns the first root keys that the case rests on, by network: the
// exporter's, the treaty members', and those of the records' origins.
func (c *Case) Anchors() []trust.Anchor {
	names := append(slices.Clone(c.state.Partners()), c.state.Home())
	for _, r := range c.receipts {
		names = append(names, r.Span.Log.Origin)
	}
	anchors := slices.DeleteFunc(slices.Clone(c.state.Networks()), func(a trust.Anchor) bool { return !slices.Contains(names, a.Network) })
	slices.SortFunc(anchors, func(a, b trust.Anchor) int { return strings.Compare(a.String(), b.String()) })
	return anchors
}

// Pin says which of the Anchors is not among the trusted keys. All must be,
// because an exporter could found a partner of any name and sign a treaty with it.
func (c *Case) Pin(trusted []trust.Anchor) error {
	for _, a := range c.Anchors() {
		if !slices.Contains(trusted, a) {
			return fmt.Errorf("the bundle rests on a root key of %s that is not among those given: %s", a.Network, a)
		}
	}
	return nil
}
