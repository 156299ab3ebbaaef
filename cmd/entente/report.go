package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/platform/uptime"
	"example.org/entente/internal/tool/terminal"
)

func init() { register("report", groupUse, "Report one observation.", &reportCmd{}) }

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
  entente report --dir demo road/12 status flooded --ago 20m --witness "Rescue 4"
  ENTENTE_URL=https://store-1:7400 ENTENTE_TOKEN=... entente report shelter/9 free_beds 40`
}

func (c *reportCmd) Run(ctx context.Context) error {
	o, err := c.observation()
	if err != nil {
		return err
	}
	// The machine's boot and uptime number the report, so that of two commands in a
	// row the second replaces the first, however close together they are.
	up := uptime.Now()
	o.Seq = uint64(up.Elapsed.Microseconds())
	caller, err := c.connect()
	if err != nil {
		return err
	}
	source, err := c.source(ctx, caller, c.Level)
	if err != nil {
		return err
	}
	now, err := source.Time(ctx)
	if err != nil {
		return err
	}
	c.placeEnd(&o, now, time.Now())
	header := client.Header{Boot: up.Boot, TimeToken: now.Token}
	if !o.ObservedAt.IsZero() {
		header.TimeTokenAt, header.SentAt, header.Accuracy = time.Now(), time.Now(), wristwatch.Seconds()
	} else if waited := uptime.Now().Elapsed - up.Elapsed; waited > time.Second {
		o.Age += waited.Seconds() // the report is older than its token
	}
	receipt, err := source.Report(ctx, &client.Batch{Header: header, Observations: []client.Observation{o}})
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
	printReceipt(&result)
	printEnd(&o)
	return err
}

// wristwatch is how far a time that a person gives may be off.
const wristwatch = 2 * time.Minute

// printReceipt tells the person, and not a script that reads the id, how a report was taken.
func printReceipt(r *client.Result) {
	if earliest, latest := r.Stamp.Labels(); earliest != nil && latest != nil {
		fmt.Fprintf(os.Stderr, "seen from %s to %s, by the network's time\n", earliest.Format(timeLayout), latest.Format(timeLayout))
	}
	for _, warning := range r.Warnings {
		fmt.Fprintln(os.Stderr, "WARNING:", terminal.Text(warning))
	}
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
