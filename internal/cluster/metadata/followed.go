package metadata

import (
	"encoding/hex"
	"slices"
)

// followed returns the latest version that binds home by its last admission, and the treaties that its admissions have ended.
// That is also a version which drops it, so that it learns of that.
func (s *builder) followed() (last *Draft, ended []*Draft) {
	own := slices.DeleteFunc(slices.Clone(s.applications), func(a *Application) bool { return a.Anchor != s.home || !s.Has(a.id) })
	granted := slices.DeleteFunc(slices.Clone(own), func(a *Application) bool {
		d := s.Draft(a.Treaty)
		return d.admissionOf(s.home) == nil || !d.signedByAll || !a.isSigned(d.text) || slices.ContainsFunc(own, func(later *Application) bool { return s.abandons(later, a) })
	})
	for _, a := range granted {
		ended = append(ended, s.lineage(s.Draft(a.leaves))...)
	}
	latest := slices.DeleteFunc(slices.Clone(granted), func(a *Application) bool {
		return slices.ContainsFunc(granted, func(other *Application) bool { return s.cameAfter(other, a) && !s.cameAfter(a, other) })
	})
	for _, d := range s.drafts {
		binds := d.admissionOf(s.home) != nil || d.carriesOn && s.Draft(d.Treaty.Parent).admissionOf(s.home) != nil
		if binds && d.signedByAll && d.outranks(last) && slices.ContainsFunc(latest, func(a *Application) bool { return s.descends(d.Digest, a.Treaty) }) {
			last = d
		}
	}
	return last, ended
}

// descends reports whether a treaty is another, or a later version of it.
func (s *treaties) descends(digest, from string) bool {
	return slices.ContainsFunc(s.lineage(s.Draft(digest)), func(d *Draft) bool { return d.Digest == from })
}

func (a *Application) replacesRequest(earlier *Application) bool {
	return slices.Contains(a.replaces, hex.EncodeToString(earlier.id[:]))
}

// cameAfter reports whether one of a network's requests was made after another. One of an earlier release replaces none, but says what it leaves.
func (s *treaties) cameAfter(later, earlier *Application) bool {
	return later.replacesRequest(earlier) || !earlier.replacesRequest(later) && s.descends(later.leaves, earlier.Treaty)
}

// abandons reports whether a network asked for an unrelated treaty while an earlier request was still open.
func (s *treaties) abandons(later, earlier *Application) bool {
	return later.replacesRequest(earlier) && later.leaves == earlier.leaves && !s.descends(later.Treaty, earlier.Treaty) && !s.descends(earlier.Treaty, later.Treaty)
}
