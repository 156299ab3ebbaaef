package metadata

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// AskToJoin returns the documents by which home asks to be admitted under a treaty, or says why it must not.
func (s Admissions) AskToJoin(root *trust.Root, text []byte, levels []treaty.NamedLevel) ([]Document, error) {
	t := &treatyText{Text: string(text)}
	if err := t.check(); err != nil {
		return nil, err
	}
	request := &joinRequest{Treaty: t.digest, Levels: levels, Leaves: s.TreatyDigest()}
	switch terms := t.treaty.Admission; {
	case terms == nil:
		return nil, errors.New("it has no [admission], so a network joins only by a new version that every member signs")
	case t.treaty.Member(s.Home()) != nil || slices.Contains(terms.Dropped, s.Home()):
		return nil, fmt.Errorf("it names or has dropped %s", s.Home())
	case len(s.partners) > 0 && (!s.IsAdmitted(s.Home()) || t.digest != s.TreatyDigest() && !s.descends(t.treaty.Parent, s.TreatyDigest())):
		return nil, errors.New("to join other networks, first leave the treaty in force")
	}
	request.Replaces = s.replacedBy(request)
	for _, l := range levels {
		if !slices.ContainsFunc(t.treaty.Classes, func(c treaty.Class) bool { return c.Name == l.Class }) {
			return nil, fmt.Errorf("it has no class %.40q, which the level %.40q asks for", l.Class, l.Name)
		}
	}
	return []Document{root.Document(kindTreaty, t), root.Document(kindJoinRequest, request)}, request.check()
}

// replacedBy returns the ids of home's requests. If the last of them asks the same as a new one, that is the same document again.
func (s Admissions) replacedBy(r *joinRequest) (ids []string) {
	own := slices.DeleteFunc(slices.Clone(s.applications), func(a *Application) bool { return a.Anchor != s.home })
	for _, a := range own {
		if a.Treaty == r.Treaty && a.leaves == r.Leaves && slices.Equal(a.Levels, r.Levels) && !slices.ContainsFunc(own, func(later *Application) bool { return later.replacesRequest(a) }) {
			return a.replaces
		}
		ids = append(ids, hex.EncodeToString(a.id[:]))
	}
	return ids
}

// AdmitRequest returns home's signature on the request that is among a newcomer's documents, and says whose that is.
func (s Admissions) AdmitRequest(root *trust.Root, theirs []Document) (Document, trust.Anchor, error) {
	var request *entry
	var rotations []*entry
	opened, _ := openAll(theirs) // one that does not open is nil
	for _, e := range opened {
		switch {
		case e == nil:
		case e.Kind == trust.KindRotation:
			rotations = append(rotations, e)
		case e.Kind != kindJoinRequest || e.body.(*joinRequest).Treaty != s.TreatyDigest() || s.isSettled(e):
		case request != nil && slices.Contains(request.body.(*joinRequest).Replaces, hex.EncodeToString(e.ID[:])):
		case request != nil && request.ID != e.ID && !slices.Contains(e.body.(*joinRequest).Replaces, hex.EncodeToString(request.ID[:])):
			return nil, trust.Anchor{}, errors.New("it has more than one open request to join under the treaty in force")
		default:
			request = e
		}
	}
	if request == nil {
		return nil, trust.Anchor{}, errors.New("it has no open request to join under the treaty in force; the newcomer makes one with 'entente treaty join'")
	}
	a := &admission{Request: string(request.Document)}
	for _, e := range newParty(request.Anchor, slices.DeleteFunc(rotations, func(e *entry) bool { return e.Anchor != request.Anchor }), func(*entry) bool { return false }).rotations {
		a.Rotations = append(a.Rotations, string(e.Document))
	}
	doc, err := s.signAdmission(root, a)
	return doc, request.Anchor, err
}

// isSettled reports whether enough registrars have signed a request already.
func (s Admissions) isSettled(request *entry) bool {
	return slices.ContainsFunc(s.applications, func(a *Application) bool { return a.id == request.ID && a.Status != Waiting })
}

// AdmitApplication returns home's signature on a request that another registrar has signed.
func (s Admissions) AdmitApplication(root *trust.Root, a *Application) (Document, error) {
	if a.enclosed == nil {
		return nil, errors.New("no registrar has signed it")
	}
	return s.signAdmission(root, &admission{Request: a.enclosed.Request, Rotations: a.enclosed.Rotations})
}

func (s Admissions) signAdmission(root *trust.Root, a *admission) (Document, error) {
	if err := a.check(); err != nil {
		return nil, err
	}
	newcomer, t := a.request.Anchor, s.Treaty()
	if t == nil || t.Admission == nil {
		return nil, errors.New("the treaty in force has no [admission]")
	} else if !slices.Contains(t.Admission.Registrars, s.Home()) {
		return nil, fmt.Errorf("%s is not a registrar; those are %s", s.Home(), strings.Join(t.Admission.Registrars, ", "))
	} else if owner, taken := s.inForce.names[newcomer.Network]; taken && owner != newcomer {
		return nil, fmt.Errorf("the name %s has belonged to a member, or has been dropped; a network that joins again by admission needs a new name", newcomer.Network)
	} else if len(t.Members) >= treaty.MaxMembers && t.Member(newcomer.Network) == nil {
		return nil, fmt.Errorf("the treaty has %d members, which is the most", len(t.Members))
	}
	for _, other := range s.Networks() {
		if other.Network == newcomer.Network && other != newcomer {
			return nil, fmt.Errorf("%s has already signed for another network called %s, whose root key is %s", s.Home(), other.Network, other)
		}
	}
	return root.Document(kindAdmission, a), nil
}
