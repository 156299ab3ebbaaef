package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"example.org/entente/client"
	"example.org/entente/internal/tool/admin"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("upgrade", groupOperate, "Follow an upgrade of the nodes, and finish it.", &upgradeCmd{})
}

type upgradeCmd struct {
	Status upgradeStatusCmd `cmd:"" help:"Show each node's release, and the cluster versions that it serves."`
	Finish upgradeFinishCmd `cmd:"" help:"Raise the network's cluster version, once every node can follow. No node can then go back."`
}

func (*upgradeCmd) Help() string {
	return `Replace the program on one node at a time, and wait for a store's /readyz before the next. Until you finish, the network works as it did, and a node can go back.

Examples:

  entente upgrade status
  entente upgrade finish norvale`
}

type upgradeStatusCmd struct {
	remote
	JSON bool `help:"Print the API's answer as JSON." name:"json"`
}

func (*upgradeStatusCmd) Help() string {
	return "It needs an operator's token and one store that runs.\n\nExamples:\n\n  entente upgrade status --dir demo"
}

func (c *upgradeStatusCmd) Run(ctx context.Context) error {
	api, err := c.connect()
	if err != nil {
		return err
	}
	status, err := api.Upgrade(ctx)
	if err != nil {
		return err
	} else if c.JSON {
		return terminal.JSON(os.Stdout, status)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("NODE", "RELEASE", "SERVES", "STATE")
	for _, n := range status.Nodes {
		serves, state := describeVersions(n)
		t.Row(n.Name, n.Release, serves, state)
	}
	if err := t.Flush(); err != nil {
		return err
	}
	fmt.Printf("\nThe network is at cluster version %d. ", status.ClusterVersion)
	switch next, err := admin.NextVersion(status); {
	case err != nil:
		fmt.Printf("It cannot be raised yet: %v.\n", err)
	case next > status.ClusterVersion:
		fmt.Printf("Every node is ready for %d: run 'entente upgrade finish FOLDER'.\n", next)
	default:
		fmt.Println("No node serves a later one.")
	}
	return nil
}

func describeVersions(n client.NodeVersions) (serves, state string) {
	if n.Error != "" {
		return "", "no answer"
	}
	if serves = fmt.Sprint(n.Oldest); n.Newest > n.Oldest {
		serves = fmt.Sprint(n.Oldest, " and ", n.Newest)
	}
	if state = fmt.Sprint("at ", n.InForce); n.Preparing {
		state += ", preparing"
	}
	return serves, state
}

type upgradeFinishCmd struct{ governed }

func (*upgradeFinishCmd) Help() string {
	return "It is harmless if there is nothing to finish.\n\nExamples:\n\n  entente upgrade finish norvale"
}

func (c *upgradeFinishCmd) Run(ctx context.Context) error {
	if c.Offline {
		return errors.New("--offline: every node must first be asked whether it can follow")
	}
	c.final = true
	return c.read(ctx, func(s *admin.Session) error {
		if s.Root == nil {
			return admin.ErrNoRoot
		}
		raised, err := s.FinishUpgrade(ctx)
		if err == nil {
			err = s.Commit(ctx) // an earlier try may have signed, and not published
		}
		if err != nil {
			return err
		}
		if raised {
			fmt.Printf("%s is now at cluster version %d. No node can go back to an earlier program.\n", s.Name(), s.State.ClusterVersion())
		} else {
			fmt.Printf("%s is at cluster version %d, and there is nothing to finish.\n", s.Name(), s.State.ClusterVersion())
		}
		return nil
	})
}
