package answer

import (
	"slices"

	"example.org/entente/internal/model/sharing"
)

// Sharing is who gets what, by the rules of every member.
type Sharing struct {
	Rules    []ShareRule         `json:"rules" doc:"One for each network and kind that has had a rule. Every member gets all other kinds."`
	Unaware  []string            `json:"unaware,omitempty" doc:"The members that are not known to obey sharing rules: they are out of reach, or must upgrade."`
	Declined map[string][]string `json:"declined,omitempty" doc:"The kinds that each member has declined. It holds no other's reports of them."`
}

// A ShareRule is what stands of one network's rules for one kind.
type ShareRule struct {
	Network string            `json:"network"`
	Kind    string            `json:"kind"`
	All     bool              `json:"all,omitempty" doc:"The kind is no longer restricted."`
	With    []string          `json:"with,omitempty" doc:"The members that the rule names."`
	Members map[string]string `json:"members" doc:"How each other member stands: gets, catching-up, declined, needs-rule or excluded. Its facts of the kind are partial unless it gets them."`
}

// How a member can stand to a rule.
const (
	ShareGets       = "gets"
	ShareCatchingUp = "catching-up" // it is given the kind, and is not known to have all that it missed
	ShareDeclined   = "declined"    // it is given the kind, and does not take it
	ShareNeedsRule  = "needs-rule"  // it is named, but its own rule is looser
	ShareExcluded   = "excluded"
)

// SharingOf describes the rules of some networks, and how the members among them stand.
func SharingOf(rules *sharing.Rules, networks, members []string) Sharing {
	s := Sharing{Rules: []ShareRule{}, Declined: map[string][]string{}}
	for _, network := range networks {
		for _, kind := range rules.Kinds(network) {
			s.Rules = append(s.Rules, ShareRuleOf(rules, network, kind, members))
		}
	}
	for _, member := range members {
		if kinds := rules.Declined(member); len(kinds) > 0 {
			s.Declined[member] = kinds
		}
	}
	if rules != nil {
		s.Unaware = slices.DeleteFunc(slices.Clone(members), rules.Aware)
	}
	return s
}

// ShareRuleOf describes one of them.
func ShareRuleOf(rules *sharing.Rules, network, kind string, members []string) ShareRule {
	r := ShareRule{Network: network, Kind: kind, Members: map[string]string{}}
	r.All, r.With = rules.Audience(network, kind)
	for _, member := range members {
		switch withheld := rules.Withholds(network, kind, member); {
		case member == network:
		case withheld && slices.Contains(r.With, member):
			r.Members[member] = ShareNeedsRule
		case withheld:
			r.Members[member] = ShareExcluded
		case slices.Contains(rules.Declined(member), kind):
			r.Members[member] = ShareDeclined
		case slices.Contains(rules.Partial(network, member), kind):
			r.Members[member] = ShareCatchingUp
		default:
			r.Members[member] = ShareGets
		}
	}
	return r
}
