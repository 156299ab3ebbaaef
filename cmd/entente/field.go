package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/fieldagent"
	"example.org/entente/internal/tool/fileimport/mapping"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("field", groupUse, "Report from a device that may be offline.", &fieldCmd{})
}

type fieldCmd struct {
	Codes  fieldCodesCmd  `cmd:"" help:"As an operator: enrol the sources in a file, and print a one-time code for each."`
	Enrol  fieldEnrolCmd  `cmd:"" help:"Set this device up, with a one-time code or a source's token."`
	Report fieldReportCmd `cmd:"" help:"Accept one observation, and send it if the network can be reached."`
	Pipe   fieldPipeCmd   `cmd:"" help:"Accept one JSON observation from each line of standard input."`
	Serve  fieldRunCmd    `cmd:"" name:"run" help:"Keep sending, and take observations from an MQTT broker."`
	Status fieldStatusCmd `cmd:"" help:"Show what is waiting and what was refused."`
}

func (*fieldCmd) Help() string {
	return `A report is accepted once it is on this device's disk. It stays there until the network has saved it.

Examples:

  entente field enrol --state agent --url https://store-1:7400 --ca ca.pem --code K7QF-2MXA-PL4D-ZR6T
  entente field report --state agent bridge/1207 status closed
  entente field run --state agent --mqtt mqtt://localhost:1883 --topic 'reports/#'`
}

// agentFolder is the flag of every command that runs on the device.
type agentFolder struct {
	State string `help:"The agent's folder, on a disk that survives reboots." required:"" env:"ENTENTE_FIELD_STATE" placeholder:"DIR"`
}

func (f *agentFolder) with(do func(*fieldagent.Agent) error) error {
	agent, err := fieldagent.Open(f.State, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	if err != nil {
		return err
	}
	defer agent.Close()
	defer suspendBetween(agent)()
	return do(agent)
}

// brief bounds a call that the command can do without.
func brief(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return call(ctx)
}

// refresh tries for a fresh time token. Without one, reports are only dated less closely.
func refresh(ctx context.Context, agent *fieldagent.Agent) {
	_ = brief(ctx, 2*time.Second, agent.Refresh)
}

// sendBefore tries to empty the outbox before the command ends. It fails only if waiting will not help.
func sendBefore(ctx context.Context, limit time.Duration, agent *fieldagent.Agent) error {
	err := brief(ctx, limit, agent.Send)
	switch own := agent.Refused(); {
	case own != nil:
		return own
	case errors.Is(err, fieldagent.ErrRefused):
		return err
	case client.Refused(err):
		return fmt.Errorf("the network refuses this device, so its reports stay in the outbox: %w", err)
	case err != nil:
		fmt.Fprintln(os.Stderr, "not sent yet, but safe in the outbox; 'entente field run' keeps trying:", terminal.Error(err))
	}
	return nil
}

type fieldEnrolCmd struct {
	agentFolder
	Code string `help:"A one-time code from 'entente field codes'." env:"ENTENTE_CODE"`
	remote
}

func (c *fieldEnrolCmd) Run(ctx context.Context) error {
	if c.Code == "" && c.Token == "" {
		return errors.New("give --code with a one-time code, or --token with a source's token")
	}
	config, err := c.config()
	if err != nil {
		return err
	}
	source, err := fieldagent.Enrol(ctx, c.State, config, c.Code)
	if err != nil {
		return err
	}
	fmt.Println("enrolled as", terminal.Text(source))
	return c.with(func(agent *fieldagent.Agent) error {
		refresh(ctx, agent)
		return nil
	})
}

type fieldReportCmd struct {
	observationArgs
	agentFolder
	Key  string        `help:"Any text that is unique to this report, so that running the command again adds nothing."`
	Wait time.Duration `help:"How long to try sending. 0 makes no call, for when 'entente field run' is running." default:"10s"`
}

func (c *fieldReportCmd) Run(ctx context.Context) error {
	o, err := c.observation()
	if err != nil {
		return err
	}
	return c.with(func(agent *fieldagent.Agent) error {
		accepted, err := agent.AcceptAfter(func(m *fieldagent.Message) {
			if c.Wait > 0 {
				refresh(ctx, agent)
			}
			m.TypedUntil = c.placeEnd(&o, c.networkTime(ctx, agent), time.Now())
			m.Until = o.Until
		}, fieldagent.Message{Observation: o, Key: c.Key, Accuracy: wristwatch, Vouched: true})
		if err != nil {
			return err
		}
		if fmt.Println("accepted as report", accepted.Seq); accepted.Again {
			fmt.Fprintln(os.Stderr, "this key came with the same report before, so nothing was added; if it is news, give another key")
		} else {
			printEnd(&o)
		}
		if c.Wait == 0 {
			return nil
		}
		return sendBefore(ctx, c.Wait, agent)
	})
}

// networkTime asks only if there is an end to place, since the agent's token does not tell the slip.
func (c *fieldReportCmd) networkTime(ctx context.Context, agent *fieldagent.Agent) *client.Time {
	if c.Until != "" && c.Wait > 0 {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		if now, err := agent.Time(ctx); err == nil {
			return now
		}
	}
	return &client.Time{Earliest: agent.NetworkDate()}
}

// sending runs feed while the agent sends in the background.
func sending(ctx context.Context, agent *fieldagent.Agent, feed func() error) error {
	ctx, stop := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() { agent.Run(ctx) })
	defer sender.Wait()
	defer stop()
	refresh(ctx, agent)
	return feed()
}

type fieldPipeCmd struct {
	agentFolder
	Wait time.Duration `help:"How long to go on sending once the input ends." default:"1m"`
}

func (*fieldPipeCmd) Help() string {
	return `Prints one JSON line for each line read, with its seq once it is on the disk, or else an error. Exits non-zero if any line had an error.

Example:

  echo '{"thing": "gauge/7", "attribute": "depth_m", "value": 2.4}' | entente field pipe --state agent`
}

func (c *fieldPipeCmd) Run(ctx context.Context) error {
	return c.with(func(agent *fieldagent.Agent) error {
		refused := 0
		err := sending(ctx, agent, func() error {
			return agent.ReadLines(ctx, os.Stdin, func(ack fieldagent.Ack) error {
				if ack.Error != "" {
					refused++
				}
				return terminal.JSON(os.Stdout, ack)
			})
		})
		if err != nil {
			return err
		}
		if refused > 0 {
			err = fmt.Errorf("lines that were not accepted: %d", refused)
		}
		return errors.Join(err, sendBefore(ctx, c.Wait, agent))
	})
}

type fieldRunCmd struct {
	agentFolder
	MQTT     *url.URL `help:"An MQTT 5 broker: mqtt://HOST:PORT, or mqtts:// for TLS." name:"mqtt" placeholder:"URL"`
	Topic    []string `help:"A topic filter whose messages are JSON observations. May be repeated." sep:"none" placeholder:"FILTER"`
	Mapping  []string `help:"A topic filter whose messages are in a sensor's own format, and the import mapping that reads them. May be repeated." sep:"none" placeholder:"FILTER=FILE"`
	Username string   `name:"mqtt-username" env:"ENTENTE_MQTT_USERNAME" help:"The broker's user name."`
	Password string   `name:"mqtt-password" env:"ENTENTE_MQTT_PASSWORD" help:"The broker's password."`
	CA       []byte   `name:"mqtt-ca" type:"filecontent" placeholder:"FILE" help:"The broker's CA certificate."`
}

func (c *fieldRunCmd) topics() (all []fieldagent.Topic, _ error) {
	for _, filter := range c.Topic {
		all = append(all, fieldagent.Topic{Filter: filter})
	}
	for _, flag := range c.Mapping {
		filter, file, ok := strings.Cut(flag, "=")
		if !ok {
			return nil, fmt.Errorf("--mapping %q: want FILTER=FILE", flag)
		}
		m, err := mapping.Load(file)
		if err != nil {
			return nil, err
		}
		all = append(all, fieldagent.Topic{Filter: filter, Mapping: m})
	}
	return all, nil
}

func (c *fieldRunCmd) Run(ctx context.Context) error {
	return c.with(func(agent *fieldagent.Agent) error {
		if (c.MQTT == nil) != (len(c.Topic)+len(c.Mapping) == 0) {
			return errors.New("--mqtt goes together with --topic or --mapping")
		} else if c.MQTT == nil {
			agent.Run(ctx)
			return nil
		}
		topics, err := c.topics()
		if err != nil {
			return err
		}
		broker := fieldagent.Broker{URL: c.MQTT, Topics: topics, Username: c.Username, Password: c.Password}
		if len(c.CA) > 0 {
			authority := x509.NewCertPool()
			if !authority.AppendCertsFromPEM(c.CA) || c.MQTT.Scheme != "mqtts" {
				return errors.New("--mqtt-ca: needs a PEM certificate, and an mqtts:// broker")
			}
			broker.TLS = fieldagent.PinnedTLS(authority, c.MQTT.Hostname(), agent.NetworkDate)
		}
		return sending(ctx, agent, func() error { return agent.Listen(ctx, broker) })
	})
}

type fieldStatusCmd struct {
	agentFolder
	JSON bool `help:"Print it as JSON." name:"json"`
}

func (c *fieldStatusCmd) Run() error {
	return c.with(func(agent *fieldagent.Agent) error {
		status, err := agent.Status()
		if err != nil {
			return err
		}
		if c.JSON {
			return terminal.JSON(os.Stdout, status)
		}
		t := terminal.NewTable(os.Stdout)
		t.Row("source", status.Source+" of "+status.Network)
		t.Row("stores known", len(status.Stores))
		t.Row("reports accepted", status.Accepted)
		t.Row("waiting to be sent", status.Waiting)
		if status.Witness != "" {
			t.Row("a copy, reporting as", status.Witness)
		}
		if why := status.Trouble; why != nil && status.Waiting > 0 {
			t.Row("cannot send", "since "+why.At.Format(time.DateTime)+": "+why.Text)
		}
		if status.Lost > 0 {
			t.Row("lost to damage", status.Lost)
		}
		if status.Dropped > 0 {
			t.Row("dropped by the broker", status.Dropped)
		}
		if status.Repeats > 0 {
			t.Row("sent again by the broker", fmt.Sprint(status.Repeats, ", and counted once"))
		}
		const mostShown = 20
		if status.Refusals > mostShown {
			t.Row("refused in all", fmt.Sprintf("%d; --json lists %d", status.Refusals, len(status.Refused)))
		}
		for _, r := range status.Refused[max(len(status.Refused)-mostShown, 0):] {
			t.Row("refused", fmt.Sprintf("%s: %.300s", r.Reason, strings.TrimSpace(r.Topic+" "+r.Report)))
		}
		for _, n := range status.Notices[max(len(status.Notices)-mostShown, 0):] {
			t.Row("notice", n.At.Format(time.DateTime)+": "+n.Text)
		}
		return t.Flush()
	})
}
