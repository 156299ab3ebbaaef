package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("source", groupGovern, "Enrol, list, retire and revoke the sensors, crews and shelters that report.", &sourceCmd{})
}

type sourceCmd struct {
	Enrol  sourceEnrolCmd  `cmd:"" aliases:"enroll" help:"Enrol a source, and print its token."`
	List   sourceListCmd   `cmd:"" help:"List the network's sources and readers."`
	Retire sourceRetireCmd `cmd:"" help:"End a source's token for good, and keep the weight of its reports."`
	Revoke sourceRevokeCmd `cmd:"" help:"Shut a source out for good, and take the weight from its reports."`
}

func (*sourceCmd) Help() string {
	return `These need an operator's token, and no key.

Examples:

  entente source enrol crew-7 --authority "County Roads" --level officer --dir demo
  entente source list --dir demo
  entente source revoke crew-7 --dir demo`
}

// operate calls a network as its operator.
func (r *remote) operate(call func(*client.Client) error) error {
	api, err := r.connect()
	if err == nil {
		err = call(api)
	}
	return err
}

type sourceEnrolCmd struct {
	Name      string        `arg:"" help:"The source's name, which stays on all that it reports."`
	Authority string        `help:"Whom it reports for. A reader or a map needs none."`
	Level     string        `help:"One of the network's own levels, as the treaty spells it. A reader or a map needs none."`
	Role      string        `help:"A crew is a source that may also find things by name and place. An officer is a source that may also read, and so can rule in the console. A relay is a system that reads, and only retells. A reader only reads. A map reads only the shareable layers of a web map." enum:"source,crew,officer,relay,reader,map" default:"source"`
	Unmapped  bool          `help:"The level is meant, although the treaty does not map it yet."`
	For       time.Duration `help:"The token expires after this long, such as 720h. The default is never."`
	remote
}

func (*sourceEnrolCmd) Help() string {
	return "Examples:\n\n  entente source enrol crew-7 --authority \"County Roads\" --level officer --dir demo"
}

// Validate is called by the parser.
func (c *sourceEnrolCmd) Validate() error {
	if c.Role != trust.RoleReader && c.Role != trust.RoleMap && (c.Authority == "" || c.Level == "") {
		return errors.New("missing flags: whoever reports needs --authority and --level")
	}
	return nil
}

func (c *sourceEnrolCmd) Run(ctx context.Context) error {
	return c.operate(func(api *client.Client) error {
		token, err := api.Enrol(ctx, client.Enrolment{Name: c.Name, Authority: c.Authority, Level: c.Level, Role: c.Role, Unmapped: c.Unmapped, Lasts: int64(math.Ceil(c.For.Seconds()))})
		if trust.ClaimsOf(token).ReportsOnly {
			fmt.Fprintln(os.Stderr, "That name is a person's, so this token can only report. It reads no facts, and makes no rulings.")
		}
		if err == nil {
			fmt.Println(terminal.Text(token))
		}
		return err
	})
}

type sourceListCmd struct {
	remote
	JSON bool `help:"Print JSON." name:"json"`
}

func (*sourceListCmd) Help() string { return "Examples:\n\n  entente source list --dir demo --json" }

func (c *sourceListCmd) Run(ctx context.Context) error {
	return c.operate(func(api *client.Client) error {
		sources, err := api.Sources(ctx)
		if err != nil {
			return err
		}
		if c.JSON {
			return terminal.JSON(os.Stdout, client.SourcePage{Sources: append([]client.Source{}, sources...)})
		}
		t := terminal.NewTable(os.Stdout)
		t.Row("NAME", "ROLE", "AUTHORITY", "LEVEL", "STATE")
		for _, s := range sources {
			state := "enrolled"
			switch {
			case s.Revoked:
				state = "revoked"
			case s.Retired:
				state = "retired"
			case s.Clash:
				state = "clash: enrol it again, or revoke it"
			case s.CodeUnused:
				state = "code unused"
			}
			t.Row(s.Name, s.Role, s.Authority, s.Level, state)
		}
		return t.Flush()
	})
}

type sourceRetireCmd struct {
	Name string `arg:"" help:"The source or reader. The name can never be used again."`
	remote
}

func (*sourceRetireCmd) Help() string {
	return `For a device that is out of service, or a crew that has gone home. If somebody else may have used its token, revoke it; a retired name can still be revoked.

Examples:

  entente source retire crew-7 --dir demo`
}

func (c *sourceRetireCmd) Run(ctx context.Context) error {
	return c.operate(func(api *client.Client) error {
		ended, err := api.Retire(ctx, c.Name)
		if err == nil {
			fmt.Printf("Retired %q. Its reports keep their weight.%s\n", c.Name, unlessEnrolled(ended))
		}
		return err
	})
}

func unlessEnrolled(ended *client.Source) string {
	if ended.Role != "" {
		return ""
	}
	return " That name is not in the roster, though a token may bear it: check its spelling."
}

type sourceRevokeCmd struct {
	Disclose bool   `help:"Tell partners the name even if this network has not enrolled it, or holds no shareable report of it, as when a stolen key has forged some."`
	Name     string `arg:"" help:"The source or reader. The name can never be used again."`
	remote
}

func (*sourceRevokeCmd) Help() string {
	return "Examples:\n\n  entente source revoke crew-7 --dir demo"
}

func (c *sourceRevokeCmd) Run(ctx context.Context) error {
	return c.operate(func(api *client.Client) error {
		ended, err := api.RevokeAs(ctx, client.Revocation{Name: c.Name, Disclose: c.Disclose})
		if err == nil {
			fmt.Printf("Revoked %q.%s\n", c.Name, unlessEnrolled(ended))
		}
		return err
	})
}
