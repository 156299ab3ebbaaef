package httpapi

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/service/query"
)

// A list that was saved in a partner's hearing may still fail to reach it, and the partner may then load an older
// one. So the replicas of its note follow it until it has crossed, and otherwise say that it was loaded apart.

const (
	askEvery = time.Second
	// standBy is how long each replica leaves a list to the one before it.
	standBy = 3 * time.Second
	// crossWithin is when a partner that lacks a list begins to take its own for loaded apart.
	crossWithin = 15 * time.Second
	// relayedWithin is how long a list is followed if its partner is heard, but cannot be asked.
	relayedWithin = 40 * time.Second
)

// A followed list is one whose note is open.
type followed struct {
	query.Uncrossed
	age       time.Duration
	unwatched bool // this store has not run since, so the link may have broken unseen
}

// followLists runs until ctx ends. What fails is tried again next time.
func (s *Server) followLists(ctx context.Context) {
	var book query.UncrossedBook
	for began, inherited := time.Now(), false; host.Sleep(ctx, askEvery); {
		inherited = inherited || s.inheritLists(ctx) == nil
		lists, place, _ := book.Open(s.Store)
		s.overdue.Range(func(partner, _ any) bool {
			if !slices.ContainsFunc(lists, func(l query.Uncrossed) bool { return l.Partner == partner }) {
				s.overdue.Delete(partner)
			}
			return true
		})
		if len(lists) == 0 {
			continue
		}
		now, err := s.Keeper.Now(ctx)
		if err != nil {
			continue
		}
		byPartner := map[string][]followed{}
		for _, list := range lists {
			age := time.Duration(now.Latest-list.Saved.MS) * time.Millisecond
			if unwatched := now.Era != list.Saved.Era || age > time.Since(began); unwatched || age >= time.Duration(place)*standBy {
				byPartner[list.Partner] = append(byPartner[list.Partner], followed{list, age, unwatched})
			}
		}
		var partners sync.WaitGroup
		for partner, lists := range byPartner {
			partners.Go(func() { s.follow(ctx, partner, lists) })
		}
		partners.Wait()
	}
}

// follow asks once after a partner's lists.
func (s *Server) follow(ctx context.Context, partner string, lists []followed) {
	asking, cancel := context.WithTimeout(ctx, hearingPatience)
	holds, unasked := s.Store.Received(asking, partner)
	cancel()
	partners := s.Board.State().Partners()
	member := slices.Index(partners, partner)
	cut := unasked != nil && member >= 0 && !s.hears(ctx, partners)[member]
	linked, up := s.Store.Puller.LinkedFor(partner)
	overdue := false
	slices.SortFunc(lists, func(a, b followed) int { return a.From.Compare(b.From) })
	for _, list := range lists {
		broke := cut || list.unwatched || up && linked < list.age
		done := member < 0 || !broke && (unasked == nil && holds(list.Saved) || unasked != nil && list.age > relayedWithin)
		if !done && (broke || unasked == nil && list.age > crossWithin) {
			err := s.noteUnreceived(ctx, list.Uncrossed)
			if err != nil {
				s.Log.Warn("cannot note that a partner may lack a list; load the newest again", "partner", partner, "series", list.Series, "error", err)
			}
			done, overdue = broke && (err == nil || errors.Is(err, metadata.ErrBudget)), overdue || !broke
		}
		if done {
			_ = s.reader.CloseUncrossed(ctx, list.Uncrossed) // it stays open
		}
	}
	s.overdue.Store(partner, overdue)
}

func (s *Server) noteUnreceived(ctx context.Context, list query.Uncrossed) error {
	doc, err := s.Board.State().StatementOnUnreceived(s.Identity, list.Load, list.Partner)
	if err != nil || doc == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, hearingPatience)
	defer cancel()
	if closed, err := s.reader.IsClosed(ctx, list); err != nil || closed { // this replica may be behind
		return err
	}
	return s.Board.Publish(ctx, doc)
}

// formerLists is where the release before this one kept the lists that its store followed, as JSON by partner.
const formerLists = "lists-1.json"

// inheritLists moves those into the private lane.
func (s *Server) inheritLists(ctx context.Context) error {
	var byPartner map[string][]metadata.Load
	text, err := host.ReadFile(s.Store.Disk, formerLists)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &byPartner); err != nil {
		s.Log.Warn("forgot which lists a partner may lack; load the newest again", "file", formerLists, "error", err)
		return nil
	}
	var lists []query.Uncrossed
	for partner, loads := range byPartner {
		for _, load := range loads {
			lists = append(lists, query.Uncrossed{Load: load, Partner: partner})
		}
	}
	if err := s.reader.NoteUncrossed(ctx, lists); err != nil {
		return err
	}
	return s.Store.Disk.Remove(formerLists)
}
