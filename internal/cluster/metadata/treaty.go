package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/platform/trust"
)

// A treatyText carries a treaty or a draft of one. It binds nobody.
type treatyText struct {
	Text string `json:"text"`

	treaty  *treaty.Treaty
	digest  string
	anchors []trust.Anchor // of the members
}

// lastText spares the reading of a text again for each member that has signed it.
var lastText atomic.Pointer[treatyText]

func (t *treatyText) check() (err error) {
	if last := lastText.Load(); last != nil && last.Text == t.Text {
		*t = *last
		return nil
	}
	if t.treaty, err = treaty.Parse([]byte(t.Text)); err != nil {
		return err
	}
	t.digest = treaty.Digest([]byte(t.Text))
	for _, m := range t.treaty.Members {
		anchor, err := trust.ParseKey(m.RootKey)
		if err == nil && anchor.Network != m.Name {
			err = fmt.Errorf("it is the key of %s", anchor.Network)
		}
		if err != nil {
			line := 1 + strings.Count(t.Text[:max(strings.LastIndex(t.Text, m.RootKey), 0)], "\n")
			return fmt.Errorf("line %d: root key of %s: %w", line, m.Name, err)
		}
		t.anchors = append(t.anchors, anchor)
	}
	lastText.Store(new(*t))
	return nil
}

// A vote is a signature or a refusal of the treaty with this digest.
type vote struct {
	Treaty string `json:"treaty"`
	Reason string `json:"reason,omitempty"`
	// Without names members that the treaty leaves out, whose signatures this signer does not wait for.
	Without []string `json:"without,omitempty"`
	// Parts means that the treaty leaves out this signer, who will hand over its last reports. Earlier releases did not.
	Parts bool `json:"parts,omitempty"`
	// Protocol is the latest that the signer speaks. Releases up to 0.4.0 gave none.
	Protocol Protocol `json:"protocol,omitempty"`
}

func (v *vote) check() error {
	if v.Treaty == "" {
		return errors.New("it names no treaty")
	}
	return nil
}

// Where a Draft stands.
const (
	InForce    = "in force"
	Superseded = "superseded" // an ancestor of the treaty in force
	Waiting    = "waiting"    // for signatures
	Refused    = "refused"    // by a member that has not signed it
	Withdrawn  = "withdrawn"  // by all who are known to have signed it; the others' signatures would still complete it
	Overtaken  = "overtaken"  // another version took its place
)

// A Draft is one treaty text and where it stands.
type Draft struct {
	Digest, Status string
	Text           []byte
	Treaty         *treaty.Treaty // with the members that it has by admission
	// Signed and Unsigned divide the networks that must sign: its members and its parent's.
	Signed, Unsigned []string
	// Without has those of its parent's members that it leaves out, and does not wait for.
	Without  []string
	Refusals map[string]string // network -> reason

	text        *treatyText
	signedByAll bool
	complete    bool // and home is among them

	admitted  []*Application
	names     map[string]trust.Anchor // see deriveAdmissions
	carriesOn bool                    // see treatyText.carriesOn
}

// outranks reports whether a draft comes into force in place of another, which may be nil, and whose version is no higher.
// Two versions of one number are both complete only if a member signed what it had refused. A refusal cannot undo a treaty, but it does decide between them.
func (d *Draft) outranks(other *Draft) bool {
	return other == nil || d.Treaty.Version > other.Treaty.Version || len(d.Refusals) < len(other.Refusals)
}

type treaties struct {
	drafts       []*Draft // by version, then digest
	inForce      *Draft
	applications []*Application
	members      map[string]trust.Anchor // home, and all who are or were members
	others       []string                // members but home, sorted
	partners     []string
	// history has the treaty in force, its ancestors, and those that bound home before it joined them, by version.
	history []*Draft
	// confined has the former members that never agreed to go on sharing with whoever joins.
	confined    map[string]bool
	budgetScale int // the highest of the treaty in force and its ancestors
}

func (s *State) texts() map[string]*treatyText {
	texts := map[string]*treatyText{}
	for _, e := range s.byKind[kindTreaty] {
		texts[e.body.(*treatyText).digest] = e.body.(*treatyText)
	}
	return texts
}

// signedLineage returns the digests of the treaties that home has signed or asked to join, and of their ancestors.
func (s *State) signedLineage() map[string]bool {
	texts, digests := s.texts(), map[string]bool{}
	for _, e := range slices.Concat(s.byKind[kindSignature], s.byKind[kindJoinRequest]) {
		for digest := treatyOf(e); e.Anchor == s.home && digest != "" && !digests[digest]; {
			if digests[digest] = true; texts[digest] != nil {
				digest = texts[digest].treaty.Parent
			}
		}
	}
	return digests
}

// strangers returns the networks not yet taken in that are named by a trusted treaty,
// or admitted under one. Nobody else can make a network known.
func (s *builder) strangers() []trust.Anchor {
	signed, found := AdmissionsOf(s.State).trustedTreaties(), map[trust.Anchor]bool{}
	for _, anchor := range AdmissionsOf(s.State).newcomers(signed) {
		if s.parties[anchor] == nil {
			found[anchor] = true
		}
	}
	for digest, t := range s.texts() {
		for _, anchor := range t.anchors {
			if signed[digest] && s.parties[anchor] == nil {
				found[anchor] = true
			}
		}
	}
	return slices.SortedFunc(maps.Keys(found), compareAnchors)
}

// signers returns who must sign t. Those who leave sign too, unless all who stay
// go without them. One that keeps no member of its
// parent is how a network that has left goes on: it binds only those that it names.
func (t *treatyText) signers(parent *treatyText) ([]trust.Anchor, error) {
	all := slices.Clone(t.anchors)
	version := 1
	if t.treaty.Parent != "" {
		if parent == nil {
			return all, fmt.Errorf("its parent, %s, is not known here: 'entente treaty adopt' takes it from a member's .public file", t.treaty.Parent)
		}
		version = parent.treaty.Version + 1
		if slices.ContainsFunc(all, func(a trust.Anchor) bool { return parent.treaty.Member(a.Network) != nil }) {
			all = append(all, parent.anchors...)
		}
	}
	slices.SortFunc(all, compareAnchors)
	all = slices.Compact(all)
	if t.treaty.Version != version {
		return all, fmt.Errorf("its version is %d, and must be %d", t.treaty.Version, version)
	}
	for i := 1; i < len(all); i++ {
		if all[i].Network == all[i-1].Network {
			return all, fmt.Errorf("it changes the root key of %s, which only a rotation can do", all[i].Network)
		}
	}
	return all, nil
}

type voter struct {
	anchor trust.Anchor
	digest string
}

func (s *State) votes(kind string) map[voter]vote {
	votes := map[voter]vote{}
	for _, e := range s.byKind[kind] {
		v := e.body.(*vote)
		earlier := votes[voter{e.Anchor, v.Treaty}]
		votes[voter{e.Anchor, v.Treaty}] = vote{v.Treaty, max(earlier.Reason, v.Reason), slices.Concat(earlier.Without, v.Without), earlier.Parts || v.Parts, max(earlier.Protocol, v.Protocol)}
	}
	return votes
}

// goesWithout reports whether t leaves out a member of its parent, and all who stay have signed it without that one.
func (t *treatyText) goesWithout(member trust.Anchor, parent *treatyText, signatures map[voter]vote) bool {
	waits := func(a trust.Anchor) bool {
		return slices.Contains(parent.anchors, a) && !slices.Contains(signatures[voter{a, t.digest}].Without, member.Network)
	}
	return !slices.Contains(t.anchors, member) && !slices.ContainsFunc(t.anchors, waits)
}

func (s *builder) deriveTreaties() {
	texts, signatures, refusals := s.texts(), s.votes(kindSignature), s.votes(kindRefusal)
	for digest, t := range texts {
		d := &Draft{Digest: digest, Status: Waiting, Text: []byte(t.Text), Treaty: t.treaty, Refusals: map[string]string{}, text: t}
		signers, err := t.signers(texts[t.treaty.Parent])
		withdrawn := 0
		for _, a := range signers {
			_, signed := signatures[voter{a, digest}]
			// Such a member is not bound, so in its own eyes the draft still waits for it.
			if !signed && a != s.home && t.goesWithout(a, texts[t.treaty.Parent], signatures) {
				d.Without = append(d.Without, a.Network)
				continue
			}
			refusal, refused := refusals[voter{a, digest}]
			if refused {
				d.Refusals[a.Network] = refusal.Reason
			}
			switch {
			case !signed:
				d.Unsigned = append(d.Unsigned, a.Network)
			case refused:
				withdrawn++
				fallthrough
			default:
				d.Signed = append(d.Signed, a.Network)
			}
		}
		if len(d.Refusals) > withdrawn {
			d.Status = Refused
		} else if withdrawn > 0 && withdrawn == len(d.Signed) {
			// Otherwise a draft for a network that never answers would bind its signers for ever.
			d.Status = Withdrawn
		}
		d.signedByAll = err == nil && len(d.Unsigned) == 0
		d.complete = d.signedByAll && slices.Contains(signers, s.home)
		s.drafts = append(s.drafts, d)
	}
	slices.SortFunc(s.drafts, func(a, b *Draft) int {
		return cmp.Or(a.Treaty.Version-b.Treaty.Version, strings.Compare(a.Digest, b.Digest))
	})
	s.deriveAdmissions(signatures)
	followed, ended := s.followed()
	for _, d := range s.drafts {
		if d.complete && !slices.Contains(ended, d) && d.outranks(s.inForce) {
			s.inForce = d
		}
	}
	// An admitted member that signs a treaty has been made a founder by it, or has left by it.
	if s.inForce == nil || slices.Contains(s.lineage(followed), s.inForce) {
		s.inForce = followed
	}
	s.deriveLineage(ended)
	s.settleApplications()
}

// deriveLineage is given the treaties that home's admissions have ended.
func (s *builder) deriveLineage(ended []*Draft) {
	bound := func(d *Draft) bool { return d.complete || d.signedByAll && slices.Contains(ended, d) }
	s.members, s.confined = map[string]trust.Anchor{s.Home(): s.home}, map[string]bool{}
	if s.inForce == nil {
		return
	}
	for _, d := range s.drafts {
		if bound(d) || (d.Status == Waiting || d.Status == Withdrawn) && d.Treaty.Version <= s.inForce.Treaty.Version {
			d.Status = Overtaken
		}
	}
	var child *Draft
	for d := s.inForce; d != nil; child, d = d, s.Draft(d.Treaty.Parent) {
		d.Status, s.budgetScale = Superseded, max(s.budgetScale, d.Treaty.BudgetScale)
		s.takeIntoHistory(d, func(network string) bool {
			return child == nil || child.carriesOn || slices.Contains(child.Signed, network)
		})
	}
	for _, last := range slices.Backward(s.drafts) {
		for d := last; bound(last) && d != nil && !slices.Contains(s.history, d); d = s.Draft(d.Treaty.Parent) {
			s.takeIntoHistory(d, func(string) bool { return false })
		}
	}
	s.history = slices.DeleteFunc(slices.Clone(s.drafts), func(d *Draft) bool { return !slices.Contains(s.history, d) })
	s.inForce.Status = InForce
	s.others = slices.DeleteFunc(slices.Sorted(maps.Keys(s.members)), func(network string) bool { return network == s.Home() })
	if anchors := s.inForce.anchors(); slices.Contains(anchors, s.home) {
		for _, a := range anchors {
			if a != s.home {
				s.partners = append(s.partners, a.Network)
			}
		}
		slices.Sort(s.partners)
	}
}

// takeIntoHistory is called for the newest first. agreed says which of a treaty's members signed what came after it, or agreed beforehand, as all do under one that admits newcomers.
func (s *treaties) takeIntoHistory(d *Draft, agreed func(network string) bool) {
	s.history = append(s.history, d)
	for _, a := range d.anchors() {
		if _, named := s.members[a.Network]; !named {
			s.members[a.Network], s.confined[a.Network] = a, !agreed(a.Network)
		}
	}
}

// signedTogether reports whether a treaty of the history has had both networks as members.
func (s *treaties) signedTogether(a, b string) bool {
	return slices.ContainsFunc(s.history, func(d *Draft) bool { return d.Treaty.Member(a) != nil && d.Treaty.Member(b) != nil })
}

// SignedWith reports whether another network is or once was home's partner.
func (s *State) SignedWith(network string) bool {
	return network != s.Home() && s.signedTogether(s.Home(), network)
}

// Treaty returns the treaty in force, or nil before any.
func (s *treaties) Treaty() *treaty.Treaty {
	if s.inForce == nil {
		return nil
	}
	return s.inForce.Treaty
}

// TreatyDigest returns the digest of the treaty in force, or "" before any.
func (s *treaties) TreatyDigest() string {
	if s.inForce == nil {
		return ""
	}
	return s.inForce.Digest
}

// Partners returns the other members of the treaty in force, sorted.
func (s *treaties) Partners() []string { return s.partners }

// Others returns every other network that is or was a member, sorted. The
// records of each are held, relayed and judged.
func (s *treaties) Others() []string { return s.others }

// EverMember reports whether a network is home, or a present or former partner.
func (s *State) EverMember(network string) bool {
	return network == s.Home() || slices.Contains(s.others, network)
}

// HasLeft reports whether a network is a former partner.
func (s *treaties) HasLeft(network string) bool {
	return slices.Contains(s.others, network) && !slices.Contains(s.Partners(), network)
}

// Drafts returns every known treaty text, by version. The caller must not change them.
func (s *treaties) Drafts() []*Draft { return s.drafts }

// Draft returns the text with this digest, or nil.
func (s *treaties) Draft(digest string) *Draft {
	return s.findDraft(func(d *Draft) bool { return d.Digest == digest })
}

// TreatyVersion returns the treaty in force or its ancestor with this number, or nil.
func (s *treaties) TreatyVersion(n int) *Draft {
	return s.findDraft(func(d *Draft) bool {
		return d.Treaty.Version == n && (d.Status == InForce || d.Status == Superseded)
	})
}

func (s *treaties) findDraft(wanted func(*Draft) bool) *Draft {
	if i := slices.IndexFunc(s.drafts, wanted); i >= 0 {
		return s.drafts[i]
	}
	return nil
}

// Alarms tells of members that signed two rival treaties without cause.
func (s *treaties) Alarms() []string {
	var alarms []string
	for i, a := range s.drafts {
		for _, b := range s.drafts[i+1:] {
			if b.Treaty.Version != a.Treaty.Version || len(alarms) >= maxReasons {
				break
			}
			for _, network := range a.Signed {
				if slices.Contains(b.Signed, network) && (len(a.Refusals)+len(b.Refusals) == 0 || a.complete && b.complete) {
					alarms = append(alarms, fmt.Sprintf("%s signed two treaties of version %d: %s and %s", network, a.Treaty.Version, a.Digest, b.Digest))
				}
			}
		}
	}
	return alarms
}
