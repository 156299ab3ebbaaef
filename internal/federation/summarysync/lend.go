package summarysync

import "slices"

// Lendable returns the scope of the first pieces that a replica has, or soon will have, for a network beyond it.
func (h *Holder) Lendable(key Key) (_ Scope, ok bool) {
	c := h.Chain(key)
	if c == nil || c.links[0].tiers == All {
		return Scope{}, false
	}
	return c.Opening, true
}

// Lend returns a piece as its origin signed it, if the replica has the very one that is asked for.
// If not, coming says that it has others of that scope.
func (h *Holder) Lend(req *Request) (_ *Signed, coming bool) {
	c := h.Chain(req.Scope.Key)
	if c == nil || req.Tiers == All || digestOf(c.Opening) != digestOf(req.Scope) {
		return nil, false
	}
	if i := slices.IndexFunc(c.links, func(l link) bool { return l.tiers == req.Tiers && !l.patch }); i >= 0 {
		if p, err := h.files.read(c.links[i].place); err == nil {
			return &p.Signed, false
		}
	}
	return nil, c.Tiers&req.Tiers == 0 && !c.Patched()
}
