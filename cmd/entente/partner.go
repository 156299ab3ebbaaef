package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"slices"

	"entente/internal/charter"
	"entente/internal/found"
	"entente/internal/terminal"
)

func init() {
	register("partner", groupGovern, "Pause, resume or cap the links to another network.", &partnerCmd{})
}

type partnerCmd struct {
	List   partnerListCmd   `cmd:"" help:"Show each partner's pause and cap."`
	Pause  partnerPauseCmd  `cmd:"" help:"Stop all exchange with a partner. Nothing is lost."`
	Resume partnerResumeCmd `cmd:"" help:"End a pause."`
	Cap    partnerCapCmd    `cmd:"" help:"Limit the rate of each gateway's link to a partner."`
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

func (c *onePartner) control(ctx context.Context, sign func(*found.Network) charter.Document) error {
	return c.change(ctx, func(n *found.Network) (string, error) {
		if !slices.Contains(n.State.Partners(), c.Partner) {
			return "", fmt.Errorf("%s has no partner %q, only %v", n.Name(), c.Partner, n.State.Partners())
		}
		err := n.Add(sign(n))
		return c.Partner + ": " + linkTerms(n.State, c.Partner) + ".", err
	})
}

func linkTerms(state *charter.State, partner string) string {
	terms := "open"
	if state.Paused(partner) {
		terms = "paused"
	}
	if rate := state.RateCap(partner); rate > 0 {
		return fmt.Sprintf("%s, capped at %g Mbit/s for each gateway", terms, float64(rate)/1e6)
	}
	return terms + ", no cap"
}

type partnerPauseCmd struct{ onePartner }

func (*partnerPauseCmd) Help() string { return "Examples:\n\n  entente partner pause norvale tessaly" }

func (c *partnerPauseCmd) Run(ctx context.Context) error {
	return c.control(ctx, func(n *found.Network) charter.Document { return n.State.NewPause(n.Root, c.Partner, true) })
}

type partnerResumeCmd struct{ onePartner }

func (*partnerResumeCmd) Help() string {
	return "Examples:\n\n  entente partner resume norvale tessaly"
}

func (c *partnerResumeCmd) Run(ctx context.Context) error {
	return c.control(ctx, func(n *found.Network) charter.Document { return n.State.NewPause(n.Root, c.Partner, false) })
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
	return c.control(ctx, func(n *found.Network) charter.Document {
		return n.State.NewRateCap(n.Root, c.Partner, int64(math.Round(c.Rate*1e6)))
	})
}

type partnerListCmd struct{ governed }

func (*partnerListCmd) Help() string { return "Examples:\n\n  entente partner list norvale" }

func (c *partnerListCmd) Run(ctx context.Context) error {
	return c.read(ctx, func(s *found.Session) error {
		t := terminal.NewTable(os.Stdout)
		t.Row("PARTNER", "TERMS")
		for _, partner := range s.State.Partners() {
			t.Row(partner, linkTerms(s.State, partner))
		}
		return t.Flush()
	})
}
