package store

import (
	"fmt"
	"sync"
	"time"

	"example.org/entente/internal/platform/alarm"
	"example.org/entente/internal/platform/rpc"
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
