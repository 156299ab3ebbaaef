package store

import (
	"errors"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/storage/picture"
)

var alarmPictureWrong = alarm.Declare("picture_wrong", alarm.Page)

// openPicture gives a store its picture, and what keeps that up to date.
func openPicture(s *Store) {
	s.picture = picture.Open(picture.Config{
		Disk: s.Disk, Logs: pictureLogs{s}, Home: s.home, Groups: true, Limits: s.PictureLimits.Scaled(s.Budget.Scale), Plenty: s.Budget.Plenty(),
		Spoiled: func(p record.Partition, why error) { noteSpoiled(s.Config, p, why) },
		Now:     func() timeline.Instant { now, _ := s.Keeper.Estimate(); return now },
	}, s.Board.State().Policy(s.Keeper.Order()))
	s.judging, s.comparer = newScheduler(s), newComparer(s)
}

// TakeTurn is picture.Picture.TakeTurn.
func TakeTurn(s *Store) (done func()) { return s.picture.TakeTurn() }

// pictureLogs is the ledger, which is opened after the picture.
type pictureLogs struct{ store *Store }

func (l pictureLogs) Frontier(p record.Partition) frontier.Frontier {
	return l.store.ledger.Visible(p, nil)
}

func (l pictureLogs) Replay(span frontier.Span, yield func(frontier.Span, logstore.Things) error) error {
	return l.store.ledger.Replay(span, yield)
}

func noteSpoiled(c Config, p record.Partition, why error) {
	if errors.Is(why, picture.ErrWrong) {
		c.Alarms.Note(alarmPictureWrong, "picture", "In partition %d, %v. %s has rebuilt it from its own logs, but may have given wrong answers. "+
			"Check the memory of that partition's stores, and that they run one release.", p, why, c.Identity.Node)
	} else {
		c.Log.Warn("rebuilding a partition's picture from the logs", "partition", p, "why", why)
	}
}
