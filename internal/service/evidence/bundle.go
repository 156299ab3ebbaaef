// Package evidence puts what a network knows of one thing into a bundle that can
// be checked with no server, and writes the same lineage as W3C PROV-JSON.
//
// A receipt proves that its origin signed these records. It cannot prove that
// there are no other receipts, so the exporting store signs the whole bundle.
package evidence

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.org/entente/internal/base/wire"
	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/trust"
)

// A format names the layout of a bundle, and is the purpose of its signature.
const (
	fourthFormat = "entente evidence 4" // is written only if it has the records of linked ids, or is of the past
	format       = "entente evidence 3"
	secondFormat = "entente evidence 2" // has no doubts, and says nothing of twins
	firstFormat  = "entente evidence 1" // has no rule_version, which is then 1, and no omission
)

// MaxSize bounds a bundle, in bytes.
const MaxSize = 512 << 20

// A bundle is one JSON object. The signature is over the SHA-256 of Contents in
// canonical form (RFC 8785), so that a bundle survives any tool that rewrites JSON.
type bundle struct {
	Format    string         `json:"format"`
	Contents  jsontext.Value `json:"contents"`
	Key       []byte         `json:"key"` // a trust.KeyID
	Signature []byte         `json:"signature"`
}

// Contents is what the exporting store signs.
type Contents struct {
	Thing    string   `json:"thing"`
	Linked   []string `json:"linked,omitempty"` // the other ids whose records it has
	Exporter string   `json:"exporter"`         // the network's anchor
	// At is the time by which verdicts were overdue, on the exporter's timeline.
	At timeline.Instant `json:"at,omitzero"`
	// In a bundle of the past, these came later and do not count: the sums of some records, and the places of some documents.
	LaterRecords   []string `json:"later_records,omitempty"`
	LaterDocuments []int    `json:"later_documents,omitempty"`
	// HomeOnly says that home-only reports are included. Without them, the verdicts
	// are those that a partner reaches.
	HomeOnly bool `json:"home_only"`
	// Omission is only in the bundles of releases 0.2.0 to 0.4.0. It tells whoever gets one that there are home-only reports.
	Omission *Omission `json:"omission,omitzero"`
	// Doubts is what twins held against the verdicts, by attribute. It is nil in a bundle that is too old to say.
	Doubts map[string]answer.Doubt `json:"doubts"`
	answer.Freshness
	RuleVersion int       `json:"rule_version"` // of the rule that gave the verdicts
	Verdicts    []Finding `json:"verdicts"`
	Treaty      string    `json:"treaty"` // the text in force, with each network's mapping
	Documents   []string  `json:"documents"`
	Receipts    [][]byte  `json:"receipts"` // each a block.Receipt in CBOR
}

// A Finding is a verdict without its wording.
type Finding struct {
	Attribute  string `json:"attribute"`
	Status     string `json:"status"`
	Value      string `json:"value"`
	Rule       string `json:"rule"`
	InputCount int    `json:"input_count"`
	// Inputs is the SHA-256 of a line for each input, in byte order: its id, role,
	// weight and class, with a space between.
	Inputs string `json:"inputs_sha256"`
}

// Recorded is the verdicts of a bundle that was made under another version of the
// rule. Its store signed them, but this program cannot work them out again.
type Recorded struct {
	RuleVersion int       `json:"rule_version"`
	Verdicts    []Finding `json:"verdicts"`
}

// Findings returns the verdicts as a bundle states them. It spells names as JSON
// will, so that they compare equal once read back.
func (c *Case) Findings() (all []Finding) {
	for _, v := range c.Verdicts {
		lines := make([]string, len(v.Inputs))
		for i, in := range v.Inputs {
			lines[i] = fmt.Sprintln(in.ID, in.Role, in.Weight, in.Class)
		}
		slices.Sort(lines)
		sum := sha256.New()
		for _, line := range lines {
			sum.Write([]byte(line))
		}
		value := ""
		if v.Value.Kind < record.Withdrawn {
			value = spelt(v.Value.String())
		}
		all = append(all, Finding{spelt(v.Attribute), v.Status, value, v.Rule, v.InputCount, hex.EncodeToString(sum.Sum(nil))})
	}
	return all
}

// Bundle returns the case as a bundle, signed by a store of the network that judged it.
func (c *Case) Bundle(by block.Signer) ([]byte, error) {
	contents := Contents{
		Thing: c.Thing, Linked: c.Linked, At: c.At, Exporter: c.state.Anchor().String(), HomeOnly: c.HomeOnly, Doubts: c.Doubts, Freshness: c.Freshness,
		RuleVersion: c.policy.RuleVersion, Verdicts: c.Findings(), Treaty: treatyText(cmp.Or(c.Documents, c.state)),
	}
	contents.LaterRecords = slices.Sorted(maps.Keys(c.Lacked))
	for i, d := range c.state.GoverningDocuments(c.HomeOnly) {
		if contents.Documents = append(contents.Documents, string(d)); c.Documents != nil && !c.Documents.Has(d.ID()) {
			contents.LaterDocuments = append(contents.LaterDocuments, i)
		}
	}
	for i := range c.receipts {
		contents.Receipts = append(contents.Receipts, wire.MustMarshal(&c.receipts[i]))
	}
	return contents.Sign(by)
}

// Sign returns a bundle of these contents.
func (c *Contents) Sign(by block.Signer) ([]byte, error) {
	text, err := json.Marshal(c, json.Deterministic(true))
	if err != nil {
		return nil, err
	}
	sum, err := digest(text)
	if err != nil {
		return nil, err
	}
	key, format := by.KeyID(), format
	if len(c.Linked) > 0 || c.Known != nil {
		format = fourthFormat
	}
	out, err := json.Marshal(bundle{Format: format, Contents: text, Key: key[:], Signature: by.Sign(format, sum[:])}, jsontext.WithIndent(" "))
	return append(out, '\n'), err
}

func digest(contents jsontext.Value) ([sha256.Size]byte, error) {
	canonical := contents.Clone()
	err := canonical.Canonicalize()
	return sha256.Sum256(canonical), err
}

func treatyText(state *metadata.State) string {
	if d := state.Draft(state.TreatyDigest()); d != nil {
		return string(d.Text)
	}
	return ""
}

// Verify checks a bundle, and judges its records again. Everything in it leads
// back to the Case's Anchors; whether those are genuine is for Pin to say.
func Verify(text []byte) (*Case, error) {
	contents, state, signer, err := open(text)
	if err != nil {
		return nil, err
	}
	receipts := make([]block.Receipt, len(contents.Receipts))
	for i, packed := range contents.Receipts {
		if err := wire.Unmarshal(packed, &receipts[i]); err != nil {
			return nil, fmt.Errorf("read receipt %d: %w", i+1, err)
		}
	}
	at := contents.moment(state)
	then := cmp.Or(at.Documents, state)
	c, err := Judge(state, at, contents.Thing, contents.HomeOnly, receipts)
	switch {
	case err != nil:
		return nil, err
	case then.PolicyVersionOf(contents.RuleVersion, c.policy.Order) != contents.PolicyVersion || treatyText(then) != contents.Treaty:
		return nil, errors.New("the documents do not give the treaty, revocations and crossings that the bundle was judged under")
	case contents.RuleVersion != c.policy.RuleVersion:
		c.Recorded = &Recorded{contents.RuleVersion, contents.Verdicts}
	case !slices.Equal(c.Findings(), contents.Verdicts):
		return nil, errors.New("the records do not give the verdicts that the bundle states")
	}
	c.Store, c.Omission, c.Freshness = signer, contents.Omission, contents.Freshness
	c.heed(contents.Doubts)
	return c, nil
}

// moment takes the state of all the bundle's documents.
func (c *Contents) moment(all *metadata.State) Moment {
	at := Moment{At: c.At, Lacked: map[string]bool{}}
	if c.Known == nil {
		return at
	}
	for _, sum := range c.LaterRecords {
		at.Lacked[sum] = true
	}
	var earlier []metadata.Document
	for i, d := range c.Documents {
		if _, later := slices.BinarySearch(c.LaterDocuments, i); !later {
			earlier = append(earlier, metadata.Document(d))
		}
	}
	at.Documents, _ = metadata.Build(all.Anchor(), earlier...) // any that matters shows in the policy's version
	return at
}

// open checks the exporting store's signature, and returns that store's name.
func open(text []byte) (c Contents, state *metadata.State, store string, err error) {
	var b bundle
	if err := json.Unmarshal(text, &b); err != nil {
		return c, nil, "", fmt.Errorf("not an evidence bundle: %w", err)
	}
	if !slices.Contains([]string{fourthFormat, format, secondFormat, firstFormat}, b.Format) {
		return c, nil, "", fmt.Errorf("the file's format is %.40q, and this program reads up to %q", b.Format, fourthFormat)
	}
	if err := json.Unmarshal(text, new(bundle), json.RejectUnknownMembers(true)); err != nil {
		return c, nil, "", fmt.Errorf("the bundle has a field that is not signed: %w", err)
	}
	if len(b.Key) != len(trust.KeyID{}) {
		return c, nil, "", errors.New("the bundle's key is not the name of a key")
	}
	c.RuleVersion = 1
	sum, err := digest(b.Contents)
	if err := cmp.Or(err, json.Unmarshal(b.Contents, &c)); err != nil {
		return c, nil, "", fmt.Errorf("read contents: %w", err)
	}
	anchor, err := trust.ParseKey(c.Exporter)
	if err != nil {
		return c, nil, "", fmt.Errorf("read exporter: %w", err)
	}
	documents := make([]metadata.Document, len(c.Documents))
	for i, d := range c.Documents {
		documents[i] = metadata.Document(d)
	}
	if state, err = metadata.Build(anchor, documents...); err != nil {
		return c, nil, "", fmt.Errorf("check documents: %w", err)
	}
	id := trust.KeyID(b.Key)
	if err := state.Verify(anchor.Network, id, b.Format, sum[:], b.Signature); err != nil {
		return c, nil, "", fmt.Errorf("the bundle is not as its store signed it: %w", err)
	}
	key, _ := state.Key(anchor.Network, id)
	if key.Stolen {
		return c, nil, "", fmt.Errorf("the key of %s, which signed the bundle, was stolen", key.Node)
	}
	return c, state, key.Node, nil
}
