package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("feed", groupOperate, "See how the feeds of 'entente import --watch' are doing.", &feedCmd{})
}

type feedCmd struct {
	List   feedListCmd   `cmd:"" help:"List the watched feeds."`
	Forget feedForgetCmd `cmd:"" help:"Expect no more of a feed whose watcher has been stopped. Its facts stay."`
}

func (*feedCmd) Help() string { return new(feedListCmd).Help() }

type feedListCmd struct {
	JSON bool `help:"Print the API's answer as JSON." name:"json"`
	remote
}

func (*feedListCmd) Help() string { return "Examples:\n\n  entente feed list --dir demo" }

func (c *feedListCmd) Run(ctx context.Context) error {
	return c.operate(func(api *client.Client) error {
		all, err := api.Feeds(ctx)
		if err != nil {
			return err
		} else if c.JSON {
			return terminal.JSON(os.Stdout, all)
		}
		spell := func(t time.Time) string { return cmp.Or(marked(!t.IsZero(), t.UTC().Format(time.DateTime)), "-") }
		t := terminal.NewTable(os.Stdout)
		t.Row("FEED", "SOURCE", "EVERY", "LOADED (UTC)", "PUBLISHED", "TROUBLE")
		for _, f := range all.Feeds {
			t.Row(f.Feed, f.Source, time.Duration(f.Every)*time.Second, spell(f.Loaded), spell(f.Published), cmp.Or(strings.TrimSpace(marked(f.Late != "", "Late. ")+f.Problem), "none"))
		}
		return t.Flush()
	})
}

type feedForgetCmd struct {
	Feed string `arg:"" help:"As the list names it."`
	remote
}

func (*feedForgetCmd) Help() string {
	return "Examples:\n\n  entente feed forget county-closures --dir demo"
}

func (c *feedForgetCmd) Run(ctx context.Context) error {
	return c.operate(func(api *client.Client) error {
		err := api.ForgetFeed(ctx, c.Feed)
		if err == nil {
			fmt.Printf("Forgot %q. Its facts stay as they are.\n", c.Feed)
		}
		return err
	})
}
