package verdict

import "slices"

// A fact may hold a network's row in place of that network's claims.

// standIn takes the entries of rows past steps 1 to 3, which their origins have done.
func (j *Judge) standIn() {
	for _, i := range j.summarized {
		c, e, in := &j.claims[i], &j.entries[i], &j.inputs[i]
		e.doubt = when(c.Marks&didReadLater != 0, ReadsLater) | when(c.Marks&didArriveLater != 0, ArrivedLater)
		in.Flags, j.now.standings[i] = e.doubt, j.now.standings[i]|when(c.Marks&wasRevoked != 0, isRevoked)
		switch {
		case !c.Marks.IsClaim():
			in.Role, in.Flags, e.doubt = RoleCopy, 0, 0
		case c.Lineage == Ruling:
			e.replaced = c.Marks&wasReplaced != 0
		case c.Marks&wasReplaced != 0:
			in.Role = RoleReplaced
		}
	}
}

// origins returns the networks that have a row.
func (j *Judge) origins() []string {
	j.withRows = j.withRows[:0]
	for _, i := range j.summarized {
		if network := j.claims[i].Teller.Network; !slices.Contains(j.withRows, network) {
			j.withRows = append(j.withRows, network)
		}
	}
	return j.withRows
}

func (j *Judge) hasHazards() bool { return len(j.rule.Hazards) > 0 || j.rule.HazardAt != nil }

// incomplete reports whether the verdict must wait for more than the fact's rows say.
func (j *Judge) incomplete(v *Verdict) bool {
	revokedSince := func(i int32) bool {
		return j.now.standings[i]&isRevoked != 0 && j.claims[i].Marks&wasRevoked == 0 && j.claims[i].Marks.IsClaim()
	}
	if !v.Hazard && j.hasHazards() && slices.ContainsFunc(j.summarized, revokedSince) {
		return true
	}
	unknown, repeated := j.unknownNames(), j.now.reasons&ReasonRepeatedHazard != 0
	return (len(unknown) > 0 || repeated) && slices.ContainsFunc(j.origins(), func(origin string) bool {
		q, _ := j.unanswered(origin, unknown)
		return len(q.Names) > 0 || len(q.Originals) > 0 && repeated
	})
}
