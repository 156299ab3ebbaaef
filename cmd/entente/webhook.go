package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("webhook", groupOperate, "Send news of contested facts, or of hazards, to a chat, by e-mail or to another system.", &webhookCmd{})
}

type webhookCmd struct {
	Add     webhookAddCmd     `cmd:"" help:"Add a webhook, in place of any with its name, and print its secret."`
	List    webhookListCmd    `cmd:"" help:"List the webhooks, and how sending is going."`
	Confirm webhookConfirmCmd `cmd:"" help:"Say that a webhook from before a loss of data is still wanted."`
	Remove  webhookRemoveCmd  `cmd:"" help:"Remove a webhook."`
}

type webhookAddCmd struct {
	Name     string        `arg:"" help:"Such as duty-desk."`
	Receiver string        `arg:"" help:"The URL to POST to: https, or http to a loopback address. Or mailto: and some addresses, with commas between."`
	On       string        `help:"What to tell of: queue, hazard (those that begin or end) or overdue." default:"queue"`
	Kind     []string      `help:"With --on hazard or overdue: only things of these kinds." sep:"none"`
	Area     []string      `help:"With --on hazard or overdue: only things that touch these areas, or have no place." sep:"none"`
	Every    time.Duration `help:"The least time between messages." default:"30s"`
	Secret   string        `help:"The secret that signs messages. The default is a fresh one." env:"ENTENTE_WEBHOOK_SECRET"`
	HomeOnly bool          `help:"Name cases that rest on home-only reports too. The receiver must then be inside your network."`
	Format   string        `help:"slack or teams, for a chat. The default is JSON for a program."`
	Console  string        `help:"For a chat or e-mail: the console's address, for links. The default is the sending store's." placeholder:"URL"`
	SMTP     string        `help:"For e-mail: the server, as smtp://USER:PASSWORD@HOST:587 or smtps://." name:"smtp" env:"ENTENTE_SMTP" placeholder:"URL"`
	From     string        `help:"For e-mail: the sender's address."`
	remote
}

func (*webhookAddCmd) Help() string {
	return `Examples:

  entente webhook add --dir demo duty-desk https://desk.example/entente
  entente webhook add --dir demo kent-lines https://desk.example/lines --on hazard --kind line --area Kent
  entente webhook add --dir demo channel https://hooks.slack.com/services/T0/B0/X --format slack --on hazard`
}

func (c *webhookAddCmd) Run(ctx context.Context) error {
	if c.Every < time.Second {
		return fmt.Errorf("--every: %v is less than a second", c.Every)
	}
	operator, err := c.connect()
	if err != nil {
		return err
	}
	hook := client.Webhook{Name: c.Name, URL: c.Receiver, Secret: cmp.Or(c.Secret, client.NewSecret()), EverySeconds: int(c.Every / time.Second), HomeOnly: c.HomeOnly}
	hook.On, hook.Kind, hook.Area = c.On, strings.Join(c.Kind, ","), strings.Join(c.Area, ",")
	if hook.Format, hook.Console, hook.From = c.Format, c.Console, c.From; strings.HasPrefix(c.Receiver, "mailto:") {
		hook.SMTP = c.SMTP
	}
	forPeople := hook.Format+hook.SMTP != ""
	if forPeople {
		hook.Secret = c.Secret
	}
	warnings, err := operator.AddWebhook(ctx, hook)
	if err != nil {
		return err
	}
	printWarnings(warnings)
	if forPeople {
		fmt.Printf("Added %q. 'entente webhook list' shows whether its messages arrive.\n", c.Name)
	} else {
		fmt.Println(hook.Secret)
	}
	return nil
}

type webhookListCmd struct {
	JSON bool `help:"Print the API's answer as JSON." name:"json"`
	remote
}

func (c *webhookListCmd) Run(ctx context.Context) error {
	_, all, err := webhooksOf(ctx, &c.remote)
	if err != nil {
		return err
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, all)
	}
	t := terminal.NewTable(os.Stdout)
	t.Row("NAME", "URL", "ON", "EVERY", "HOME-ONLY", "SENT", "TROUBLE")
	for _, h := range all.Webhooks {
		sent, trouble := uint64(0), marked(h.Unconfirmed, "It is from before a loss: confirm or remove it. ")
		for _, s := range h.Senders {
			if sent = max(sent, s.Sent); s.Error != "" {
				trouble += s.Store + ": " + s.Error + ". "
			}
		}
		trouble += strings.Join(h.Warnings, " ")
		t.Row(h.Name, h.URL, h.On+marked(h.Kind != "", " of "+h.Kind)+marked(h.Area != "", " in "+h.Area), time.Duration(h.EverySeconds)*time.Second, map[bool]string{true: "named", false: "counted"}[h.HomeOnly], sent, cmp.Or(trouble, "none"))
	}
	return t.Flush()
}

func webhooksOf(ctx context.Context, r *remote) (*client.Client, *client.Webhooks, error) {
	operator, err := r.connect()
	if err != nil {
		return nil, nil, err
	}
	all, err := operator.Webhooks(ctx)
	return operator, all, err
}

type webhookConfirmCmd struct {
	Name string `arg:""`
	remote
}

func (c *webhookConfirmCmd) Run(ctx context.Context) error {
	operator, err := c.connect()
	if err != nil {
		return err
	}
	return operator.ConfirmWebhook(ctx, c.Name)
}

type webhookRemoveCmd struct {
	Name string `arg:""`
	remote
}

func (c *webhookRemoveCmd) Run(ctx context.Context) error {
	operator, all, err := webhooksOf(ctx, &c.remote)
	if err != nil {
		return err
	}
	// Even if it is not listed: an add that seemed to fail may yet take effect.
	if err := operator.RemoveWebhook(ctx, c.Name); err != nil {
		return err
	}
	if !slices.ContainsFunc(all.Webhooks, func(h client.WebhookState) bool { return h.Name == c.Name }) {
		return fmt.Errorf("there is no webhook %q; 'entente webhook list' shows those there are", c.Name)
	}
	return nil
}
