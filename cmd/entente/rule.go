package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"entente/client"
	"entente/internal/terminal"
)

func init() { register("rule", groupUse, "Settle a fact by decision, with a reason.", &ruleCmd{}) }

type ruleCmd struct {
	Thing     string  `arg:"" help:"Such as bridge/1207."`
	Attribute string  `arg:"" help:"Such as status."`
	Value     *string `arg:"" optional:"" help:"A number, true, false, or else text."`

	Reason   string `required:"" help:"Why. It crosses to other networks with the ruling."`
	Text     bool   `help:"The value is text, even if it looks like a number."`
	Withdraw bool   `help:"Take back your ruling. Give no value."`
	Level    string `help:"With --dir and no token: rule as a source of this level. The default is the highest."`
	JSON     bool   `help:"Print the result as JSON." name:"json"`
	remote
}

func (*ruleCmd) Help() string {
	return `The ruling weighs every input that the fact has now, so read them first with 'entente why'. It changes no report, and later evidence against it reopens the fact. The treaty says who may rule on what.

Examples:

  entente rule --dir demo bridge/1207 status closed --reason "inspected at 09:10"
  entente rule --dir demo bridge/1207 status --withdraw --reason "wrong bridge"`
}

func (c *ruleCmd) Run(ctx context.Context) error {
	if c.Withdraw != (c.Value == nil) {
		return errors.New("give either a value or --withdraw")
	}
	d := client.Decision{Thing: c.Thing, Attribute: c.Attribute, Withdrawn: c.Withdraw, Reason: c.Reason}
	if c.Value != nil {
		d.Value = new(typedValue(*c.Value, c.Text))
	}
	caller, err := c.connect()
	if err != nil {
		return err
	}
	if caller, err = c.source(ctx, caller, c.Level); err != nil {
		return err
	}
	ruled, err := caller.Rule(ctx, d)
	if err != nil {
		return err
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, ruled)
	}
	_, err = fmt.Printf("saved %s\n%s\n", ruled.ID, terminal.Text(ruled.Sentence))
	return err
}
