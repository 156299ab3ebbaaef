package api

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"entente/internal/charter"
	"entente/internal/host"
	"entente/internal/model/watermark"
)

// sentFile holds the lists that a store is following, as JSON by partner, since the store may fail with the link.
const sentFile = "lists-1.json"

type sentList struct {
	charter.Load
	saved     watermark.Point // no earlier than its reports were
	since     time.Time
	noted     bool // as loaded apart
	unwatched bool // the store has stopped since, so the link may have broken unseen
}

// sentLists are those that each partner is not known to hold, oldest first.
type sentLists struct {
	mu        sync.Mutex
	byPartner map[string][]*sentList
	added     host.Signal
	saving    chan struct{} // held while sentFile is written
}

func (l *sentLists) add(partner string, list *sentList) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.byPartner == nil {
		l.byPartner = map[string][]*sentList{}
	}
	l.byPartner[partner] = append(l.byPartner[partner], list)
	l.added.Raise()
}

// overdue reports whether a partner answers, and has long lacked a list.
func (l *sentLists) overdue(partner string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.byPartner[partner], func(list *sentList) bool { return list.noted })
}

func (l *sentLists) all() map[string][]*sentList {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := map[string][]*sentList{}
	for partner, lists := range l.byPartner {
		if len(lists) > 0 {
			all[partner] = slices.Clone(lists)
		}
	}
	return all
}

// update records what has become of a list.
func (l *sentLists) update(partner string, list *sentList, noted, done bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if list.noted = noted; done {
		l.byPartner[partner] = slices.DeleteFunc(l.byPartner[partner], func(other *sentList) bool { return other == list })
	}
}

// loadLists takes up the lists that were being followed when the store stopped.
func (s *Server) loadLists() {
	var loads map[string][]charter.Load
	b, err := host.ReadFile(s.Store.Disk, sentFile)
	if err == nil {
		err = json.Unmarshal(b, &loads)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.Log.Warn("forgot which lists a partner may lack; load the newest again", "file", sentFile, "error", err)
		return
	}
	for partner, lost := range loads {
		for _, load := range lost {
			s.sent.add(partner, &sentList{Load: load, unwatched: true})
		}
	}
}

// saveLists writes sentFile. It gives up on a disk that fails or hangs, as the other stores can still take the lists.
func (s *Server) saveLists() {
	late, done := time.After(hearingPatience), make(chan error, 1)
	err := fmt.Errorf("the disk took over %s", hearingPatience)
	select {
	case s.sent.saving <- struct{}{}:
		go func() {
			defer func() { <-s.sent.saving }()
			done <- s.sent.write(s.Store.Disk)
		}()
		select {
		case err = <-done:
		case <-late:
		}
	case <-late:
	}
	if err != nil {
		s.Log.Warn("cannot save which lists a partner may lack", "file", sentFile, "error", err)
	}
}

func (l *sentLists) write(disk host.Disk) error {
	loads := map[string][]charter.Load{}
	for partner, lists := range l.all() {
		for _, list := range lists {
			loads[partner] = append(loads[partner], list.Load)
		}
	}
	b, err := json.Marshal(loads)
	if err != nil {
		return err
	}
	return host.WriteFile(disk, sentFile, b)
}
