package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/tool/terminal"
)

func init() { register("rule", groupUse, "Settle a fact by decision, with a reason.", &ruleCmd{}) }

type ruleCmd struct {
	Thing     string  `arg:"" help:"Such as bridge/1207."`
	Attribute string  `arg:"" help:"Such as status."`
	Value     *string `arg:"" optional:"" help:"A number, true, false, or else text."`

	Reason        string        `required:"" help:"Why. It crosses to other networks with the ruling, unless the fact has a home-only report."`
	Seen          string        `help:"The mark that 'entente why' printed under the inputs that you read." placeholder:"MARK" xor:"seen"`
	Weighed       []client.ID   `help:"In place of --seen: the ids of the inputs that you read." placeholder:"ID" xor:"seen"`
	For           time.Duration `help:"The ruling ends after this long, such as 6h, once a later report comes. The default is no end."`
	Text          bool          `help:"The value is text, even if it looks like a number."`
	AllowUnlisted bool          `help:"The value is meant, though the treaty does not list it."`
	HomeOnly      bool          `help:"Never send this ruling to another network." xor:"sharing"`
	Share         bool          `help:"Send its value and reason to other networks, though it rests on home-only reports." xor:"sharing"`
	Withdraw      bool          `help:"Take back your ruling. Give no value."`
	DryRun        bool          `help:"Save nothing, and show what the fact would become. It needs an officer's token."`
	RequestID     string        `help:"Any text that a script makes up for this decision. The same command with it is then answered as at first, and changes nothing." placeholder:"TEXT"`
	Level         string        `help:"With --dir and no token: rule as a source of this level. The default is the highest."`
	JSON          bool          `help:"Print the result as JSON." name:"json"`
	remote
}

func (*ruleCmd) Help() string {
	return `A ruling overrules only what you have seen. Read the fact with 'entente why', and pass the mark that it prints. With no mark, a ruling is saved only if it undoes no other and is more cautious than the reports against it.

It changes no report, and later evidence against it reopens the fact. The treaty says who may rule on what.

Examples:

  entente rule --dir demo bridge/1207 status closed --reason "scour at the east pier" --for 12h
  entente rule --dir demo bridge/1207 status open --reason "inspected at 09:10" --seen 5f1c09e2b7a4d3c1
  entente rule --dir demo bridge/1207 status --withdraw --reason "wrong bridge"`
}

func (c *ruleCmd) Run(ctx context.Context) error {
	c.Thing, c.Attribute = typedText(c.Thing), typedText(c.Attribute)
	d, err := c.decision()
	if err != nil {
		return err
	}
	reader, err := c.connect()
	if err != nil {
		return err
	}
	author, err := c.source(ctx, reader, c.Level)
	if err != nil {
		return err
	}
	if d.Withdrawn && d.Seen == "" && d.Weighed == nil {
		if d.Weighed, err = c.ownRulings(ctx, reader, author); err != nil {
			return err
		}
	}
	ruled, err := author.Rule(ctx, d)
	if err != nil {
		return c.explain(ctx, reader, err)
	}
	if ruled.Sentence == "" { // the author may not read, and the reader may
		if fact, err := reader.Fact(ctx, c.Thing, c.Attribute, client.Limit(1)); err == nil {
			ruled.Status, ruled.Value, ruled.Hazard, ruled.Clear, ruled.Rule, ruled.Sentence = fact.Status, fact.Value, fact.Hazard, fact.Clear, fact.Rule, fact.Sentence
		} else if ruled.Status != "" {
			ruled.Sentence = fmt.Sprintf("The fact is %s (rule: %s).", ruled.Status, ruled.Rule)
		}
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, ruled)
	}
	done := "saved " + ruled.ID.String()
	if c.DryRun {
		done = "not saved; with it, the fact would be:"
	}
	if ruled.Warning != "" {
		ruled.Sentence += " WARNING: " + ruled.Warning
	}
	_, err = fmt.Printf("%s\n%s\n%s", done, terminal.Text(ruled.Sentence), c.sharing(ruled))
	return err
}

func (c *ruleCmd) decision() (client.Decision, error) {
	d := client.Decision{
		Thing: c.Thing, Attribute: c.Attribute, Withdrawn: c.Withdraw, Reason: c.Reason,
		Seen: c.Seen, Weighed: c.Weighed, Lasts: int64(c.For / time.Second), AllowUnlisted: c.AllowUnlisted, DryRun: c.DryRun,
		RequestID: c.RequestID,
	}
	if c.Withdraw != (c.Value == nil) {
		return d, errors.New("give either a value or --withdraw")
	}
	if c.For != 0 && c.For < time.Second {
		return d, errors.New("--for: must be a second or more")
	}
	if c.Value != nil {
		d.Value = new(typedValue(*c.Value, c.Text))
	}
	if c.HomeOnly || c.Share {
		d.HomeOnly = &c.HomeOnly
	}
	return d, nil
}

// ownRulings returns the ids of the author's rulings on the fact, or none if the token may not read.
func (c *ruleCmd) ownRulings(ctx context.Context, reader, author *client.Client) (ids []client.ID, _ error) {
	me, err := author.Me(ctx)
	if err != nil {
		return nil, err
	}
	fact, err := reader.Fact(ctx, c.Thing, c.Attribute, client.Limit(allInputs))
	if statusOf(err) == http.StatusForbidden {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, in := range fact.Inputs {
		if in.Ruling != nil && in.Network == me.Network && in.Source == me.Name {
			ids = append(ids, in.ID)
		}
	}
	return ids, nil
}

// allInputs is the most inputs of a fact that one page holds.
const allInputs = 10_000

func statusOf(err error) int {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Status
	}
	return 0
}

// explain words a refusal for this command. If the author has yet to see the fact, it shows it.
func (c *ruleCmd) explain(ctx context.Context, reader *client.Client, refusal error) error {
	switch statusOf(refusal) {
	case http.StatusUnprocessableEntity:
		return fmt.Errorf("not saved: %w; here that is --allow-unlisted", refusal)
	case http.StatusConflict:
		if c.Withdraw && c.Seen == "" {
			break
		}
		fact, err := reader.Fact(ctx, c.Thing, c.Attribute, client.Limit(allInputs))
		if client.NotFound(err) {
			break
		} else if err != nil {
			return fmt.Errorf("not saved: %w; here those are --weighed and --seen", refusal)
		}
		t := terminal.NewTable(os.Stderr)
		printVerdict(t, &fact.Verdict)
		noted, unread := readNotes(ctx, reader, []answer.Verdict{fact.Verdict})
		noted.print(t, &fact.Verdict)
		return errors.Join(t.Flush(), unread, fmt.Errorf("not saved: it would overrule what you may not have seen. Read the inputs above, and if you still mean it, give --seen %s", fact.InputsDigest))
	}
	return refusal
}

// sharing says what the other networks do not learn, unless the author asked for that.
func (c *ruleCmd) sharing(ruled *client.Ruled) string {
	var notTold string
	if ruled.NotTold != nil {
		notTold = "A sharing rule keeps it from " + strings.Join(ruled.NotTold, " and ") + ".\n"
	}
	switch {
	case c.HomeOnly:
		return ""
	case ruled.Shares == client.SharesAll:
		return notTold
	case ruled.Shares == client.SharesValue:
		return notTold + "The fact has home-only reports, so the reason stays in this network.\n"
	case c.Withdraw:
		return "It stays in this network, as the ruling did.\n"
	default:
		return "OTHER NETWORKS ARE NOT TOLD, since its value could give a home-only report away. To tell them, rule again with --share.\n"
	}
}
