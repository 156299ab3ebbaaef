package query

import (
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// A lateStart is the earlier time from which a follower wants to go on.
type lateStart struct {
	At         past.Time
	SamePolicy bool
}

// backdate gives a stretch the cursor that its follower would have got then from a store that has since gone.
func (l *lateStart) backdate(s *stretch, shard store.Shard) {
	aged := picture.Clock{Frame: picture.Frame{Era: l.At.Era}, MS: l.At.MS}
	if l.SamePolicy {
		aged.Policy = s.Mark.Aged.Policy
	}
	s.Mark, s.Bookmark = picture.Mark{Count: 1, Aged: aged}, differences.BookmarkAt(shard, l.At)
}
