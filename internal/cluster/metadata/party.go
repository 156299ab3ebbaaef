package metadata

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/entente/internal/platform/trust"
)

type rotation struct{ trust.Rotation }

func (*rotation) check() error { return nil }

type credential struct{ trust.Credential }

func (c *credential) check() error { return c.Check() }

// A retirement shuts a node's key out of every connection.
type retirement struct {
	Key trust.PublicKey `json:"key"`
	// Stolen also voids the key's tokens, and its documents other than Keeps.
	Stolen bool               `json:"stolen,omitempty"`
	Keeps  []trust.DocumentID `json:"keeps,omitempty"`
}

func (*retirement) check() error { return nil }

// Rotate returns the next root, and the document that hands the network to it.
// Whatever the old root signed that s does not hold becomes void. running is what the stores
// hold, if that is known: what counts there, and a rotation which they lack has left out, is kept after all.
func (s *State) Rotate(root *trust.Root, running ...Document) (*trust.Root, Document) {
	keeps, here := signedBy(s, root.PublicKey()), s.parties[s.home]
	stores, _ := Build(s.home, running...) // it is usable whatever it left out
	for _, h := range stores.Held() {
		if e := stores.held[h.ID]; e.Anchor == s.home && here.roots[e.signer] && here.disowns(e) && !stores.parties[s.home].disowns(e) {
			keeps = append(keeps, e.ID)
		}
	}
	return root.Rotate(keeps)
}

// Retire returns the document that shuts a node's key out. The records that
// it signed still verify, and unless it was stolen so do its tokens.
func (s *State) Retire(root *trust.Root, key trust.PublicKey, stolen bool) Document {
	r := retirement{Key: key, Stolen: stolen}
	if stolen {
		r.Keeps = signedBy(s, key)
	}
	return root.Document(kindRetirement, r)
}

func signedBy(s *State, key trust.PublicKey) []trust.DocumentID {
	ids := []trust.DocumentID{}
	for _, h := range s.Held() {
		if h.Anchor == s.home && s.held[h.ID].signer == key {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

// A party is the keys of one network.
type party struct {
	anchor    trust.Anchor
	root      trust.PublicKey
	rootID    trust.KeyID
	rotations []*entry // the chain that counts, oldest first
	rivals    []*entry // those that home stores vouched for at the same moment, and that lost
	nodes     map[trust.KeyID]*Key
	// sealers holds each key that was ever certified as a store's. No later credential
	// takes one away, though it give the key another role or have the same KeyID.
	sealers map[trust.KeyID][]trust.PublicKey
	// keeps holds, for each former root and stolen key, its documents that still count.
	keeps map[trust.PublicKey]map[trust.DocumentID]bool
	roots map[trust.PublicKey]bool // present and former
	// mapsVoided has the former roots whose rotation does not spare their maps.
	mapsVoided map[trust.PublicKey]bool
	// ended holds, for each former root whose rotation a majority has taken, what they held that it left out.
	ended map[trust.PublicKey][]trust.DocumentID
}

// A Key is a certified key of a node. One whose credential a rotation left out is
// Retired and Stolen: it can do nothing new, and what it sealed still verifies.
type Key struct {
	trust.Credential
	Retired, Stolen bool
}

// newParty follows the rotations. Of rivals, the lowest counts of those that
// are vouched for, and another only where there is none.
func newParty(anchor trust.Anchor, entries []*entry, unvouched func(*entry) bool) *party {
	p := &party{
		anchor: anchor, root: anchor.Key, nodes: map[trust.KeyID]*Key{}, sealers: map[trust.KeyID][]trust.PublicKey{},
		keeps: map[trust.PublicKey]map[trust.DocumentID]bool{}, roots: map[trust.PublicKey]bool{anchor.Key: true},
		mapsVoided: map[trust.PublicKey]bool{}, ended: map[trust.PublicKey][]trust.DocumentID{},
	}
	var vouched, others []*entry
	for _, e := range entries {
		if e.Kind == trust.KindRotation && unvouched(e) {
			others = append(others, e)
		} else if e.Kind == trust.KindRotation {
			vouched = append(vouched, e)
		}
	}
	slices.SortFunc(vouched, compareEntries)
	slices.SortFunc(others, compareEntries)
	candidates := slices.Concat(vouched, others)
	kept := map[trust.DocumentID]bool{} // one list for the whole chain, so that a rotation can add to an earlier one's
	for size := 0; len(p.rotations) < trust.MaxRotations; {
		i := slices.IndexFunc(candidates, func(e *entry) bool { return e.signer == p.root && !p.roots[e.body.(*rotation).Key] })
		if i < 0 {
			break
		}
		e, r := candidates[i], candidates[i].body.(*rotation)
		if size += len(e.Document); size > maxRotationBytes {
			break
		}
		p.keeps[p.root], p.mapsVoided[p.root] = kept, !r.SparesMaps
		p.keep(p.root, append(slices.Clip(r.Keeps), e.ID))
		p.root, p.roots[r.Key], p.rotations = r.Key, true, append(p.rotations, e)
	}
	p.rootID = p.root.ID()
	// A root that lost is a former root, so that a signature which it made still binds.
	for {
		i := slices.IndexFunc(vouched, func(e *entry) bool { return p.roots[e.signer] && !p.holds(e) })
		if i < 0 {
			return p
		}
		p.rivals = append(p.rivals, vouched[i])
		if key := vouched[i].body.(*rotation).Key; !p.roots[key] {
			p.roots[key] = true
			p.keep(key, nil)
		}
	}
}

// maxRotationBytes bounds one network's chain of rotations. An honest one must fit in a certificate.
const maxRotationBytes = 4 << 20

func (p *party) holds(rotation *entry) bool {
	same := func(e *entry) bool { return e.ID == rotation.ID }
	return slices.ContainsFunc(p.rotations, same) || slices.ContainsFunc(p.rivals, same)
}

// certify takes the credentials and retirements that are held.
func (p *party) certify(entries []*entry) {
	for _, e := range entries {
		c, ok := e.body.(*credential)
		if !ok {
			continue
		}
		id, disowned := c.Key.ID(), p.disowns(e)
		if c.Role == trust.RoleStore && !slices.Contains(p.sealers[id], c.Key) {
			p.sealers[id] = append(p.sealers[id], c.Key)
		}
		// If a root gives one key two names, every node must believe the same one.
		if k := p.nodes[id]; k == nil || k.Stolen && !disowned || k.Stolen == disowned && compareCredentials(c.Credential, k.Credential) < 0 {
			p.nodes[id] = &Key{c.Credential, disowned, disowned}
		}
	}
	for _, k := range p.nodes {
		if k.Stolen && !p.roots[k.Key] {
			p.keep(k.Key, nil)
		}
	}
	for _, e := range entries {
		if r, ok := e.body.(*retirement); ok && !p.roots[r.Key] {
			k := p.nodes[r.Key.ID()]
			if k == nil {
				k = &Key{Credential: trust.Credential{Key: r.Key}}
				p.nodes[r.Key.ID()] = k
			}
			k.Retired, k.Stolen = true, k.Stolen || r.Stolen
			if r.Stolen {
				p.keep(r.Key, r.Keeps)
			}
		}
	}
}

func compareCredentials(a, b trust.Credential) int {
	return cmp.Or(strings.Compare(a.Node, b.Node), strings.Compare(a.Role, b.Role), slices.Compare(a.Key[:], b.Key[:]))
}

func (p *party) keep(key trust.PublicKey, ids []trust.DocumentID) {
	if p.keeps[key] == nil {
		p.keeps[key] = map[trust.DocumentID]bool{}
	}
	for _, id := range ids {
		p.keeps[key][id] = true
	}
}

// disowns reports whether a document's key has been replaced by something that does not name it.
func (p *party) disowns(e *entry) bool {
	keeps, former := p.keeps[e.signer]
	return former && !keeps[e.ID]
}

// lasts reports whether a root's document that is held stays so, though it be disowned.
func (p *party) lasts(e *entry) bool {
	return e.Kind == trust.KindRotation || (e.rules().lasting || e.rules().places && !p.mapsVoided[e.signer]) && !p.cameLate(e)
}

// judge says why the document's signer may not sign it.
func (p *party) judge(e *entry) error {
	if p.roots[e.signer] {
		switch {
		case e.Kind == trust.KindRotation && !p.holds(e):
			return fmt.Errorf("%w, so it does not continue the chain of roots", ErrRivalRoot)
		case !e.rules().byRoot:
			return errors.New("only a store may sign it")
		case p.disowns(e) && !p.lasts(e):
			return errDisowned
		}
		return nil
	}
	if p.disowns(e) {
		return errDisowned
	}
	k := p.nodes[e.signer.ID()]
	if k == nil || k.Key != e.signer || k.Role == "" {
		return fmt.Errorf("%w %s", ErrUnknownKey, e.signer.ID())
	}
	if k.Role != trust.RoleStore || !e.rules().byStore {
		return fmt.Errorf("a %s may not sign it", k.Role)
	}
	return nil
}

// ErrRivalRoot means that a root has signed two rotations. One of the two signers stole it.
var ErrRivalRoot = errors.New("its root has been rotated already")

// RivalRoots returns, sorted, the networks of which home holds two rotations by one root.
func (s *State) RivalRoots() []string {
	return slices.DeleteFunc(slices.Clone(s.others), func(network string) bool {
		p := s.parties[s.members[network]]
		return p == nil || len(p.rivals) == 0
	})
}

// ErrKeyRetired means that a node has shown a key that its network has retired.
var ErrKeyRetired = errors.New("has been retired")

// ErrKeyStolen is the ErrKeyRetired of a key that may be in other hands.
var ErrKeyStolen = fmt.Errorf("%w", ErrKeyRetired)

// admit says why a node may not connect. Its proof may run ahead of what is
// known here, which is how a link returns after rotations during a cut.
func (p *party) admit(proof *trust.Proof) error {
	if k := p.nodes[proof.Key.ID()]; k != nil && k.Retired {
		why := ErrKeyRetired
		if k.Stolen {
			why = ErrKeyStolen
		}
		return fmt.Errorf("key %s of %s %w", proof.Key.ID(), proof.Node, why)
	}
	theirs := proof.Documents[:len(proof.Documents)-1]
	for i, known := range p.rotations {
		if i == len(theirs) {
			if !p.keeps[known.signer][proof.ID] {
				return fmt.Errorf("credential of %s was signed by a root that %s has replaced", proof.Node, p.anchor.Network)
			}
			break
		}
		if !slices.Equal(theirs[i], known.Document) {
			return fmt.Errorf("credential of %s rests on a rival of rotation %d of %s", proof.Node, i+1, p.anchor.Network)
		}
	}
	return nil
}

// Retirements returns the documents that show which of home's keys are retired.
func (s *State) Retirements() []Document {
	return s.documents(func(h Held) bool {
		return h.Anchor == s.home && (h.Kind == trust.KindRotation || h.Kind == kindRetirement)
	})
}

// AdmitHome says why the holder of a proof is not a node of the home network.
func (s *State) AdmitHome(proof *trust.Proof) error {
	if proof.Anchor != s.home {
		return fmt.Errorf("%s of %s is not under the root key of %s", proof.Node, proof.Anchor.Network, s.Home())
	}
	return s.parties[s.home].admit(proof)
}

// AdmitPartner says why the holder of a proof may not link to a home gateway.
// It must be a gateway of another network that the treaty in force names and maps, or with which a Parting is open.
func (s *State) AdmitPartner(proof *trust.Proof) error {
	name := proof.Anchor.Network
	_, parting := s.PartingWith(name)
	switch {
	case !parting && !slices.Contains(s.partners, name):
		return fmt.Errorf("%s has no treaty in force with %s", s.Home(), name)
	case s.members[name] != proof.Anchor:
		return fmt.Errorf("%s of %s is not under the root key that the treaty names", proof.Node, name)
	case !parting && len(s.Treaty().Member(name).Levels) == 0:
		return fmt.Errorf("the treaty maps no level of %s", name)
	case proof.Role != trust.RoleGateway:
		return fmt.Errorf("%s of %s is not a gateway", proof.Node, name)
	}
	return s.parties[proof.Anchor].admit(proof)
}

// Key finds a certified key of home, or of a present or former treaty member.
func (s *State) Key(network string, id trust.KeyID) (Key, bool) {
	if p := s.parties[s.members[network]]; p != nil {
		if k := p.nodes[id]; k != nil && k.Role != "" {
			return *k, true
		}
	}
	return Key{}, false
}

// StolenFrom returns the node whose key this is, and whether it was retired as stolen.
func (s *State) StolenFrom(network string, id trust.KeyID) (node string, stolen bool) {
	key, _ := s.Key(network, id)
	return key.Node, key.Stolen
}

// Keys lists the home network's node keys, by node.
func (s *State) Keys() []Key {
	var keys []Key
	for k := range maps.Values(s.parties[s.home].nodes) {
		keys = append(keys, *k)
	}
	slices.SortFunc(keys, func(a, b Key) int { return compareCredentials(a.Credential, b.Credential) })
	return keys
}

// Verify checks a signature by a store of the network. Retired keys still
// verify, because what they signed is kept for ever.
func (s *State) Verify(network string, key trust.KeyID, purpose string, msg, sig []byte) error {
	return verifyBy(s, network, key, func(sealer trust.PublicKey) bool { return sealer.Verify(purpose, msg, sig) })
}

func verifyBy(s *State, network string, key trust.KeyID, signed func(trust.PublicKey) bool) error {
	k, ok := s.Key(network, key)
	if !ok {
		return fmt.Errorf("%w %s of %.70q", ErrUnknownKey, key, network)
	}
	sealers := s.parties[s.members[network]].sealers[key]
	switch {
	case len(sealers) == 0:
		return fmt.Errorf("%s of %s is not a store", k.Node, network)
	case !slices.ContainsFunc(sealers, signed):
		return fmt.Errorf("signature is not that of %s of %s", k.Node, network)
	}
	return nil
}

// TokenKey finds a key whose tokens are good: home's present root, or a home
// store's key that was not stolen.
func (s *State) TokenKey(id trust.KeyID) (trust.PublicKey, bool) {
	if p := s.parties[s.home]; id == p.rootID {
		return p.root, true
	}
	k, ok := s.Key(s.Home(), id)
	return k.Key, ok && k.Role == trust.RoleStore && !k.Stolen
}

// WasRoot reports whether a key is home's root, or a former one.
func (s *State) WasRoot(id trust.KeyID) bool {
	for root := range s.parties[s.home].roots {
		if root.ID() == id {
			return true
		}
	}
	return false
}

// Rotations returns the home root's rotations, oldest first.
func (s *State) Rotations() []Document {
	var docs []Document
	for _, e := range s.parties[s.home].rotations {
		docs = append(docs, e.Document)
	}
	return docs
}

// RotationsHeld counts the rotations of every network.
func (s *State) RotationsHeld() int { return len(s.byKind[trust.KindRotation]) }

// Networks returns the anchor of every network whose documents are accepted:
// home, treaty members past and present, and those in drafts that home signed.
func (s *State) Networks() []trust.Anchor {
	return slices.SortedFunc(maps.Keys(s.parties), compareAnchors)
}

func compareAnchors(a, b trust.Anchor) int {
	return cmp.Or(strings.Compare(a.Network, b.Network), slices.Compare(a.Key[:], b.Key[:]))
}

// counts reports whether a document is by home, or by a member past or present.
func (s *State) counts(e *entry) bool { return s.members[e.Anchor.Network] == e.Anchor }
