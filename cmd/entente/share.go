package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("share", groupGovern, "Choose which members get each kind of your reports.", &shareCmd{})
}

type shareCmd struct {
	List    shareListCmd    `cmd:"" help:"Show every member's sharing rules, and who gets what."`
	Set     shareSetCmd     `cmd:"" help:"Sign who may have your reports of one kind."`
	Decline shareDeclineCmd `cmd:"" help:"Do without other members' reports of an optional kind."`
	Accept  shareAcceptCmd  `cmd:"" help:"Take up a kind that you have declined."`
	Preview sharePreviewCmd `cmd:"" help:"Show which kinds of your reports a partner gets, now or under a rule that you have yet to sign."`
}

func (*shareCmd) Help() string {
	return `A rule covers only your own reports, and needs nobody's consent.

Examples:

  entente share set tessaly --kind substation --with norvale
  entente share preview tessaly --as ostia`
}

type shareSetCmd struct {
	governed
	Kind string   `help:"The part of a thing's id before its slash." required:""`
	With []string `help:"The members that may have it, or all, or nobody." required:"" placeholder:"NETWORK"`
}

func (*shareSetCmd) Help() string {
	return `The rule covers stored reports too, but recalls nothing that has crossed. A member that is left out shows every fact of the kind as partial, and never as clear. The command fails unless every store confirms a restriction, and is safe to repeat.

Examples:

  entente share set tessaly --kind substation --with norvale
  entente share set tessaly --kind substation --with all`
}

func (c *shareSetCmd) Run(ctx context.Context) error {
	var kind string
	c.final = true // a store that is behind may show a rule that has been widened since
	err := c.change(ctx, func(n *admin.Network) (string, error) {
		before := n.State.Sharing()
		rule, err := n.ShareRule(c.Kind, c.With)
		if err != nil {
			return "", err
		}
		sign := n.Share
		if c.Offline && !rule.All {
			sign = n.SignRule
		}
		kind, err = rule.Kind, sign(rule)
		return describeEdit(n.State, before, kind), err
	})
	if err != nil || c.Offline {
		return err
	}
	return c.read(ctx, func(s *admin.Session) error {
		if slices.Contains(s.State.Sharing().Restricted(s.Name()), kind) {
			if stores, err := s.Uninformed(ctx); err != nil {
				return fmt.Errorf("the rule is signed, but the stores have not confirmed it; run this again: %w", err)
			} else if len(stores) > 0 {
				return fmt.Errorf("the rule is signed, but is not yet in force at %s, which may still give this kind in stale answers and exports; "+
					"stop each until it can reach the other stores, then run this again", strings.Join(stores, ", "))
			}
		}
		if things, err := s.Kinds(ctx); err == nil && sharing.Among(slices.Collect(maps.Keys(things)), kind+"/") < 0 {
			fmt.Fprintf(os.Stderr, "No thing of the kind %q has been reported. Check its spelling with: entente share preview\n", kind)
		}
		c.printQuietWebhooks(ctx, s, s.State.Sharing())
		return nil
	})
}

// printQuietWebhooks names each that some rules keep from telling of a kind. Nothing is known of that offline.
func (g *governed) printQuietWebhooks(ctx context.Context, s *admin.Session, rules *sharing.Rules) {
	marks := rules.Marks(s.Name())
	for _, kind := range slices.Sorted(maps.Keys(marks)) {
		if g.Offline || !marks[kind].Guarded {
			continue
		}
		kind = rules.Spell(kind)
		names, err := s.QuietWebhooks(ctx, kind)
		if err != nil {
			fmt.Fprintf(os.Stderr, "It is not known which webhooks leave out the kind %s: %v\n", kind, err)
		}
		for _, name := range names {
			fmt.Printf("The webhook %q only counts things of the kind %s, and does not name them. If its receiver is your own, add it again with --home-only.\n", name, kind)
		}
	}
}

// describeEdit says what a rule does for each partner, and what it waits for.
func describeEdit(state *metadata.State, before *sharing.Rules, kind string) string {
	home, rules := state.Home(), state.Sharing()
	rule := answer.ShareRuleOf(rules, home, kind, state.Partners())
	lines := []string{fmt.Sprintf("%s shares %s with %s.", home, kind, audienceOf(rule))}
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for _, member := range state.Partners() {
		switch rule.Members[member] {
		case answer.ShareExcluded:
			say("%s gets no such report, and marks every such fact partial.", member)
		case answer.ShareNeedsRule:
			say("This waits for %s to restrict the kind too, since its rulings would give yours away. Until then it gets none, and marks them partial. Its operator runs:\n"+
				"  entente share set FOLDER --kind %q --with %s", member, kind, home)
		case answer.ShareDeclined:
			say("%s may have them, but has declined the kind.", member)
		case answer.ShareCatchingUp:
			say("%s gets them, stored ones too. Its facts stay partial until it has caught up.", member)
		}
		withheld := rules.Withholds(home, kind, member)
		if withheld && !before.Withholds(home, kind, member) {
			say("This recalls nothing: %s keeps what it has, and may get earlier reports from a member that has not heard of the rule.", member)
		}
		if withheld && !rules.Aware(member) {
			say("The import point of %s waits until it has the rule. If its release cannot mark facts partial, it must upgrade first.", member)
		}
	}
	if !rule.All {
		say("Your exports, evidence and webhooks now leave this kind out, unless they ask for home-only data.")
	} else if slices.Contains(rules.Kinds(home), kind) {
		say("Whenever another member restricts this kind, your exports, evidence and webhooks still leave it out, unless they ask for home-only data.")
	}
	return strings.Join(lines, "\n")
}

func audienceOf(rule answer.ShareRule) string {
	return cmp.Or(marked(rule.All, admin.WithAll), strings.Join(rule.With, ", "), admin.WithNobody)
}

// shareStandings says in words how a member stands to a rule.
var shareStandings = map[string]string{
	answer.ShareGets:       "gets them",
	answer.ShareDeclined:   "has declined them",
	answer.ShareCatchingUp: "gets them; partial until it has caught up",
	answer.ShareNeedsRule:  "withheld until its own rule is as strict; partial",
	answer.ShareExcluded:   "withheld; partial",
}

type shareListCmd struct{ governed }

func (*shareListCmd) Help() string { return "Examples:\n\n  entente share list tessaly" }

func (c *shareListCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		home := []string{s.Name()}
		all := answer.SharingOf(s.State.Sharing(), slices.Concat(home, s.State.Others()), slices.Concat(home, s.State.Partners()))
		for _, member := range slices.Sorted(maps.Keys(all.Declined)) {
			fmt.Printf("%s has declined: %s. It holds no other member's reports of that.\n", member, strings.Join(all.Declined[member], ", "))
		}
		if len(all.Rules) == 0 {
			fmt.Println("No member has a sharing rule, so each " + cmp.Or(marked(len(all.Declined) > 0, "may have"), "gets") + " every kind.")
			return nil
		}
		t := terminal.NewTable(os.Stdout)
		t.Row("NETWORK", "KIND", "WITH", "MEMBER", "REPORTS")
		for _, rule := range all.Rules {
			if len(rule.Members) == 0 {
				t.Row(rule.Network, rule.Kind, audienceOf(rule), "-", "-")
			}
			for _, member := range slices.Sorted(maps.Keys(rule.Members)) {
				t.Row(rule.Network, rule.Kind, audienceOf(rule), member, shareStandings[rule.Members[member]])
			}
		}
		err := t.Flush()
		for _, member := range all.Unaware {
			fmt.Printf("%s is not known to obey sharing rules: it is out of reach, or must upgrade. It gets no import point that leaves a kind out.\n", member)
		}
		c.printQuietWebhooks(ctx, s, s.State.Sharing())
		return err
	})
}

type sharePreviewCmd struct {
	governed
	As   string   `help:"The partner, or a network that may join." required:"" placeholder:"NETWORK"`
	Kind string   `help:"Suppose a rule for this kind." and:"rule"`
	With []string `help:"Suppose that it names these members, or all, or nobody." and:"rule" placeholder:"NETWORK"`
}

func (*sharePreviewCmd) Help() string {
	return `Nothing is signed. The counts are of the things in your picture, whoever reported them. Home-only reports never leave, whatever their kind.

Examples:

  entente share preview tessaly --as ostia
  entente share preview tessaly --as ostia --kind substation --with norvale`
}

func (c *sharePreviewCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) (err error) {
		home, rules, things := s.Name(), s.State.Sharing(), map[string]int64{}
		if err := trust.CheckName(c.As); err != nil || c.As == home {
			return errors.Join(errors.New("--as: name another network"), err)
		}
		if c.Kind != "" {
			rule, err := s.ShareRule(c.Kind, c.With)
			if err != nil {
				return err
			}
			for _, edit := range s.InEachSpelling(rule) {
				rules = rules.Supposing(home, edit)
			}
		}
		if !c.Offline {
			if things, err = s.Kinds(ctx); err != nil {
				return err
			}
		}
		if !slices.Contains(s.State.Partners(), c.As) {
			fmt.Printf("%s is no partner of %s, whose partners are %v. If it joined:\n", c.As, home, s.State.Partners())
		}
		t := terminal.NewTable(os.Stdout)
		t.Row("KIND", "THINGS", "YOUR REPORTS AT "+c.As)
		for _, kind := range slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(rules.Kinds(home), maps.Keys(things))))) {
			standing := answer.ShareRuleOf(rules, home, kind, []string{c.As}).Members[c.As]
			t.Row(cmp.Or(kind, "(none)"), cmp.Or(marked(c.Offline, "?"), fmt.Sprint(things[kind])), shareStandings[standing])
		}
		t.Row("(any other)", "", shareStandings[answer.ShareGets])
		defer c.printQuietWebhooks(ctx, s, rules)
		return t.Flush()
	})
}
