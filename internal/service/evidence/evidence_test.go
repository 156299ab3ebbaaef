package evidence_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	jsonv2 "github.com/go-json-experiment/json"

	"example.org/entente/client"
	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/nodefolder"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/service/evidence"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/admin"
)

var keep = flag.String("keep", "", "write the bundle of TestEvidence to this file")

const thing = "bridge/橋 <1>"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAnOldBundleStillVerifies(t *testing.T) {
	text, err := os.ReadFile("testdata/1.json")
	must(t, err)
	c, err := evidence.Verify(text)
	must(t, err)
	if v := c.Verdicts[len(c.Verdicts)-1]; c.Thing != thing || v.Status != "contested" || v.Value != client.Text("closed") {
		t.Errorf("%s is %+v", c.Thing, v.Summary)
	}
	if c.Recorded == nil || c.Recorded.RuleVersion != 1 || len(c.Recorded.Verdicts) != len(c.Verdicts) || c.Omission != nil {
		t.Errorf("it recorded %+v, and omits %+v", c.Recorded, c.Omission)
	}
	for _, added := range []string{`"verdict": "open",`, `"Contents": {},`, `"format": "entente evidence 1",`} {
		if _, err := evidence.Verify(bytes.Replace(text, []byte("{"), []byte("{"+added), 1)); err == nil {
			t.Errorf("it verifies with %s added", added)
		}
	}
	for _, cut := range []int{0, 1, len(text) / 2, len(text) - 3} {
		if _, err := evidence.Verify(text[:cut]); err == nil {
			t.Errorf("its first %d bytes verify", cut)
		}
	}
	if _, err := evidence.Verify(bytes.Replace(text, []byte("evidence 1"), []byte("evidence 9"), 1)); err == nil || !strings.Contains(err.Error(), "format") {
		t.Errorf("a later format gave %v", err)
	}
}

func TestABundleOfRuleTwoStillVerifies(t *testing.T) {
	text, err := os.ReadFile("testdata/2.json")
	must(t, err)
	c, err := evidence.Verify(text)
	must(t, err)
	if c.Recorded == nil || c.Recorded.RuleVersion != 2 || len(c.Recorded.Verdicts) != len(c.Verdicts) {
		t.Errorf("it recorded %+v", c.Recorded)
	}
}

func TestEvidence(t *testing.T) {
	l := labtest.Start(t, 3, 1, "norvale", "tessaly")
	operator := l.Operator("norvale")
	crew, patrol := l.Reporter("norvale", "crew-7", "County Roads"), l.Reporter("tessaly", "patrol", "Police")
	crew.Say(client.Observation{Thing: thing, Value: client.Text("restricted")}, client.Observation{Thing: thing, Value: client.Text("open"), Note: "dry"})
	crew.Say(client.Observation{Thing: thing, Attribute: "secret", Value: client.Bool(true), HomeOnly: true})
	patrol.Say(client.Observation{Thing: thing, Value: client.Text("closed"), Cites: []byte(`"radio log"`)},
		client.Observation{Thing: thing, Attribute: "depth", Value: client.Number(25, -1), Bulletin: "urn:bulletin:17"})
	l.Reporter("tessaly", "desk", "Police").Say(client.Observation{
		Thing: thing, Value: client.Text("open"), Repeats: &client.Reference{Network: "norvale", Source: "crew-7", Boot: labtest.ReporterBoot, Seq: 2},
	})
	l.Reporter("norvale", "prankster", "None").Say(client.Observation{Thing: thing, Value: client.Text("open")})
	must(t, operator.Revoke(t.Context(), "prankster"))
	l.Settle()
	var shared bytes.Buffer
	warnings, err := operator.EvidenceWithWarnings(t.Context(), &shared, thing)
	must(t, err)
	if *keep != "" {
		must(t, os.WriteFile(*keep, shared.Bytes(), 0o644))
	}

	t.Run("it gives the stores' verdicts", func(t *testing.T) {
		var whole bytes.Buffer
		must(t, operator.Evidence(t.Context(), &whole, thing, client.WithHomeOnly()))
		for network, text := range map[string][]byte{"norvale": whole.Bytes(), "tessaly": shared.Bytes()} {
			c, err := evidence.Verify(text)
			must(t, err)
			live, err := l.Operator(network).Thing(t.Context(), thing)
			must(t, err)
			got, _ := json.Marshal(c.Verdicts)
			if want, _ := json.Marshal(live.Facts); !bytes.Equal(got, want) || c.PolicyVersion != live.PolicyVersion {
				t.Errorf("%s has\n%s\nand the bundle\n%s", network, want, got)
			}
		}
		if err := operator.Evidence(t.Context(), &whole, "bridge/none"); !client.NotFound(err) {
			t.Errorf("a thing with no reports gave %v", err)
		}
	})
	t.Run("only its caller is told what it leaves out", func(t *testing.T) {
		c, err := evidence.Verify(shared.Bytes())
		must(t, err)
		if c.Omission != nil || len(warnings) != 1 || !strings.Contains(warnings[0], "left out") || bytes.Contains(shared.Bytes(), []byte("secret")) {
			t.Errorf("it omits %+v, and comes with %q", c.Omission, warnings)
		}
		crew.Say(client.Observation{Thing: "refuge/1", Value: client.Text("open"), HomeOnly: true})
		if err := operator.Evidence(t.Context(), new(bytes.Buffer), "refuge/1"); !client.NotFound(err) || !strings.Contains(err.Error(), "home-only") {
			t.Errorf("a thing with only home-only reports gave %v", err)
		}
	})
	t.Run("it carries no draft", func(t *testing.T) {
		n, err := admin.Load(l.Networks["norvale"].Folder)
		must(t, err)
		draft, err := n.Draft()
		must(t, err)
		must(t, n.Sign(append(draft, "# an idea\n"...)))
		must(t, admin.Publish(t.Context(), operator, n.State.Documents()))
		var text bytes.Buffer
		must(t, operator.Evidence(t.Context(), &text, thing))
		if _, err := evidence.Verify(text.Bytes()); err != nil || strings.Contains(text.String(), "an idea") {
			t.Errorf("the bundle has the draft, or gives %v", err)
		}
	})
	t.Run("pins", func(t *testing.T) {
		c, err := evidence.Verify(shared.Bytes())
		must(t, err)
		anchors := c.Anchors()
		impostor, err := trust.NewRoot("tessaly")
		must(t, err)
		must(t, c.Pin(anchors))
		if len(anchors) != 2 || c.Pin(anchors[:1]) == nil || c.Pin([]trust.Anchor{anchors[0], impostor.Anchor()}) == nil {
			t.Errorf("%v passed without tessaly's key", anchors)
		}
	})
	t.Run("tampering", func(t *testing.T) {
		store, err := nodefolder.LoadNode(admin.NodeFolder(l.Networks["norvale"].Folder, "norvale-store-1"))
		must(t, err)
		tamper(t, shared.Bytes(), store.Identity)
	})
	t.Run("PROV", func(t *testing.T) {
		labtest.Need(t, "/usr/bin/python3", "-c", "import prov")
		var document bytes.Buffer
		must(t, operator.Prov(t.Context(), &document, thing))
		python := exec.CommandContext(t.Context(), "/usr/bin/python3", "testdata/read_prov.py")
		python.Stdin, python.Stderr = &document, os.Stderr
		out, err := python.Output()
		must(t, err)
		var got map[string]int
		must(t, json.Unmarshal(out, &got))
		if want := map[string]int{
			"Observation": 6, "Verdict": 2, "Source": 4, "Organization": 5, "Plan": 1, "Judging": 2, "Bulletin": 1,
			"Quotation": 1, "PrimarySource": 1, "Attribution": 6, "Delegation": 7, "Influence": 1, "Usage": 5, "Generation": 2,
			"Association": 2, "Derivation": 5, "Entity": 1,
		}; !reflect.DeepEqual(got, want) {
			t.Errorf("python3-prov read\n%v, want\n%v", got, want)
		}
	})
}

// tamper changes a bundle as anyone could, and then as the exporting network could.
func tamper(t *testing.T, text []byte, exporter block.Signer) {
	var envelope map[string]json.RawMessage
	must(t, json.Unmarshal(text, &envelope))
	original := envelope["contents"]
	verify := func(change func(*evidence.Contents)) (unsigned, signed error) {
		var contents evidence.Contents
		must(t, json.Unmarshal(original, &contents))
		change(&contents)
		envelope["contents"], _ = jsonv2.Marshal(contents)
		plain, _ := json.Marshal(envelope)
		again, err := contents.Sign(exporter)
		must(t, err)
		_, unsigned = evidence.Verify(plain)
		_, signed = evidence.Verify(again)
		return unsigned, signed
	}
	fails := func(what string, evenSigned bool, change func(*evidence.Contents)) {
		if unsigned, signed := verify(change); unsigned == nil || evenSigned && signed == nil {
			t.Errorf("with %s: %v, and once signed again: %v", what, unsigned, signed)
		}
	}
	var whole evidence.Contents
	if unsigned, signed := verify(func(c *evidence.Contents) { whole = *c }); unsigned != nil || signed != nil {
		t.Fatal(unsigned, signed)
	}
	fails("another verdict", true, func(c *evidence.Contents) { c.Verdicts[1].Status = "settled" })
	fails("another rule", true, func(c *evidence.Contents) { c.Verdicts[1].Status, c.RuleVersion = "settled", 1 })
	fails("another thing", true, func(c *evidence.Contents) { c.Thing = "bridge/2" })
	fails("another treaty", true, func(c *evidence.Contents) { c.Treaty += "#" })
	for _, kind := range []string{"revocation", "statement", "treaty-signature"} {
		fails("no "+kind, true, func(c *evidence.Contents) {
			c.Documents = slices.DeleteFunc(c.Documents, func(d string) bool { return strings.Contains(d, "\n"+kind+"\n") })
		})
	}
	for i, packed := range whole.Receipts {
		fails(fmt.Sprint("no receipt ", i), false, func(c *evidence.Contents) { c.Receipts = slices.Delete(c.Receipts, i, i+1) })
		var receipt block.Receipt
		must(t, wire.Unmarshal(packed, &receipt))
		records, err := record.ReadRows(receipt.Span.Log.Origin, receipt.Rows, receipt.Count)
		must(t, err)
		for j := range records {
			altered := slices.Clone(records)
			altered[j].Confidence = 99
			for what, rows := range map[string][]record.Record{"altered": altered, "missing": slices.Delete(slices.Clone(records), j, j+1)} {
				receipt.Rows, receipt.Count = record.AppendRows(nil, rows), len(rows)
				fails(fmt.Sprintf("record %d of receipt %d %s", j, i, what), true, func(c *evidence.Contents) { c.Receipts[i] = wire.MustMarshal(receipt) })
			}
		}
	}
}
