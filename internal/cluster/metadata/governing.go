package metadata

import "slices"

// GoverningDocuments returns the shared documents that verdicts rest on. It leaves
// out drafts that never came into force, and networks that never joined. With
// homeOnly, it also has the names of the sources that were revoked under an alias.
func (s *State) GoverningDocuments(homeOnly bool) []Document {
	return s.documents(func(h Held) bool {
		var draft *Draft
		switch body := s.held[h.ID].body.(type) {
		case *treatyText:
			draft = s.Draft(body.digest)
		case *vote:
			draft = s.Draft(body.Treaty)
		case *control:
			return h.Kind == kindPause && s.IsAdmitted(body.Partner) && s.counts(s.held[h.ID])
		case *shareRule:
			return h.Anchor == s.home || s.counts(s.held[h.ID])
		case *homeRevocation:
			return homeOnly && body.Alias != ""
		default:
			return h.Shared && s.members[h.Anchor.Network] == h.Anchor
		}
		return slices.Contains(s.history, draft)
	})
}
