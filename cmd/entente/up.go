package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"example.org/entente/internal/federation/summarysync"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/testkit/lab"
	"example.org/entente/internal/testkit/lab/machine"
	"example.org/entente/internal/testkit/lab/sample"
	"example.org/entente/internal/testkit/linksim"
)

func init() {
	register("up", groupTry, "Run whole networks on this machine, until interrupted.", &upCmd{})
	register("fault", groupTry, "Cut links, kill nodes or upset clocks in what up started.", &faultCmd{})
}

type upCmd struct {
	Dir      string   `required:"" type:"path" placeholder:"D" help:"Where to keep everything. Given again, it resumes."`
	Networks []string `default:"norvale,tessaly" help:"The networks' names."`
	Hubs     int      `placeholder:"N" help:"Link the networks only through the first N of them. By default each is linked to every other."`
	Stores   int      `default:"3" help:"Stores in each network."`
	Gateways int      `default:"3" help:"Gateways in each network."`
	Zones    int      `placeholder:"N" help:"Deal each network's nodes to this many zones. By default each has its own."`
	Port     uint16   `placeholder:"FIRST" help:"The first of a row of loopback ports. The default is any that are free."`
	Link     string   `default:"open" enum:"open,fibre,storm,satellite,thin" help:"The quality of each link: ${enum}."`
	Empty    bool     `help:"No sample data or traffic."`
	memoryFlag
	AsNode string `hidden:"" help:"How the lab runs each of its nodes."`
}

func (upCmd) Help() string {
	return `Each node is its own process, under an example treaty. When all are ready, D/cluster.json has their addresses and tokens. A resumed lab keeps the networks, nodes and ports of its first run.

Examples:

  entente up --dir lab
  entente up --dir lab3 --networks norvale,tessaly,ormond --port 7400 --empty`
}

func (c *upCmd) Run(ctx context.Context) error {
	if err := c.passOn(); err != nil {
		return err
	}
	if c.AsNode != "" {
		return lab.ServeNode(ctx, c.Dir, c.AsNode, summarysync.Limits{})
	}
	profile, err := linksim.Named(c.Link)
	if err != nil {
		return err
	}
	starting, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	l, err := lab.Open(starting, lab.Config{
		Layout: lab.Layout{Networks: c.Networks, Stores: c.Stores, Gateways: c.Gateways, Zones: c.Zones, Hubs: c.Hubs},
		Dir:    c.Dir, Port: int(c.Port), Link: profile,
	})
	if err != nil {
		return err
	}
	defer l.Close()
	if err := l.Connect(starting); err != nil {
		return err
	}
	if !c.Empty {
		storm, err := sample.New(starting, l.Cluster, !l.Resumed)
		if err != nil {
			return err
		}
		storm.Run(ctx)
	}
	if err := l.Announce(); err != nil {
		return err
	}
	welcome(l)
	for told := map[string]machine.State{}; host.Sleep(ctx, time.Second); {
		meter, _, _ := l.Measure(ctx) // this machine always answers
		for name, node := range meter.Nodes {
			if node.State == machine.Crashed && told[name] != node.State {
				fmt.Printf("%s exited by itself; see %s\n", name, machine.Dir(l.Dir).Log(name))
			}
			told[name] = node.State
		}
	}
	return nil
}

func welcome(l *lab.Lab) {
	how := "Started"
	if l.Resumed {
		how = "Resumed"
	}
	fmt.Printf("%s %s: %d nodes, described in %s\n", how, strings.Join(l.Order, ", "), len(l.Nodes), filepath.Join(l.Dir, lab.ClusterFile))
	for _, name := range l.Order {
		fmt.Printf("\nThe console of %s, signed in as its operator:\n  %s/#token=%s\n", name, l.Networks[name].URLs[0], l.Networks[name].OperatorToken)
	}
	fmt.Printf("\nIn another terminal, try:\n  entente status --dir %[1]s\n  entente fault --dir %[1]s cut\n  entente fault --dir %[1]s heal\n", l.Dir)
	fmt.Println("\nPress Ctrl-C to stop.")
}

type faultCmd struct {
	Dir    string   `required:"" type:"path" env:"ENTENTE_DIR" placeholder:"D" help:"The directory that up was given."`
	Action string   `arg:"" help:"One of the actions above."`
	Args   []string `arg:"" optional:"" passthrough:"partial" help:"Its arguments."`
}

func (faultCmd) Help() string {
	return "It returns once the action has taken effect. The actions:\n\n" + lab.Usage + `

Examples:

  entente fault --dir lab cut
  entente fault --dir lab skew tessaly -40m
  entente fault --dir lab advance 36h`
}

func (c *faultCmd) Run(ctx context.Context) error {
	return lab.Send(ctx, c.Dir, lab.Action{Verb: c.Action, Args: c.Args})
}
