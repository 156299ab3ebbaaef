package picture

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Said returns what each of a witness's boots says of a fact, when judged alone. That need not be its last report, which may have been seen before another.
// A graver one that is unanswered comes before the value shown, since to withdraw the boot would end both.
// But one that another boot has ended hides none that still counts.
func (p *Partition) Said(key answer.Key, network, source, witness string) (all []answer.LastReport) {
	b, policy := takeWorkspace(), p.Policy()
	defer workspaces.GiveBack(b)
	_, err := p.entry(&b.entry, keyOf(key))
	p.note(err)
	var own []run.Claim
	boots, highest := map[string][]run.Claim{}, map[string]uint64{}
	for _, c := range run.WithoutLapsed(b.entry.Claims) {
		if t := c.Teller; t.Network == network && t.Source == source && t.WitnessName == witness && c.Lineage == verdict.FirstHand {
			own, boots[t.Boot], highest[t.Boot] = append(own, c), append(boots[t.Boot], c), max(highest[t.Boot], c.Seq)
		}
	}
	var views [2]map[string][]run.Claim
	if len(boots) > 1 {
		home, abroad := b.inSight(policy, own, true), b.inSight(policy.Abroad(), own, false)
		maps.Copy(boots, claimsByBoot(own, home, abroad))
		views[0], views[1] = claimsByBoot(own, home), claimsByBoot(own, abroad)
	}
	rule := policy.Rule(key.Thing, key.Attribute)
	says := func(claims []run.Claim) (shown treaty.Reading, given bool) {
		if claims == nil {
			return shown, false
		}
		b.entry.Claims = append(b.entry.Claims[:0], claims...)
		found := b.weigh(policy)
		shown = rule.Read(found.Value)
		for i, in := range found.Inputs[:len(claims)] {
			if read := rule.Read(b.entry.Claims[i].Value); in.Flags&verdict.Unanswered != 0 && read.Graver(&shown) {
				shown = read
			}
		}
		return shown, shown.Sense != treaty.NoValue
	}
	for _, boot := range slices.Sorted(maps.Keys(boots)) {
		claims := boots[boot]
		shown, given := says(claims)
		if !given { // a withdrawal that counts on one side alone hides nothing from the other
			for _, view := range views {
				if read, has := says(view[boot]); has && (!given || read.Graver(&shown)) {
					claims, shown, given = view[boot], read, true
				}
			}
		}
		value := shown.Value
		slices.SortStableFunc(claims, func(x, y run.Claim) int { return cmp.Compare(y.Seq, x.Seq) })
		if i := slices.IndexFunc(claims, func(c run.Claim) bool { return rule.Read(c.Value).Value == value }); i >= 0 && value.Kind != record.Withdrawn {
			c := &claims[i]
			r := answer.LastReport{Boot: boot, Seq: highest[boot], Value: c.Value, HomeOnly: c.HomeOnly, Era: c.Stamp.Era.Name()}
			r.Value.Text = strings.Clone(r.Value.Text)
			r.Earliest, r.Latest = c.Stamp.Labels()
			all = append(all, r)
		}
	}
	return all
}

// inSight marks those of a witness's claims that stand or may be the later, at home or else abroad.
func (b *workspace) inSight(policy *verdict.Policy, own []run.Claim, atHome bool) []bool {
	marks := make([]bool, len(own))
	var places []int
	b.entry.Claims = b.entry.Claims[:0]
	for i, c := range own {
		if atHome || !c.HomeOnly {
			places, b.entry.Claims = append(places, i), append(b.entry.Claims, c)
		}
	}
	if places == nil {
		return marks
	}
	for i, in := range b.weigh(policy).Inputs[:len(places)] {
		ended := in.Role == verdict.RoleSuperseded || in.Role == verdict.RoleReplaced || in.Role == verdict.RoleCopy
		marks[places[i]] = !ended || in.Flags&(verdict.ReadsLater|verdict.ArrivedLater|verdict.Unanswered) != 0
	}
	return marks
}

// claimsByBoot returns the claims that any of the views marks.
func claimsByBoot(own []run.Claim, views ...[]bool) map[string][]run.Claim {
	boots := map[string][]run.Claim{}
	for i, c := range own {
		if slices.ContainsFunc(views, func(marks []bool) bool { return marks[i] }) {
			boots[c.Teller.Boot] = append(boots[c.Teller.Boot], c)
		}
	}
	return boots
}
