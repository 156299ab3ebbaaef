package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"entente/client"
	"entente/internal/terminal"
	"entente/internal/uptime"
)

func init() { register("report", groupUse, "Report one observation.", &reportCmd{}) }

// observationArgs is an observation, as a person types it.
type observationArgs struct {
	Thing     string  `arg:"" help:"Such as bridge/1207."`
	Attribute string  `arg:"" help:"Such as status."`
	Value     *string `arg:"" optional:"" help:"A number, true, false, or else text. Put -- before a negative number."`

	Text       bool      `help:"The value is text, even if it looks like a number."`
	Withdraw   bool      `help:"Take back this source's claim. Give no value."`
	Confidence *int      `help:"From 1 to 100."`
	Note       string    `help:"Free text."`
	At         []float64 `help:"Where the thing is. For a western longitude write --at=-77.04,38.91." placeholder:"LON,LAT"`
	Cites      []string  `help:"An observation's id, or any text, that this report refers to." sep:"none"`
	Bulletin   string    `help:"The outside message that this report retells."`
	HomeOnly   bool      `help:"Never send this report to another network."`
}

func (a *observationArgs) observation() (o client.Observation, err error) {
	o = client.Observation{
		Thing: a.Thing, Attribute: a.Attribute, Withdrawn: a.Withdraw,
		Note: a.Note, Bulletin: a.Bulletin, HomeOnly: a.HomeOnly,
	}
	if a.Withdraw != (a.Value == nil) {
		return o, errors.New("give either a value or --withdraw")
	}
	if a.Value != nil {
		o.Value = typedValue(*a.Value, a.Text)
	}
	if a.Confidence != nil {
		o.Confidence = cmp.Or(*a.Confidence, -1) // 0 is out of range, not absent
	}
	if len(a.At) > 0 {
		if o.Location, err = json.Marshal(map[string]any{"type": "Point", "coordinates": a.At}); err != nil {
			return o, fmt.Errorf("--at: %w", err)
		}
	}
	if len(a.Cites) > 0 {
		o.Cites, _ = json.Marshal(a.Cites) // strings always encode
	}
	return o, o.Check()
}

func typedValue(s string, text bool) client.Value {
	if number, err := client.ParseNumber(s); err == nil && !text {
		return number
	}
	if (s == "true" || s == "false") && !text {
		return client.Bool(s == "true")
	}
	return client.Text(s)
}

type reportCmd struct {
	observationArgs
	remote
	Level string `help:"With --dir and no token: report as a source of this level. The default is the highest."`
	JSON  bool   `help:"Print the result as JSON." name:"json"`
}

func (*reportCmd) Help() string {
	return `The command ends once a majority of replicas hold the report. It keeps nothing: a device that may be offline needs 'entente field'.

Examples:

  entente report --dir demo bridge/1207 status closed --note "deck under water"
  entente report --dir demo -- gauge/7 temperature_c -4.5
  ENTENTE_URL=https://store-1:7400 ENTENTE_TOKEN=... entente report shelter/9 free_beds 40`
}

func (c *reportCmd) Run(ctx context.Context) error {
	o, err := c.observation()
	if err != nil {
		return err
	}
	caller, err := c.connect()
	if err != nil {
		return err
	}
	source, err := c.source(ctx, caller, c.Level)
	if err != nil {
		return err
	}
	// The machine's boot and uptime number the report, so that of two commands in a
	// row the second replaces the first, however close together they are.
	up := uptime.Now()
	o.Seq = uint64(up.Elapsed.Microseconds())
	now, err := source.Time(ctx)
	if err != nil {
		return err
	}
	receipt, err := source.Report(ctx, &client.Batch{
		Header: client.Header{Boot: up.Boot, TimeToken: now.Token}, Observations: []client.Observation{o},
	})
	if err != nil {
		return err
	}
	result := receipt.Results[0]
	if !result.Saved() {
		return errors.New("not saved: " + result.Error)
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, result)
	}
	_, err = fmt.Println("saved", result.ID)
	return err
}

// source returns the caller, or with just the operator token of `up`, a source enrolled for the purpose.
func (r *remote) source(ctx context.Context, caller *client.Client, level string) (*client.Client, error) {
	if r.Token != "" {
		if level != "" {
			return nil, errors.New("--level: a token's level is set when its source is enrolled")
		}
		return caller, nil
	}
	network, n, err := r.lookUp()
	if err != nil {
		return nil, err
	}
	if level == "" && len(n.Levels) > 0 {
		level = n.Levels[len(n.Levels)-1]
	}
	token, err := caller.Enrol(ctx, client.Enrolment{Name: "terminal-" + level, Authority: network, Level: level})
	return caller.As(token), err
}
