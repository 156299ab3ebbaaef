package main

import (
	"fmt"
	"os"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/tool/terminal"
)

func init() {
	register("verify", groupUse, "Check an evidence bundle, a record, an archive or a store's directory, with no server.", &verifyCmd{})
}

type verifyCmd struct {
	Path   string   `arg:"" type:"path" help:"A file from 'entente evidence', 'record', 'backup' or 'carry export', or a stopped store's data directory."`
	Root   []string `help:"A network's root key, as the treaty spells it. Give one for each network. A bundle does not verify without them, nor a record without its network's." placeholder:"KEY"`
	Inputs int      `help:"The most inputs to show for a fact." default:"20"`
	keysFlag
	JSON bool `help:"Print JSON, with every input and original." name:"json"`

	pinned []trust.Anchor // Root, parsed
}

func (*verifyCmd) Help() string {
	return `Exits non-zero unless all is in order.

Examples:

  entente verify monday.entente
  entente verify monday.entente --keys norvale
  entente verify norvale/nodes/store-1/data
  entente verify bridge.json --root "$NORVALE_ROOT" --root "$TESSALY_ROOT"`
}

func (c *verifyCmd) Run() error {
	for _, text := range c.Root {
		anchor, err := trust.ParseKey(text)
		if err != nil {
			return fmt.Errorf("--root: %w", err)
		}
		c.pinned = append(c.pinned, anchor)
	}
	info, err := os.Stat(c.Path)
	if err != nil {
		return err
	}
	if isRecord(c.Path) {
		if err := withRecord(c.Path, c.verifyRecord); err != nil {
			return fmt.Errorf("verify %s: %w", c.Path, err)
		}
		return nil
	}
	if report, err := c.inspect(info); err != nil {
		return fmt.Errorf("verify %s: %w", c.Path, err)
	} else if report != nil {
		return c.printReport(report)
	}
	if info.Size() > evidence.MaxSize {
		return fmt.Errorf("%s is over %d MiB, which no bundle is", c.Path, evidence.MaxSize>>20)
	}
	return c.verifyBundle()
}

func (c *verifyCmd) verifyBundle() error {
	if c.pinned == nil {
		return fmt.Errorf("verify %s: anyone can make a bundle that agrees with itself, so give each network's root key with --root; 'entente treaty check' prints them", c.Path)
	}
	text, err := os.ReadFile(c.Path)
	if err != nil {
		return err
	}
	proven, err := evidence.Verify(text)
	if err == nil {
		err = proven.Pin(c.pinned)
	}
	if err != nil {
		return fmt.Errorf("verify %s: %w", c.Path, err)
	}
	return c.printCase(proven)
}

func (c *verifyCmd) printCase(proven *evidence.Case) error {
	var anchors []string
	for _, a := range proven.Anchors() {
		anchors = append(anchors, a.String())
	}
	observations := proven.Observations()
	if c.JSON {
		return terminal.JSON(os.Stdout, struct {
			Thing    string             `json:"thing"`
			Network  string             `json:"network"`
			Store    string             `json:"store"`
			Anchors  []string           `json:"anchors"`
			HomeOnly bool               `json:"home_only"`
			Omission *evidence.Omission `json:"omission,omitempty"`
			Recorded *evidence.Recorded `json:"recorded,omitempty"`
			answer.Freshness
			Facts        []answer.Verdict     `json:"facts"`
			Observations []answer.Observation `json:"observations"`
		}{proven.Thing, proven.Network(), proven.Store, anchors, proven.HomeOnly, proven.Omission, proven.Recorded, proven.Freshness, proven.Verdicts, observations})
	}
	t := terminal.NewTable(os.Stdout)
	superseded, most := proven.Superseded(), max(c.Inputs, 1)
	for _, v := range proven.Verdicts {
		v.Inputs = v.Inputs[:min(len(v.Inputs), most)]
		past := superseded[v.Attribute]
		printVerdict(t, &v, past[:min(len(past), most)]...)
		if more := len(past) - most; more > 0 {
			t.Row(fmt.Sprintf("  and %d more superseded hazards; raise --inputs to see them", more))
		}
		t.Row()
	}
	if proven.Recorded != nil {
		printRecorded(t, proven)
	}
	t.Row("exported by", proven.Store+" of "+proven.Network())
	t.Row("observations", fmt.Sprintf("%d, in %d receipts", len(observations), proven.Receipts()))
	t.Row("home-only reports", homeOnlyText(proven))
	if proven.Doubts == nil {
		t.Row("twins", "the bundle is too old to say if a name that is spelt alike showed more danger")
	}
	t.Row("treaty version", proven.Treaty())
	printFreshness(t, proven.Freshness)
	for _, a := range anchors {
		t.Row("root key", a)
	}
	t.Row()
	if proven.Omission != nil {
		for _, attribute := range proven.Omission.ShownOtherwise {
			t.Row(fmt.Sprintf("NOT WHAT %s SHOWED: at home, reports that this bundle leaves out gave %q another verdict.", proven.Network(), attribute))
		}
	}
	t.Row("VERIFIED against the root keys given.")
	return t.Flush()
}

func homeOnlyText(proven *evidence.Case) string {
	switch {
	case proven.HomeOnly:
		return "included"
	case proven.Omission == nil:
		return "left out, if there are any; with them, its network may have shown other verdicts"
	case proven.Omission.HomeOnly:
		return "LEFT OUT, and there are some"
	default:
		return "there are none"
	}
}

// printRecorded sets the verdicts that an older rule gave beside those of today's.
func printRecorded(t terminal.Table, proven *evidence.Case) {
	t.Row(fmt.Sprintf("The bundle was made under version %d of the verdict rule. The verdicts above are by today's, version %d.",
		proven.Recorded.RuleVersion, verdict.RuleVersion))
	t.Row("", "ATTRIBUTE", "RECORDED", "TODAY")
	today, queued := map[string]evidence.Finding{}, map[string]bool{}
	for i, f := range proven.Findings() {
		today[f.Attribute], queued[f.Attribute] = f, proven.Verdicts[i].Rank > 0
	}
	for _, then := range proven.Recorded.Verdicts {
		now := today[then.Attribute]
		note := marked(now.Status != then.Status || now.Value != then.Value, "DIFFERS")
		t.Row("", then.Attribute, headline(then.Value, then.Status, then.Rule), headline(now.Value, now.Status, now.Rule)+marked(queued[then.Attribute], ", QUEUED"), note)
	}
	t.Row()
}
