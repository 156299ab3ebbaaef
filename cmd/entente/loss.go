package main

import (
	"context"
	"fmt"
)

func init() {
	register("accept-loss", groupOperate, "Let a network that has lost data answer again, without a restore.", &acceptLossCmd{})
}

type acceptLossCmd struct{ remote }

func (*acceptLossCmd) Help() string {
	return `Restore a backup instead, if there is one. What had not crossed to a partner stays lost, revocations of readers included: run 'entente sync', and revoke again whoever was revoked, first.
If the network has found no loss, this declares that its disks were put back to an earlier state. So run it after any rollback, once you have restored what you can, and never on a sound network.

Examples:

  entente accept-loss --dir demo`
}

func (c *acceptLossCmd) Run(ctx context.Context) error {
	api, err := c.connect()
	if err == nil {
		err = api.AcceptRollback(ctx)
	}
	if err == nil {
		fmt.Println("The network answers again. Every answer shows that it once lost data.")
	}
	return err
}
