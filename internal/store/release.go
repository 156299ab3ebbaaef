package store

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"entente/internal/platform/alarm"
	"entente/internal/rpc"
)

var alarmOtherRelease = alarm.Declare("other_release", alarm.Page)

// watchReleases returns a function that notes a caller of another release. Its alarm ends soon after it is upgraded.
func (s *Store) watchReleases() func(rpc.Peer) {
	const lasts = 30 * time.Second
	var met sync.Map // node -> time.Time
	s.Alarms.Watch(alarmOtherRelease, func() map[string]string {
		raised := map[string]string{}
		met.Range(func(node, at any) bool {
			if time.Since(at.(time.Time)) < lasts {
				raised[fmt.Sprint("node ", node)] = fmt.Sprintf("%s has refused %s: %v.", s.name, node, rpc.ErrVersion)
			}
			return true
		})
		return raised
	})
	return func(caller rpc.Peer) { met.Store(caller.Node, time.Now()) }
}

// PartnersReadMarks reports whether every partner has said that it reads the mark of a
// backdated report, and none has shown this store that it has gone back to a release that does not.
func (s *Store) PartnersReadMarks() bool {
	state := s.Board.State()
	return state.PartnersReadMarks() && !slices.ContainsFunc(state.Partners(), func(partner string) bool {
		reads, watched := s.readsMarks.Load(partner)
		return watched && !reads.(bool)
	})
}
