package charter

// GoverningDocuments returns the shared documents that verdicts rest on. It leaves
// out drafts that never came into force, and networks that never joined.
func (s *State) GoverningDocuments() []Document {
	return s.documents(func(h Held) bool {
		var draft *Draft
		switch body := s.held[h.ID].body.(type) {
		case *treatyText:
			draft = s.Draft(body.digest)
		case *vote:
			draft = s.Draft(body.Treaty)
		default:
			return h.Shared && s.members[h.Anchor.Network] == h.Anchor
		}
		return draft != nil && (draft.Status == InForce || draft.Status == Superseded)
	})
}
