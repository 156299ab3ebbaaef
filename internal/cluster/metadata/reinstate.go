package metadata

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"example.org/entente/internal/model/quota"
	"example.org/entente/internal/platform/trust"
)

// Reinstate signs again what home had forbidden in documents that a store once
// held and that s has voided: revocations, retirements of sources, pauses, caps
// and limits. A root that was offline cannot have known of them. Nothing that
// allows more is signed again, so a thief gains nothing by this but what it had already.
// A map that was settled stays so, since old copies have been deleted on that word.
// A repair stands too, since reports have been saved under it.
// A loss stays declared, and one that had ended stays ended.
func (s *State) Reinstate(by trust.Signer, once []Document) (docs []Document) {
	var controls []*entry
	names := map[string][]string{}
	for _, doc := range once {
		if s.Has(doc.ID()) {
			continue
		}
		e, err := open(doc)
		if err != nil || e.Anchor != s.home {
			continue
		}
		switch b := e.body.(type) {
		case *control:
			controls = append(controls, e)
		case *revocation:
			for _, name := range b.Names {
				if s.named[homeName{e.Kind, name}] == nil {
					names[e.Kind] = append(names[e.Kind], name)
				}
			}
		case *settled, *repair, *repairStep, *homeRevocation, *Loss, *lossEnd:
			if !slices.ContainsFunc(s.byKind[e.Kind], func(o *entry) bool { return o.Anchor == s.home && reflect.DeepEqual(o.body, b) }) {
				docs = append(docs, by.Document(e.Kind, b))
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(names)) {
		const mostNames = 500 // of the longest, which fit in one document however they are escaped
		for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(names[kind]))), mostNames) {
			docs = append(docs, by.Document(kind, revocation{some}))
		}
	}
	for key, standing := range standingControls(append(controls, controlEntries(s)...)) {
		for _, c := range standing {
			held := slices.ContainsFunc(s.controls[key], func(o *control) bool { return o.Nonce == c.Nonce })
			if !held && (c.allows() < math.MaxInt64 || c.Limits != quota.Amount{}) {
				docs = append(docs, c.again(by, key.kind))
			}
		}
	}
	return docs
}

// again keeps the nonce, so that one later edit replaces every store's copy.
func (c control) again(by trust.Signer, kind string) Document {
	c.Turn, c.Replaces = 0, nil
	return by.Document(kind, c)
}

// SharePauses keeps a copy for relays to see of each pause in the first format, which stayed home.
// It signs the copy, and ends it when a later turn has taken the pause's place.
func (s *State) SharePauses(by trust.Signer) (docs []Document) {
	for _, partner := range s.partners {
		standing := s.standing(kindPause, partner)
		i := slices.IndexFunc(standing, func(c *control) bool { return c.Turn > 0 })
		if i < 0 {
			continue
		}
		next := *standing[i]
		for _, c := range standing {
			var turn int32
			if _, err := fmt.Sscanf(c.Nonce, "turn %d", &turn); err == nil && turn < next.Turn {
				next.Replaces = append(next.Replaces, c.Nonce)
			}
		}
		if slices.Sort(next.Replaces); len(next.Replaces) > 0 || len(standing) == 1 && next.Paused {
			next.Turn, next.Replaces = 0, slices.Compact(next.Replaces)
			docs = append(docs, by.Document(kindPause, next))
		}
	}
	return docs
}
