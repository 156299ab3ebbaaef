package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("health", groupOperate, "Show who is down, which partitions are at risk, what backlogs wait for, and what to do.", &healthCmd{})
}

type healthCmd struct {
	remote
	All  bool `help:"List every node, and not only those in trouble."`
	JSON bool `help:"Print the API's answer as JSON." name:"json"`
}

func (*healthCmd) Help() string {
	return `It needs a reader's token and one store that runs. It exits with 1 unless the network is ok.

Examples:

  entente health --dir demo --network tessaly
  ENTENTE_URL=https://store-1:7400 ENTENTE_TOKEN=... entente health --json`
}

func (c *healthCmd) Run(ctx context.Context) error {
	reader, err := c.connect()
	if err != nil {
		return err
	}
	h, err := reader.Health(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = terminal.JSON(os.Stdout, h)
	} else {
		err = printHealth(os.Stdout, h, c.All)
	}
	if err == nil && h.Status != apitypes.HealthOK {
		err = fmt.Errorf("%s is %s", h.Network, h.Status)
	}
	return err
}

func printHealth(w io.Writer, h *client.Health, everyNode bool) error {
	up, all := map[string]int{}, map[string]int{}
	var shown []apitypes.NodeHealth
	for _, n := range h.Nodes {
		if all[n.Role]++; n.State == apitypes.NodeUp {
			up[n.Role]++
		}
		if everyNode || n.State != apitypes.NodeUp {
			shown = append(shown, n)
		}
	}
	t := terminal.NewTable(w)
	t.Row(h.Network, fmt.Sprintf("%s, as %s finds it", strings.ToUpper(h.Status), h.Store))
	for _, role := range []string{trust.RoleStore, trust.RoleGateway} {
		t.Row(role+"s", fmt.Sprintf("%d of %d up", up[role], all[role]))
	}
	t.Row("partitions", fmt.Sprintf("%d whole, %d at risk, %d unavailable", h.Partitions.Whole, h.Partitions.AtRisk, h.Partitions.Unavailable))
	t.Row("map", describeMap(h.Map))
	for _, b := range h.Backlogs {
		if b.Records > 0 {
			b.Detail = fmt.Sprintf("%d records to fetch, %d of them urgent. %s", b.Records, b.Urgent, b.Detail)
		}
		t.Row("from "+b.Network, b.Detail)
	}
	printNodes(t, shown)
	printPartitionGroups(t, h.Partitions.Groups)
	for _, step := range h.Steps {
		t.Row()
		t.Row(map[alarm.Severity]string{alarm.Page: "NOW  ", alarm.Ticket: "LATER"}[step.Severity], step.Problem)
		t.Row("", step.Next)
	}
	return t.Flush()
}

func describeMap(m apitypes.MapHealth) string {
	text := fmt.Sprint("version ", m.Version)
	if m.Repair > 0 {
		text += fmt.Sprint(", repair ", m.Repair)
	}
	if !m.Settled {
		text += "; partitions are moving"
	}
	return text
}

func printNodes(t terminal.Table, nodes []apitypes.NodeHealth) {
	for i, n := range nodes {
		if i == 0 {
			t.Row()
			t.Row("NODE", "ZONE", "REPLICAS", "STATE")
		}
		state, replicas := strings.ReplaceAll(n.State, "_", " "), ""
		if n.DownSeconds > 0 {
			state += " for " + (time.Duration(n.DownSeconds) * time.Second).String()
		} else if n.Behind > 0 {
			state += fmt.Sprintf(", %d behind", n.Behind)
		}
		if n.Role == trust.RoleStore {
			replicas = fmt.Sprint(n.Replicas)
		}
		t.Row(n.Name, n.Zone, replicas, state)
	}
}

func printPartitionGroups(t terminal.Table, groups []apitypes.PartitionGroup) {
	const most = 12
	for i, g := range groups[:min(len(groups), most)] {
		if i == 0 {
			t.Row()
			t.Row("PARTITIONS", "STATE", "COPIES", "MISSING")
		}
		t.Row(len(g.Partitions), map[bool]string{true: "unavailable", false: "at risk"}[g.Unavailable], g.Copies, strings.Join(g.Missing, ", "))
	}
	if len(groups) > most {
		t.Row(fmt.Sprintf("--json lists %d more such groups, which are no worse.", len(groups)-most))
	}
}
