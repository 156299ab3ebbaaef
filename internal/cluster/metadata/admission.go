package metadata

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// Admissions is a State's answers about networks that join by its registrars.
type Admissions struct{ *State }

// AdmissionsOf returns those of a State.
func AdmissionsOf(s *State) Admissions { return Admissions{s} }

// A joinRequest is a newcomer's consent to a treaty, to the later versions that its founders sign, and to the relaying of its reports to whoever joins.
type joinRequest struct {
	Treaty string              `json:"treaty"`
	Levels []treaty.NamedLevel `json:"levels"`
	// Leaves is the treaty that was in force for the newcomer, which its admission ends.
	Leaves string `json:"leaves,omitempty"`
	// Replaces has the ids of the newcomer's earlier requests, in hex.
	Replaces []string `json:"replaces,omitempty"`
}

func (r *joinRequest) check() error {
	const mostLevels, longestName = 64, 256
	seen := map[string]bool{}
	for _, l := range r.Levels {
		if l.Name == "" || seen[l.Name] || len(l.Name)+len(l.Class) > longestName {
			return fmt.Errorf("the level %.40q is empty, too long or given twice", l.Name)
		}
		seen[l.Name] = true
	}
	if r.Treaty == "" || len(r.Levels) == 0 || len(r.Levels) > mostLevels {
		return fmt.Errorf("it must name a treaty, and from 1 to %d levels", mostLevels)
	}
	return nil
}

// An admission is one registrar's signature on a request. It encloses that, since nobody holds a stranger's own documents.
type admission struct {
	Request   string   `json:"request"`
	Rotations []string `json:"rotations,omitempty"` // from the newcomer's first root to the one that signed

	request *entry
}

func (a *admission) check() (err error) {
	enclosed := func(doc, kind string) (*entry, error) {
		if c, err := Document(doc).Open(); err != nil || c.Kind != kind {
			return nil, errors.Join(fmt.Errorf("it must enclose a %s", kind), err)
		}
		return open(Document(doc))
	}
	if a.request, err = enclosed(a.Request, kindJoinRequest); err != nil {
		return err
	}
	root := a.request.Anchor.Key
	for _, doc := range a.Rotations[:min(len(a.Rotations), trust.MaxRotations)] {
		e, err := enclosed(doc, trust.KindRotation)
		if err != nil {
			return err
		} else if e.Anchor == a.request.Anchor && e.signer == root && root != a.request.signer {
			root = e.body.(*rotation).Key
		}
	}
	if root != a.request.signer {
		return errors.New("the request is not signed by the newcomer's root")
	}
	return nil
}

// Ended is where an Application stands that enough registrars signed, and that the treaty in force does not have. The others are InForce or Waiting.
const Ended = "ended"

// An Application is a newcomer's request, and where it stands.
type Application struct {
	Anchor trust.Anchor
	Treaty string // the digest of the version that it accepted
	Levels []treaty.NamedLevel
	Signed []string // the networks that have signed its admission, sorted
	Status string

	id       trust.DocumentID
	leaves   string
	replaces []string
	signers  []trust.Anchor
	enclosed *admission // any of theirs
}

// applicationsHeld returns each request that an admission encloses, and home's own. The order depends on nothing but the set.
func (s Admissions) applicationsHeld() []*Application {
	byID := map[trust.DocumentID]*Application{}
	of := func(request *entry) *Application {
		if r := request.body.(*joinRequest); byID[request.ID] == nil {
			byID[request.ID] = &Application{Anchor: request.Anchor, Treaty: r.Treaty, Levels: r.Levels, Status: Waiting, id: request.ID, leaves: r.Leaves, replaces: r.Replaces}
		}
		return byID[request.ID]
	}
	for _, e := range s.byKind[kindJoinRequest] {
		if e.Anchor == s.home {
			of(e)
		}
	}
	for _, e := range s.byKind[kindAdmission] {
		a := of(e.body.(*admission).request)
		if a.enclosed = e.body.(*admission); !slices.Contains(a.signers, e.Anchor) {
			a.signers, a.Signed = append(a.signers, e.Anchor), append(a.Signed, e.Anchor.Network)
			slices.Sort(a.Signed)
		}
	}
	return slices.SortedFunc(maps.Values(byID), func(a, b *Application) int {
		return cmp.Or(strings.Compare(a.Anchor.Network, b.Anchor.Network), bytes.Compare(a.id[:], b.id[:]))
	})
}

// registrarsIn counts those of a treaty that have signed.
func (a *Application) registrarsIn(t *treatyText) (n int) {
	for _, signer := range a.signers {
		if terms := t.treaty.Admission; terms != nil && slices.Contains(t.anchors, signer) && slices.Contains(terms.Registrars, signer.Network) {
			n++
		}
	}
	return n
}

// isSigned reports whether enough registrars of the treaty that it names have signed. That text may be nil.
func (a *Application) isSigned(t *treatyText) bool {
	return t != nil && t.treaty.Admission != nil && a.registrarsIn(t) >= t.treaty.Admission.Needs
}

// carriesOn reports whether a version binds those whom its parent admitted. Most of the parent's founders must have signed it,
// and some must stay, or one that went on without the others would take the newcomers with it.
func (t *treatyText) carriesOn(parent *treatyText, signatures map[voter]vote) bool {
	if parent == nil || parent.treaty.Admission == nil {
		return false
	}
	signed, stays := 0, false
	for _, a := range parent.anchors {
		if _, has := signatures[voter{a, t.digest}]; has {
			signed++
		} else if !t.goesWithout(a, parent, signatures) {
			return false
		}
		stays = stays || slices.Contains(t.anchors, a)
	}
	return stays && 2*signed > len(parent.anchors)
}

// trustedTreaties is signedLineage, with the versions that carry on from one which home has asked to join.
func (s Admissions) trustedTreaties() map[string]bool {
	trusted, texts := s.signedLineage(), s.texts()
	var follow []string
	for _, e := range s.byKind[kindJoinRequest] {
		if e.Anchor == s.home {
			follow = append(follow, e.body.(*joinRequest).Treaty)
		}
	}
	for signatures := s.votes(kindSignature); len(follow) > 0; follow = follow[1:] {
		for digest, t := range texts {
			if t.treaty.Parent == follow[0] && t.carriesOn(texts[follow[0]], signatures) {
				trusted[digest], follow = true, append(follow, digest)
			}
		}
	}
	return trusted
}

// newcomers returns the networks that are admitted under some trusted treaties, or whose admission home has signed.
func (s Admissions) newcomers(trusted map[string]bool) (anchors []trust.Anchor) {
	texts := s.texts()
	for _, a := range s.applicationsHeld() {
		if trusted[a.Treaty] && (a.isSigned(texts[a.Treaty]) || slices.Contains(a.signers, s.home)) {
			anchors = append(anchors, a.Anchor)
		}
	}
	return anchors
}

// deriveAdmissions gives each draft the members that it has by admission. The drafts are in order of version.
func (s *builder) deriveAdmissions(signatures map[voter]vote) {
	if s.applications = AdmissionsOf(s.State).applicationsHeld(); len(s.applications) == 0 && !slices.ContainsFunc(s.drafts, func(d *Draft) bool { return d.Treaty.Admission != nil }) {
		return
	}
	for _, d := range s.drafts {
		// A name keeps its key through all versions. One that a version has named or dropped gets the zero anchor, and is never admitted again.
		parent := s.Draft(d.Treaty.Parent)
		if d.names = map[string]trust.Anchor{}; parent != nil {
			maps.Copy(d.names, parent.names)
			d.carriesOn = d.text.carriesOn(parent.text, signatures)
		}
		for _, a := range d.text.anchors {
			d.names[a.Network] = trust.Anchor{}
		}
		if d.Treaty.Admission == nil {
			continue
		}
		for _, name := range d.Treaty.Admission.Dropped {
			d.names[name] = trust.Anchor{}
		}
		candidates := slices.DeleteFunc(slices.Clone(s.applications), func(a *Application) bool { return a.Treaty != d.Digest || !a.isSigned(d.text) })
		if d.carriesOn {
			// A registrar that has been replaced could go on signing under the old version.
			candidates = append(candidates, slices.DeleteFunc(slices.Clone(parent.admitted), func(a *Application) bool { return a.registrarsIn(d.text) == 0 })...)
		}
		d.admit(candidates)
	}
}

// admit takes the first of some applications for each name that is free.
func (d *Draft) admit(candidates []*Application) {
	slices.SortStableFunc(candidates, func(a, b *Application) int { return strings.Compare(a.Anchor.Network, b.Anchor.Network) })
	var members []treaty.Member
	for _, a := range candidates {
		name := a.Anchor.Network
		if owner, taken := d.names[name]; taken && owner != a.Anchor || d.admissionOf(a.Anchor) != nil {
			continue
		}
		d.names[name], d.admitted = a.Anchor, append(d.admitted, a)
		members = append(members, d.Treaty.Newcomer(name, a.Anchor.String(), a.Levels))
	}
	d.Treaty = d.Treaty.With(members)
}

// Unkept returns the networks that a draft's parent has admitted, and that are no members under the draft, or would not be.
func (s Admissions) Unkept(d *Draft) (names []string) {
	parent := s.Draft(d.Treaty.Parent)
	if parent == nil {
		return nil
	}
	// Suppose that it is signed by all whom no signer goes without.
	signatures := s.votes(kindSignature)
	var without []string
	for _, a := range parent.text.anchors {
		without = append(without, signatures[voter{a, d.Digest}].Without...)
	}
	for _, a := range parent.text.anchors {
		if _, signed := signatures[voter{a, d.Digest}]; !signed && !slices.Contains(without, a.Network) {
			signatures[voter{a, d.Digest}] = vote{Without: without}
		}
	}
	for _, a := range parent.admitted {
		kept := d.text.carriesOn(parent.text, signatures) && d.names[a.Anchor.Network] == a.Anchor && a.registrarsIn(d.text) > 0
		if !kept && !slices.Contains(d.anchors(), a.Anchor) && a.Anchor != s.home {
			names = append(names, a.Anchor.Network)
		}
	}
	return names
}

// admissionOf returns the application by which a draft has a member, or nil. A nil draft has none.
func (d *Draft) admissionOf(network trust.Anchor) *Application {
	if d != nil {
		for _, a := range d.admitted {
			if a.Anchor == network {
				return a
			}
		}
	}
	return nil
}

// anchors returns those of a draft's members, whether it names them or they are admitted.
func (d *Draft) anchors() []trust.Anchor {
	all := slices.Clip(d.text.anchors)
	for _, a := range d.admitted {
		all = append(all, a.Anchor)
	}
	return all
}

// lineage returns a draft, which may be nil, and its ancestors.
func (s *treaties) lineage(d *Draft) (all []*Draft) {
	for ; d != nil; d = s.Draft(d.Treaty.Parent) {
		all = append(all, d)
	}
	return all
}

// settleApplications says where each stands under the treaty in force.
func (s *builder) settleApplications() {
	for _, a := range s.applications {
		switch d := s.Draft(a.Treaty); {
		case s.inForce != nil && slices.Contains(s.inForce.admitted, a):
			a.Status = InForce
		case d != nil && a.isSigned(d.text) && slices.Contains(s.history, d):
			a.Status = Ended
		}
	}
}

// Applications returns, by name, the requests to join that some registrar has signed, and home's own. The caller must not change them.
func (s *treaties) Applications() []*Application { return s.applications }

// IsAdmitted reports whether a network is a member by admission.
func (s *treaties) IsAdmitted(network string) bool {
	m := s.Treaty().Member(network)
	return m != nil && m.Admitted
}

// admissionsDigested returns, for each treaty of the history, the requests that it has admitted. It is empty if there are none.
func (s *treaties) admissionsDigested() (words []string) {
	for _, d := range s.history {
		for _, a := range d.admitted {
			words = append(words, fmt.Sprintf("%s %x", d.Digest, a.id))
		}
	}
	return words
}

// errNameTaken is why the door refuses a second network under an admitted one's name, which could otherwise take its place.
var errNameTaken = errors.New("its name belongs to a member with another root key")

func (s Admissions) takesAName(e *entry) bool {
	a, admits := e.body.(*admission)
	if !admits {
		return false
	}
	owner, known := s.members[a.request.Anchor.Network]
	return known && owner != a.request.Anchor && s.inForce != nil && s.inForce.names[owner.Network] == owner
}
