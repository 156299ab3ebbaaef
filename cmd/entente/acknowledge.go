package main

import (
	"context"
	"errors"
	"fmt"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("acknowledge", groupUse, "Accept that other networks show a less cautious value.", &acknowledgeCmd{})
}

type acknowledgeCmd struct {
	Thing     string `arg:"" help:"Such as bridge/1207."`
	Attribute string `arg:"" help:"Such as status."`
	Reason    string `required:"" help:"Why they are not told. It stays in this network."`
	Seen      string `required:"" help:"The mark that 'entente why' printed under the inputs that you read." placeholder:"MARK"`
	remote
}

func (*acknowledgeCmd) Help() string {
	return `A fact is queued as withheld while other networks, which never hear home-only reports, show a less cautious value. To tell them, use 'entente rule --share'. This command leaves them as they are, and ends that reason until the leading report ends or their value changes.

It needs an officer's token, or --dir.

Example:

  entente acknowledge --dir demo bridge/1207 status --reason "their crews use the north road" --seen 5f1c09e2b7a4d3c1`
}

func (c *acknowledgeCmd) Run(ctx context.Context) error {
	caller, err := c.connect()
	if err == nil && c.Token == "" {
		caller, err = c.officer(ctx, caller)
	}
	if err != nil {
		return err
	}
	fact, err := caller.Acknowledge(ctx, client.Acknowledgement{Thing: typedText(c.Thing), Attribute: typedText(c.Attribute), Seen: c.Seen, Reason: c.Reason})
	if err == nil {
		_, err = fmt.Println(terminal.Text(fact.Sentence))
	}
	return err
}

// officer enrols the operator as an officer, under the name that the console would.
func (c *acknowledgeCmd) officer(ctx context.Context, operator *client.Client) (*client.Client, error) {
	network, n, err := c.lookUp()
	if err != nil {
		return nil, err
	} else if len(n.Levels) == 0 {
		return nil, errors.New("--token: give an officer's")
	}
	me, err := operator.Me(ctx)
	if err != nil {
		return nil, err
	}
	level := n.Levels[len(n.Levels)-1]
	token, err := operator.Enrol(ctx, client.Enrolment{Name: fmt.Sprintf("%s (operator, as %s)", me.Name, level), Authority: network, Level: level, Role: "officer"})
	return operator.As(token), err
}
