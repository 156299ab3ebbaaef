package admin

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/tomlfile"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// Draft returns a treaty to edit and sign: the next version of the one in force,
// or the example if there is none, with an entry for each joiner. A network that
// has left, or is a member by admission, gets one for itself alone.
func (n *Network) Draft(joiners ...treaty.Member) ([]byte, error) {
	current := n.State.Draft(n.State.TreatyDigest())
	if current == nil {
		return treaty.Example(append([]treaty.Member{n.Member()}, joiners...)), nil
	}
	text, err := treaty.Successor(current.Text)
	if current.Treaty.Member(n.Name()) == nil || n.State.IsAdmitted(n.Name()) {
		text, err = n.draftAlone(current)
	}
	for _, m := range joiners {
		text = append(text, treaty.ExampleEntry(m)...)
	}
	return text, err
}

// draftAlone is the next treaty of a network that has left: the rules that it last
// agreed to, with itself as the only member and steward.
func (n *Network) draftAlone(current *metadata.Draft) ([]byte, error) {
	last := current
	for last != nil && last.Treaty.Member(n.Name()) == nil {
		last = n.State.Draft(last.Treaty.Parent)
	}
	if last == nil {
		return nil, fmt.Errorf("no treaty that names %s is held", n.Name())
	}
	var terms map[string]any
	if err := toml.Unmarshal(tomlfile.Plain(last.Text), &terms); err != nil {
		return nil, err
	}
	terms["version"], terms["parent"] = current.Treaty.Version+1, current.Digest
	var levels []map[string]string
	for _, l := range last.Treaty.NamedLevels(last.Treaty.Member(n.Name())) {
		levels = append(levels, map[string]string{"name": l.Name, "class": l.Class})
	}
	terms["member"] = []map[string]any{{"name": n.Name(), "root_key": n.Member().RootKey, "levels": levels}}
	delete(terms, "admission")
	// It parsed as a treaty, so these have the types that a treaty's have.
	mandates, _ := terms["ruling"].([]any)
	for _, m := range mandates {
		delete(m.(map[string]any), "by")
	}
	return toml.Marshal(terms)
}

// Sign signs a treaty. It is in force here once Adopt has brought the others' signatures,
// except those of the former members that it goes without.
func (n *Network) Sign(text []byte, without ...string) error {
	behind := slices.DeleteFunc(n.State.PartnersBefore(metadata.Protocol3), func(partner string) bool { return slices.Contains(without, partner) })
	if t, err := treaty.Parse(text); err == nil && t.Format >= 3 && len(behind) > 0 {
		return fmt.Errorf("sign treaty: its format is %d, which needs every member on release 0.5.0 or later, and no word of an upgrade has come from %s",
			t.Format, strings.Join(behind, " or "))
	} else if err == nil && t.CheckWindows() != nil {
		return fmt.Errorf("sign treaty: %w", t.CheckWindows())
	}
	docs, err := n.State.SignTreaty(n.Root, text, without...)
	if err != nil {
		return fmt.Errorf("sign treaty: %w", err)
	}
	return n.Add(docs...)
}

// Refuse refuses a draft.
func (n *Network) Refuse(text []byte, reason string) error {
	docs, err := n.State.RefuseTreaty(n.Root, text, reason)
	if err != nil {
		return fmt.Errorf("refuse treaty: %w", err)
	}
	return n.Add(docs...)
}

// Public returns what this network gives another before they have a link. It
// holds no secret and no address.
func (n *Network) Public() []metadata.Document { return n.State.SharedDocuments() }

// Adopt takes in another network's Public documents. Those of a network that is
// in no treaty signed here give charter.ErrUnknownKey; they count if Sign follows.
func (n *Network) Adopt(docs ...metadata.Document) error {
	state, err := n.State.AddShared(docs...)
	// The treaty that raises an overdrawn partner's budgets comes in the same file as its flood.
	if n.State = state; errors.Is(err, metadata.ErrOverdraft) {
		err = nil
	}
	return errors.Join(err, n.Add())
}

// HoldsAnyForeign reports whether any of docs is another network's, and is held.
func (n *Network) HoldsAnyForeign(docs []metadata.Document) bool {
	offered := map[trust.DocumentID]bool{}
	for _, doc := range docs {
		offered[doc.ID()] = true
	}
	return slices.ContainsFunc(n.State.Held(), func(h metadata.Held) bool { return offered[h.ID] && h.Anchor != n.State.Anchor() })
}

// Agree passes a treaty round networks that one process holds, as a lab or a
// test does: each signs by itself, and they exchange only Public documents.
// With no text, the first network drafts one that admits all the others.
func Agree(text []byte, networks ...*Network) (err error) {
	if text == nil {
		var joiners []treaty.Member
		for _, n := range networks[1:] {
			if networks[0].State.Treaty().Member(n.Name()) == nil {
				joiners = append(joiners, n.Member())
			}
		}
		if text, err = networks[0].Draft(joiners...); err != nil {
			return err
		}
	}
	var passed []metadata.Document
	for _, n := range networks {
		_ = n.Adopt(passed...) // strangers until it has signed; the second round reports what is really wrong
		if err := n.Sign(text); err != nil {
			return fmt.Errorf("%s: %w", n.Name(), err)
		}
		passed = append(passed, n.Public()...)
	}
	for _, n := range networks {
		if err := n.Adopt(passed...); err != nil {
			return fmt.Errorf("%s: adopt treaty: %w", n.Name(), err)
		}
	}
	return nil
}
