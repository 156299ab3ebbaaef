package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("partner", groupGovern, "Pause, resume or cap the links to another network, or limit what it may store.", &partnerCmd{})
}

type partnerCmd struct {
	List   partnerListCmd   `cmd:"" help:"Show each partner's pause, cap and limits."`
	Pause  partnerPauseCmd  `cmd:"" help:"Stop all exchange with a partner, and all relaying of your reports to it. Nothing is lost."`
	Resume partnerResumeCmd `cmd:"" help:"End a pause."`
	Cap    partnerCapCmd    `cmd:"" help:"Limit the rate of each gateway's link to a partner."`
	Limit  partnerLimitCmd  `cmd:"" help:"Set how much of each store a network's records may take."`
}

func (*partnerCmd) Help() string {
	return `These act on your own gateways, and need nobody's consent.

Examples:

  entente partner pause norvale tessaly
  entente partner cap norvale tessaly 2.5`
}

// onePartner is the arguments of a command about one partner.
type onePartner struct {
	governed
	Partner string `arg:"" help:"The other network."`
}

func (c *onePartner) control(ctx context.Context, sign func(*admin.Network) metadata.Document) error {
	return c.change(ctx, func(n *admin.Network) (string, error) {
		applies := func(a *metadata.Application) bool { return a.Anchor.Network == c.Partner && c.Partner != n.Name() }
		if !slices.Contains(n.State.Others(), c.Partner) && !slices.ContainsFunc(n.State.Applications(), applies) {
			return "", fmt.Errorf("%s has no partner %q, only %v", n.Name(), c.Partner, n.State.Others())
		}
		err := n.Add(sign(n))
		return c.Partner + ": " + linkTerms(n.State, c.Partner) + ".", err
	})
}

func linkTerms(state *metadata.State, partner string) string {
	terms := "open"
	if state.Paused(partner) {
		terms = "paused"
	}
	if rate := state.RateCap(partner); rate > 0 {
		terms += fmt.Sprintf(", capped at %g Mbit/s for each gateway", float64(rate)/1e6)
	} else {
		terms += ", no cap"
	}
	limits := state.Limits(partner)
	if limits.Bytes > 0 {
		terms += fmt.Sprintf(", up to %.3g GiB of each store", float64(limits.Bytes)/(1<<30))
	}
	if limits.Sources > 0 {
		terms += fmt.Sprintf(", up to %d boots of sources", limits.Sources)
	}
	if limits.Eras > 0 {
		terms += fmt.Sprintf(", up to %d eras", limits.Eras)
	}
	if slices.Contains(state.Overdrawn(), partner) {
		terms += ", overdrawn"
	}
	return terms
}

type partnerPauseCmd struct{ onePartner }

func (*partnerPauseCmd) Help() string { return "Examples:\n\n  entente partner pause norvale tessaly" }

func (c *partnerPauseCmd) Run(ctx context.Context) error {
	err := c.control(ctx, func(n *admin.Network) metadata.Document { return n.State.NewPause(n.Root, c.Partner, true) })
	if errors.Is(err, admin.ErrNoRoot) && !c.Offline {
		if err = c.read(ctx, func(s *admin.Session) error { return s.Pause(ctx, c.Partner) }); err == nil {
			fmt.Printf("%s: paused. Only the root key can resume it.\n", c.Partner)
		}
	}
	if err != nil {
		return err
	}
	if err := c.read(ctx, func(s *admin.Session) error { return c.printUnheard(ctx, s) }); err != nil {
		fmt.Fprintf(os.Stderr, "The pause stands, but it is not known which members have heard of it: %v\n", err)
	}
	return nil
}

// printUnheard names the members that may not know of a pause. Nothing is known of that offline.
func (g *governed) printUnheard(ctx context.Context, s *admin.Session) error {
	if g.Offline || len(s.State.Pauses()) == 0 {
		return nil
	}
	members, err := s.Unheard(ctx)
	for _, member := range members {
		fmt.Printf("%s is not known to have heard of the pause, and may go on relaying your reports until it does. Tell its operator.\n", member)
	}
	return err
}

type partnerResumeCmd struct{ onePartner }

func (*partnerResumeCmd) Help() string {
	return "Examples:\n\n  entente partner resume norvale tessaly"
}

func (c *partnerResumeCmd) Run(ctx context.Context) error {
	return c.control(ctx, func(n *admin.Network) metadata.Document { return n.State.NewPause(n.Root, c.Partner, false) })
}

type partnerCapCmd struct {
	onePartner
	Rate float64 `arg:"" help:"Mbit/s for each gateway, in each direction. 0 lifts the cap."`
}

func (*partnerCapCmd) Help() string {
	return "Examples:\n\n  entente partner cap norvale tessaly 2.5\n  entente partner cap norvale tessaly 0"
}

func (c *partnerCapCmd) Run(ctx context.Context) error {
	const least, most = 0.05, 1e6
	if c.Rate != 0 && (math.IsNaN(c.Rate) || c.Rate < least || c.Rate > most) {
		return fmt.Errorf("a cap is 0, or from %v to %.0f Mbit/s; to stop a link, pause it", least, most)
	}
	return c.control(ctx, func(n *admin.Network) metadata.Document {
		return n.State.NewRateCap(n.Root, c.Partner, int64(math.Round(c.Rate*1e6)))
	})
}

type partnerLimitCmd struct {
	onePartner
	GiB     *float64 `help:"Its blocks on each store's disk. By default all other networks together get half of the disk." name:"gib"`
	Sources *int64   `help:"Boots of its sources, each of which takes memory."`
	Eras    *int64   `help:"Its eras."`
}

func (*partnerLimitCmd) Help() string {
	return `At a limit, that network's records wait, whoever offers them, and an alarm says so. Nothing that is held is dropped. A limit that is left out stays as it is, and 0 restores the default.

Examples:

  entente partner limit norvale tessaly --gib 200`
}

func (c *partnerLimitCmd) Run(ctx context.Context) error {
	const mostGiB = 1 << 30
	switch {
	case c.GiB == nil && c.Sources == nil && c.Eras == nil:
		return errors.New("give --gib, --sources or --eras")
	case c.GiB != nil && !(*c.GiB >= 0 && *c.GiB <= mostGiB), c.Sources != nil && *c.Sources < 0, c.Eras != nil && *c.Eras < 0:
		return errors.New("a limit is a positive number, or 0 for the default")
	}
	return c.control(ctx, func(n *admin.Network) metadata.Document {
		limits := n.State.Limits(c.Partner)
		if c.GiB != nil {
			limits.Bytes = int64(math.Ceil(*c.GiB * (1 << 30)))
		}
		limits.Sources, limits.Eras = *cmp.Or(c.Sources, &limits.Sources), *cmp.Or(c.Eras, &limits.Eras)
		return n.State.NewLimits(n.Root, c.Partner, limits)
	})
}

type partnerListCmd struct{ governed }

func (*partnerListCmd) Help() string { return "Examples:\n\n  entente partner list norvale" }

func (c *partnerListCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *admin.Session) error {
		t := terminal.NewTable(os.Stdout)
		t.Row("PARTNER", "TERMS")
		for _, partner := range s.State.Partners() {
			t.Row(partner, linkTerms(s.State, partner))
		}
		return errors.Join(t.Flush(), c.printUnheard(ctx, s))
	})
}
