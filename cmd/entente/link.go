package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/federation/gateway"
	"example.org/entente/internal/federation/pull"
	"example.org/entente/internal/model/placement"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/server/node"
	"example.org/entente/internal/tool/terminal"
)

func init() { register("link", groupOperate, "Look at the links to other networks.", &linkCmd{}) }

type linkCmd struct {
	Test linkTestCmd `cmd:"" help:"Say which links are up, and what is wrong with the rest."`
}

type linkTestCmd struct {
	Folder string `arg:"" type:"existingdir" help:"The folder of any node of your network. Its key is used to ask the gateways."`
	JSON   bool   `help:"Print JSON, with byte and call counts."`
}

func (*linkTestCmd) Help() string {
	return `Exits non-zero unless every link is up. A member that your gateways do not dial, and
that has not dialled them, needs no link while its reports come through a relay.

Example:

  entente link test norvale/nodes/norvale-gateway-1`
}

// A gatewayReport is one gateway's account of its links, or why it gave none.
type gatewayReport struct {
	Gateway string `json:"gateway"`
	Error   string `json:"error,omitempty"`
	gateway.Stats
}

func (c *linkTestCmd) Run(ctx context.Context) error {
	setup, err := nodefolder.LoadNode(c.Folder)
	if err != nil {
		return err
	}
	transport, state, err := node.Connect(setup)
	if err != nil {
		return err
	}
	layout := state.LatestMap()
	if layout == nil || len(layout.Gateways) == 0 {
		return fmt.Errorf("the map in %s has no gateways", c.Folder)
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	reports := make([]gatewayReport, len(layout.Gateways))
	var wg sync.WaitGroup
	for i, g := range layout.Gateways {
		wg.Go(func() {
			stats, err := gateway.Report.Call(ctx, rpc.At(transport, g.Name, g.Address), struct{}{})
			if reports[i] = (gatewayReport{Gateway: g.Name, Stats: stats}); err != nil {
				reports[i].Error = err.Error()
			}
		})
	}
	relayed := askRelayed(ctx, transport, layout.Stores)
	wg.Wait()
	markRelayed(reports, relayed)
	if c.JSON {
		return errors.Join(terminal.JSON(os.Stdout, reports), printLinks(io.Discard, reports))
	}
	return printLinks(os.Stdout, reports)
}

// askRelayed returns the members whose reports a few of the stores say that they get through a relay.
func askRelayed(ctx context.Context, transport http.RoundTripper, stores []placement.Node) []string {
	const few, patience = 5, 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make([][]string, min(few, len(stores)))
	var wg sync.WaitGroup
	for i, s := range stores[:len(answers)] {
		// With no answer, a relayed member counts as one whose link is missing.
		wg.Go(func() {
			answers[i], _ = pull.CallRelayed.Call(ctx, rpc.At(transport, s.Name, s.Address), struct{}{})
		})
	}
	wg.Wait()
	return slices.Concat(answers...)
}

// kindRelayed stands for the link to a relayed member that neither side has dialled.
const kindRelayed gateway.Kind = "relayed"

func markRelayed(reports []gatewayReport, relayed []string) {
	for _, r := range reports {
		for _, p := range r.Partners {
			for i, l := range p.Links {
				if l.Address == "" && l.Trouble.Kind == gateway.Waiting && slices.Contains(relayed, p.Network) {
					p.Links[i].Trouble = gateway.Trouble{Kind: kindRelayed, Detail: "neither side has dialled, and its reports come through another member"}
				}
			}
		}
	}
}

// printLinks writes a row for each link, and returns an error unless all are up or relayed.
func printLinks(w io.Writer, reports []gatewayReport) (problem error) {
	table := terminal.NewTable(w)
	table.Row("GATEWAY", "PARTNER", "ADDRESS", "STATE", "DETAIL")
	row := func(name, partner, address, state, detail string) {
		table.Row(name, partner, address, state, detail)
		if state != "up" && state != string(kindRelayed) {
			problem = errors.New("not every link is up")
		}
	}
	for _, r := range reports {
		if r.Error != "" {
			row(r.Gateway, "-", "-", "no answer", "your own gateway cannot be asked: "+r.Error)
		} else if len(r.Partners) == 0 {
			row(r.Gateway, "-", "-", string(gateway.NotInTreaty), "no treaty with another network is in force here")
		}
		unheard := r.Error == "" && len(r.Partners) == 0
		for _, p := range r.Partners {
			for _, l := range p.Links {
				if l.Trouble.Kind == kindRelayed {
					l.Address = "-"
				} else if l.Address == "" {
					l.Address = "(dials us)"
					unheard = unheard || l.Gateway == ""
				}
				if l.Trouble.Kind == "" {
					l.Trouble = gateway.Trouble{Kind: "up", Detail: fmt.Sprintf("to %s, under treaty version %d", l.Gateway, r.TreatyVersion)}
				}
				row(r.Gateway, p.Network, l.Address, string(l.Trouble.Kind), l.Trouble.Detail)
			}
		}
		if unheard && r.Stranger.Kind != "" {
			row(r.Gateway, "(last caller)", "-", string(r.Stranger.Kind), r.Stranger.Detail)
		}
	}
	return errors.Join(table.Flush(), problem)
}
