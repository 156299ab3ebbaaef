package store

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"entente/internal/charter"
	"entente/internal/rpc"
)

// A machine that a store has left, or a store that has left the map, may hold reports that the network lacks. Nobody
// asks it for its alarms, and it may not know that it has left. So the network looks for those that still run.
// It tells them nothing: this may be a copy in a test room, and they the real network.

// runFormerAddresses raises an alarm for each such machine, and while this process is one.
func (s *Store) runFormerAddresses() {
	const lookEvery = 20 * time.Second
	var moved atomic.Pointer[map[string]string]
	moved.Store(new(map[string]string))
	s.Alarms.Watch(alarmMoved, func() map[string]string {
		if err := s.Moved(); err != nil {
			return map[string]string{s.name: fmt.Sprintf("This process serves nothing (%v). Run the store there from its new folder. "+
				"Keep this disk unless the log says that everything was handed over.", err)}
		}
		return *moved.Load()
	})
	for since := map[string]time.Time{}; pause(s.ctx, lookEvery, nil); {
		moved.Store(new(s.lookAtFormerAddresses()))
		s.lookAtFormerStores(since)
	}
}

func (s *Store) lookAtFormerAddresses() map[string]string {
	for _, address := range s.Board.State().FormerAddresses(s.name) {
		if remedy := s.remedyFor(s.name, address); remedy != "" {
			return map[string]string{s.name: fmt.Sprintf("%s still runs at its former address, %s. %s", s.name, address, remedy)}
		}
	}
	return nil
}

// lookAtFormerStores keeps, in since, when each was first found running without having handed over. The first partition's replicas do it for all.
func (s *Store) lookAtFormerStores(since map[string]time.Time) {
	state, running := s.Board.State(), map[string]bool{}
	for name, address := range state.FormerStores() {
		if HasHandedOver(state, name) || !s.layout().holds(s.name, 0) {
			continue
		}
		remedy := s.remedyFor(name, address)
		if running[name] = remedy != ""; since[name].IsZero() {
			since[name] = time.Now()
		} else if running[name] && time.Since(since[name]) > handOverPatience {
			s.Alarms.Raise(alarmNotHandedOver, name, "%s has left the map and still runs at %s, but has not handed over. Keep its disk, and read its log. %s", name, address, remedy)
		}
	}
	for name := range since {
		if !running[name] {
			s.Alarms.Clear(alarmNotHandedOver, name)
			delete(since, name)
		}
	}
}

// remedyFor says what to do about another process that runs as a store at an address, or nothing if none does.
func (s *Store) remedyFor(name, address string) string {
	const danger = "If that machine has not heard that it has left, it may confirm reports that this network lacks. "
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	switch life, err := callLife.Call(ctx, rpc.At(s.Transport, name, address), struct{}{}); {
	case errors.Is(err, charter.ErrKeyRetired):
		return danger + "Its key is retired, so it cannot hand them over. Stop it, run 'entente node salvage' there, and restore that file, unless the machine may have been in other hands."
	case err == nil && life != s.life:
		return danger + "Tell it, with 'entente sync FOLDER --url' and its URL: it then hands them over."
	}
	return ""
}
