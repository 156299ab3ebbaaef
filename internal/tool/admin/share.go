package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/client"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
)

// The words that stand for no list of members.
const (
	WithAll    = "all"
	WithNobody = "nobody"
)

// ShareRule returns the edit that gives a kind to some members, or to WithAll or WithNobody.
func (n *Network) ShareRule(kind string, with []string) (*sharing.Rule, error) {
	rules, partners := n.State.Sharing(), n.State.Partners()
	all := slices.Equal(with, []string{WithAll})
	if len(with) == 0 {
		return nil, fmt.Errorf("name some members, or say %s or %s", WithAll, WithNobody)
	} else if all || slices.Equal(with, []string{WithNobody}) {
		with = nil
	}
	for _, name := range with {
		if !slices.Contains(partners, name) {
			return nil, fmt.Errorf("%s has no partner %.70q, only %v; %s and %s go by themselves", n.Name(), name, partners, WithAll, WithNobody)
		}
	}
	rule := rules.Next(n.Name(), record.FoldKind(kind), all, with)
	if restricted := rules.Restricted(n.Name()); !all && len(restricted) >= sharing.MostKinds && !slices.Contains(restricted, rule.Kind) {
		return nil, fmt.Errorf("a network can restrict %d kinds at most", sharing.MostKinds)
	} else if strings.ContainsAny(rule.Kind, ",*") {
		return nil, fmt.Errorf("%.70q is not one kind: each needs a rule of its own", kind)
	}
	return rule, rule.Check()
}

// Share signs an edit from ShareRule, unless the rule says that already. After a loss, a partner may yet hand back a widening, so it signs any restriction.
func (n *Network) Share(rule *sharing.Rule) error {
	if !rule.All && n.State.LossMark() != "" {
		return n.SignRule(rule)
	}
	return n.signRules(slices.DeleteFunc(n.InEachSpelling(rule), func(edit *sharing.Rule) bool {
		all, with := n.State.Sharing().Audience(n.Name(), edit.Kind)
		return all == edit.All && slices.Equal(with, edit.With) && len(edit.Replaces) < 2
	}))
}

// InEachSpelling returns an edit, and one like it for each of sharing.Rules.Spellings for which there is room.
func (n *Network) InEachSpelling(rule *sharing.Rule) []*sharing.Rule {
	rules, edits := n.State.Sharing(), []*sharing.Rule{rule}
	restricted := rules.Restricted(n.Name())
	for _, kind := range rules.Spellings(rule.Kind) {
		edit := rules.Next(n.Name(), kind, rule.All, rule.With)
		if fits := edit.Replaces != nil || len(restricted)+len(edits) < sharing.MostKinds; fits && kind != rule.Kind && edit.Check() == nil {
			edits = append(edits, edit)
		}
	}
	return edits
}

// SignRule signs it even then, as a folder that may be behind must: it is a rival of any widening that the folder has missed.
// It signs none for which partners might have no room: they would neither mark its kind nor obey it as relays.
func (n *Network) SignRule(rule *sharing.Rule) error { return n.signRules(n.InEachSpelling(rule)) }

func (n *Network) signRules(edits []*sharing.Rule) error {
	for _, edit := range edits {
		doc := metadata.NewShareRule(n.Root, edit)
		if err := n.State.MaySign(doc); err != nil {
			return err
		} else if err := n.Add(doc); err != nil {
			return err
		}
	}
	return nil
}

// Uninformed returns the stores that do not confirm every sharing rule. Call Fetch first.
func (s *Session) Uninformed(ctx context.Context) (stores []string, err error) {
	err = s.call(func(api *client.Client) error {
		stores, err = api.Unconfirmed(ctx)
		return err
	})
	return stores, err
}

// Kinds counts the things of each kind in the running network's picture. Kinds that are spelt alike count as one.
func (s *Session) Kinds(ctx context.Context) (things map[string]int64, err error) {
	err = s.call(func(api *client.Client) error {
		totals, err := api.Totals(ctx, client.Param("by", "kind"))
		if things = map[string]int64{}; err == nil {
			for _, g := range totals.Groups {
				things[s.State.Sharing().Spell(g.Kind)] += g.Things()
			}
		}
		return err
	})
	return things, err
}

// QuietWebhooks returns the running network's webhooks that follow a kind, and leave it out while it is restricted.
func (s *Session) QuietWebhooks(ctx context.Context, kind string) (names []string, err error) {
	isKind := func(name string) bool { return sharing.Among([]string{kind}, name+"/") == 0 }
	err = s.call(func(api *client.Client) error {
		listed, err := api.Webhooks(ctx)
		if err != nil {
			return err
		}
		for _, h := range listed.Webhooks {
			if !h.HomeOnly && (h.Kind == "" || slices.ContainsFunc(strings.Split(h.Kind, ","), isKind)) {
				names = append(names, h.Name)
			}
		}
		return nil
	})
	return names, err
}
