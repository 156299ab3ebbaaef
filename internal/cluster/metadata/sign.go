package metadata

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"unicode/utf8"

	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// ParseTreaty is treaty.Parse, and also checks the members' root keys.
func ParseTreaty(text []byte) (*treaty.Treaty, error) {
	t := &treatyText{Text: string(text)}
	err := t.check()
	return t.treaty, err
}

// SignTreaty returns the documents by which home signs a treaty, or says why it
// must not. A network that joins late first adds a member's documents to s, for
// the parent's text. Without names members whom it leaves out, and that cannot sign.
func (s *State) SignTreaty(root *trust.Root, text []byte, without ...string) ([]Document, error) {
	t, err := readDraft(s, text)
	if err != nil {
		return nil, err
	}
	for _, network := range without {
		if !slices.Contains(s.partners, network) {
			return nil, fmt.Errorf("%.40q is not another member of the treaty in force", network)
		} else if t.treaty.Member(network) != nil {
			return nil, fmt.Errorf("it still names %s: remove that [[member]] first", network)
		}
	}
	docs := []Document{root.Document(kindTreaty, t), root.Document(kindSignature, vote{Treaty: t.digest, Without: without, Parts: t.treaty.Member(s.Home()) == nil, Protocol: LatestProtocol})}
	d, dropping := s.Draft(t.digest), droppedBy(s, t.treaty)
	switch {
	case d != nil && (d.Status == Refused || d.Status == Withdrawn):
		return nil, fmt.Errorf("it has been %s: change the text, if only a comment, to propose it again", d.Status)
	case d != nil && slices.Contains(d.Signed, s.Home()) && len(without) == 0:
		return nil, nil
	case d != nil && slices.Contains(d.Signed, s.Home()):
		return docs, nil
	case s.inForce == nil || t.treaty.Parent == s.inForce.Digest:
	case len(s.partners) > 0 && dropping != nil:
		return nil, fmt.Errorf("the others have gone on without %s since version %d, %s; to join them again, first sign that version",
			s.Home(), dropping.Treaty.Version, dropping.Digest)
	case len(s.partners) > 0:
		return nil, fmt.Errorf("its parent must be the treaty in force, version %d, %s; to join other networks, first leave this one",
			s.inForce.Treaty.Version, s.inForce.Digest)
	case t.treaty.Version <= s.inForce.Treaty.Version:
		return nil, fmt.Errorf("its parent must be the treaty in force, version %d, %s; to join other networks, have them sign versions until theirs is as high",
			s.inForce.Treaty.Version, s.inForce.Digest)
	}
	if rival := s.findDraft(func(d *Draft) bool { return d.Status == Waiting && slices.Contains(d.Signed, s.Home()) }); rival != nil {
		return nil, fmt.Errorf("%s has signed the draft %s, which must be refused before it signs another", s.Home(), rival.Digest)
	}
	return docs, nil
}

// droppedBy returns the ancestor of a draft that follows the treaty in force, if that one leaves home out.
func droppedBy(s *State, t *treaty.Treaty) *Draft {
	for d := s.Draft(t.Parent); d != nil && s.inForce != nil; d = s.Draft(d.Treaty.Parent) {
		if d.Treaty.Parent == s.inForce.Digest && d.Treaty.Member(s.Home()) == nil {
			return d
		}
	}
	return nil
}

// RefuseTreaty returns the documents by which home refuses a draft. That frees its
// signers if home has not signed it, or once all who have signed it refuse it.
func (s *State) RefuseTreaty(root *trust.Root, text []byte, reason string) ([]Document, error) {
	t := &treatyText{Text: string(text)}
	if err := t.check(); err != nil {
		return nil, err
	}
	if d := s.Draft(t.digest); d != nil && (d.Status == InForce || d.Status == Superseded) {
		return nil, errors.New("every member has signed it, so only a new version can change it")
	}
	return []Document{root.Document(kindTreaty, t), root.Document(kindRefusal, vote{Treaty: t.digest, Reason: reason})}, nil
}

func readDraft(s *State, text []byte) (*treatyText, error) {
	t := &treatyText{Text: string(text)}
	if err := t.check(); err != nil {
		return nil, err
	}
	if !utf8.Valid(text) {
		return nil, errors.New("it is not UTF-8")
	}
	// A text proves itself by its digest, so an unknown network's copy will do.
	texts := s.texts()
	for _, e := range s.waiting {
		if other, ok := e.body.(*treatyText); ok {
			texts[other.digest] = other
		}
	}
	signers, err := t.signers(texts[t.treaty.Parent])
	if err != nil {
		return nil, err
	}
	if !slices.Contains(signers, s.home) {
		return nil, fmt.Errorf("it does not name %s with its root key, %s", s.Home(), s.home)
	}
	return t, checkNames(s, t, texts)
}

// checkNames says why a draft would give one name to two networks. Records, seals and
// revocations are kept for ever under the name alone, so the second would take over the first one's.
// Where an earlier release let that happen, the name stays with the last key that had it.
func checkNames(s *State, draft *treatyText, texts map[string]*treatyText) error {
	last := map[string]trust.Anchor{}
	for t := texts[draft.treaty.Parent]; t != nil; t = texts[t.treaty.Parent] {
		for _, a := range t.anchors {
			if _, named := last[a.Network]; !named {
				last[a.Network] = a
			}
		}
	}
	for _, a := range slices.Concat(draft.anchors, slices.SortedFunc(maps.Values(s.members), compareAnchors), AdmissionsOf(s).newcomers(AdmissionsOf(s).trustedTreaties())) {
		if other, named := last[a.Network]; named && other != a {
			return fmt.Errorf("the name %s has belonged to a member with another root key; a network that is founded again needs a new name", a.Network)
		}
		last[a.Network] = a
	}
	return nil
}
