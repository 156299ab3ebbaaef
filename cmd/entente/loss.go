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
	return `Use it only if there is no backup to restore. What had not crossed to a partner stays lost, revocations of readers included: run 'entente sync', and revoke again whoever was revoked, first.

Examples:

  entente accept-loss --dir demo`
}

func (c *acceptLossCmd) Run(ctx context.Context) error {
	api, err := c.connect()
	if err == nil {
		err = api.AcceptLoss(ctx)
	}
	if err == nil {
		fmt.Println("The network answers again. Every answer shows that it once lost data.")
	}
	return err
}
