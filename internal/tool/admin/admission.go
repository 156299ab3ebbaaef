package admin

import (
	"fmt"
	"slices"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// Join asks to be admitted under a treaty. With no levels, it asks for those of its own treaty, or else for the example's.
func (n *Network) Join(text []byte, levels []treaty.NamedLevel) error {
	if own := n.State.Treaty(); len(levels) == 0 {
		if own.Member(n.Name()) == nil {
			own, _ = treaty.Parse(treaty.Example([]treaty.Member{n.Member()})) // the example is valid
		}
		levels = own.NamedLevels(own.Member(n.Name()))
	}
	docs, err := metadata.AdmissionsOf(n.State).AskToJoin(n.Root, text, levels)
	if err != nil {
		return fmt.Errorf("ask to join: %w", err)
	}
	return n.Add(docs...)
}

// Admit signs, as a registrar, the request that is among a newcomer's Public documents, and takes in the newcomer's own.
func (n *Network) Admit(theirs ...metadata.Document) (trust.Anchor, error) {
	doc, newcomer, err := metadata.AdmissionsOf(n.State).AdmitRequest(n.Root, theirs)
	if err == nil {
		err = n.Add(doc)
	}
	if err != nil {
		return newcomer, err
	}
	return newcomer, n.Adopt(slices.DeleteFunc(slices.Clone(theirs), func(doc metadata.Document) bool {
		c, err := doc.Open()
		return err != nil || c.Anchor != newcomer
	})...)
}

// AdmitByName signs, as a registrar, the request of a newcomer that another registrar has signed.
func (n *Network) AdmitByName(name string) (newcomer trust.Anchor, _ error) {
	var docs []metadata.Document
	for _, a := range n.State.Applications() {
		if a.Anchor.Network != name || slices.Contains(a.Signed, n.Name()) {
			continue
		} else if len(docs) > 0 && a.Anchor != newcomer {
			return newcomer, fmt.Errorf("two networks ask to join as %s; admit the right one by its .public file", name)
		}
		doc, err := metadata.AdmissionsOf(n.State).AdmitApplication(n.Root, a)
		if err != nil {
			return newcomer, err
		}
		docs, newcomer = append(docs, doc), a.Anchor
	}
	if len(docs) == 0 {
		return newcomer, fmt.Errorf("no file is called %q, and no request under that name awaits this network's signature", name)
	}
	return newcomer, n.Add(docs...)
}
