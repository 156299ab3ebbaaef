package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"entente/internal/archive"
	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/inventory"
	"entente/internal/placement"
	"entente/internal/rpc"
	"entente/internal/wire"
)

// A network that leaves takes an inventory of its own reports at once. Each member that stayed then
// fetches what it lacks of that, as an archive like a drive's, and the link closes. Nothing else tells
// a later report from an earlier, so what could not be listed at once is left for a drive.

const (
	// callLastReports is given what the caller holds of the leaver's logs.
	callLastReports rpc.Stream[[]frontier.Span]    = "store/last-reports"
	callParted      rpc.Method[struct{}, struct{}] = "store/parted"

	// lastInventoryMemo is the kind of the memo whose body is an inventoryPart.
	lastInventoryMemo = "last inventory"

	// listWithin is how long a leaver has for that, from when it last knew itself to be a member.
	listWithin = 5 * time.Second
	// listers is how many of a map's first stores are ready to do so, since any may fail just then.
	listers = 3
)

// An inventoryPart is as much of a leaver's inventory as fits in a document.
type inventoryPart struct {
	_      struct{} `cbor:",toarray"`
	Treaty string
	Head   inventory.Head // with no time, unless a majority of every partition was heard
	Number int
	Spans  []frontier.Span
}

// ForPartners wraps the calls that are offered to other networks. A former member gets only those of a parting.
func (s *Store) ForPartners(calls http.Handler) http.Handler {
	parting := http.NewServeMux()
	callLastReports.Handle(parting, rationed(s, s.serveLastReports))
	callParted.Handle(parting, s.serveParted)
	parting.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		rpc.WriteError(w, fmt.Errorf("%w: %s has no treaty in force with %.70q", rpc.ErrForbidden, s.home, rpc.Caller(r.Context()).Network))
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.hasLeft(rpc.Caller(r.Context()).Network) {
			parting.ServeHTTP(w, r)
		} else {
			calls.ServeHTTP(w, r)
		}
	})
}

// runPartings keeps one loop going for each open parting.
func (s *Store) runPartings() {
	var wg sync.WaitGroup
	defer wg.Wait()
	var running sync.Map
	var known time.Time // every parting that had begun by then is running
	for {
		changed, now, wait := s.Board.Changed(), time.Now(), time.Hour
		current := false
		if len(s.Board.State().Partners()) > 0 {
			wait = time.Second
			ctx, cancel := context.WithTimeout(s.ctx, wait)
			current = s.isLister() && s.Current(ctx) == nil
			cancel()
		}
		listBy := known.Add(listWithin)
		for _, p := range s.Board.State().Partings() {
			if _, runs := running.LoadOrStore(p, true); !runs {
				wg.Go(func() {
					defer running.Delete(p)
					s.keepParting(p, listBy)
				})
			}
		}
		if current {
			known = now
		}
		if !pause(s.ctx, wait, changed) {
			return
		}
	}
}

func (s *Store) isLister() bool {
	stores := s.layout().now.Stores
	return s.envoy(s.home) == s.name || slices.ContainsFunc(stores[:min(listers, len(stores))], func(n placement.Node) bool { return n.Name == s.name })
}

func (s *Store) keepParting(p charter.Parting, listBy time.Time) {
	const lookEvery, longestWait = time.Second, 30 * time.Second
	var listed *inventory.Inventory
	if p.Leaving {
		listed = s.listUntil(listBy)
	}
	for wait := lookEvery; slices.Contains(s.Board.State().Partings(), p); {
		rerouted := s.Routes.Changed()
		if err := s.part(p, listed); err != nil {
			s.Log.Warn("the last reports of a member that has left have yet to cross", "partner", p.With, "error", err)
			wait = min(2*wait, longestWait)
		} else {
			wait = lookEvery
		}
		if !pause(s.ctx, wait, rerouted) {
			return
		}
	}
}

// part takes a parting as far as it can go now, if this is the store to do so.
func (s *Store) part(p charter.Parting, listed *inventory.Inventory) error {
	isEnvoy := s.envoy(s.home) == s.name
	if p.Leaving && (isEnvoy || len(listed.Spans) > 0) && fuller(listed, s.lastInventory(p.Treaty)) {
		if err := s.noteLastInventory(p.Treaty, listed); err != nil {
			return err
		}
	}
	gateways := s.Routes.Gateways(p.With)
	if !isEnvoy || len(gateways) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	// Whoever signed last is the only one to know. One that knows already refuses to be told.
	_ = s.Board.Tell(ctx, p.With, s.Board.State().TreatyDocuments(p.Treaty))
	if p.Leaving {
		return nil
	}
	leaver := s.Routes.Endpoint(gateways[rand.N(len(gateways))], p.With, "")
	if err := s.fetchLastReports(leaver, p.With); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	_, _ = callParted.Call(ctx, leaver, struct{}{}) // it closes the link, perhaps before it has answered
	return s.Board.Publish(s.ctx, p.End(s.Identity))
}

// listUntil signs as much of an inventory of home's reports as it can take by a deadline.
func (s *Store) listUntil(deadline time.Time) *inventory.Inventory {
	of := inventory.Subject{Network: s.home, Scope: inventory.Own}
	// A network that has lost its documents may be hearing of its leaving for the second time.
	if time.Now().After(deadline) || s.KnowsRevocations() != nil {
		return inventory.Sign(s.Identity, of, 0, 0, nil)
	}
	ctx, cancel := context.WithDeadline(s.ctx, deadline)
	defer cancel()
	soon, cancel := context.WithTimeout(ctx, listWithin/4)
	defer cancel()
	now, untimed := s.Keeper.Now(soon)
	listings, _, err := s.listQuery().Sweep(ctx, s, of.Scope)
	var spans []frontier.Span
	for _, l := range listings {
		spans = append(spans, l.Spans...)
	}
	switch {
	case time.Since(deadline) > time.Second: // this process was paused, and its timers with it
		return inventory.Sign(s.Identity, of, 0, 0, nil)
	case untimed != nil || err != nil:
		return inventory.Sign(s.Identity, of, 0, 0, spans)
	}
	return inventory.Sign(s.Identity, of, now.Era, now.Earliest, spans)
}

// fuller reports whether one last inventory is to be preferred to another, which may be nil. One with a time lacks nothing.
func fuller(v, than *inventory.Inventory) bool {
	return than == nil || timeOf(than.Head) == (point{}) && (timeOf(v.Head) != (point{}) || len(v.Spans) > len(than.Spans))
}

// noteLastInventory settles which of home's reports were saved while it was a member.
func (s *Store) noteLastInventory(treaty string, v *inventory.Inventory) error {
	const spansInAPart = 4096
	ctx, cancel := context.WithTimeout(s.ctx, 2*callTimeout)
	defer cancel()
	// Another store may have done better. What this one has listed, it cannot list again.
	if err := s.GatherDocuments(ctx); err != nil && len(v.Spans) == 0 || !fuller(v, s.lastInventory(treaty)) {
		return err
	}
	var memos []charter.Document
	for from := 0; from <= len(v.Spans); from += spansInAPart {
		part := inventoryPart{Treaty: treaty, Head: v.Head, Number: len(memos), Spans: v.Spans[from:min(from+spansInAPart, len(v.Spans))]}
		memos = append(memos, charter.NewStatement(s.Identity, lastInventoryMemo, wire.MustMarshal(part), false))
	}
	return s.Board.Publish(ctx, memos...)
}

// lastInventory returns what home had saved when it left by a treaty, or nil if that is not yet known whole.
func (s *Store) lastInventory(treaty string) *inventory.Inventory {
	state := s.Board.State()
	var parts []inventoryPart
	for _, memo := range state.Statements(lastInventoryMemo) {
		if part := (inventoryPart{}); !memo.Shared && wire.Unmarshal(memo.Body, &part) == nil && part.Treaty == treaty {
			parts = append(parts, part)
		}
	}
	slices.SortFunc(parts, func(a, b inventoryPart) int {
		return cmp.Or(slices.Compare(a.Head.Signature, b.Head.Signature), a.Number-b.Number)
	})
	var v, best *inventory.Inventory
	for _, part := range parts {
		if v == nil || !slices.Equal(v.Head.Signature, part.Head.Signature) {
			v = &inventory.Inventory{Subject: inventory.Subject{Network: s.home, Scope: inventory.Own}, Head: part.Head}
		}
		if v.Spans = append(v.Spans, part.Spans...); v.Verify(state) == nil {
			if fuller(v, best) {
				best = v
			}
			v = nil
		}
	}
	return best
}

// leftBehind returns the parting in which home has left a caller.
func (s *Store) leftBehind(ctx context.Context) (charter.Parting, error) {
	caller, state := rpc.Caller(ctx).Network, s.Board.State()
	p, open := state.PartingWith(caller)
	if !open || !p.Leaving || state.Paused(caller) {
		return p, fmt.Errorf("%w: %s has no last reports for %.70q", rpc.ErrForbidden, s.home, caller)
	}
	return p, nil
}

func (s *Store) serveLastReports(ctx context.Context, held []frontier.Span, w io.Writer) error {
	p, err := s.leftBehind(ctx)
	if err != nil {
		return err
	}
	v := s.lastInventory(p.Treaty)
	if v == nil {
		return errNotReady(s.name)
	}
	if slices.ContainsFunc(held, func(span frontier.Span) bool { return !span.Valid() }) {
		return fmt.Errorf("%w: malformed spans", rpc.ErrRefused)
	}
	remaining, _, err := s.takeInventory(ctx, inventory.Own)
	if err != nil {
		return err
	}
	state, theirs, ours, noted := s.Board.State(), inventory.Held{}, inventory.Held{}, inventory.Held{}
	theirs.Add(held...)
	ours.Add(remaining.Spans...)
	noted.Add(v.Spans...)
	lost := ours.Lacks(theirs.Lacks(v.Spans))
	theirs.Add(lost...)
	out := &archiver{store: s, only: noted, takes: func(h charter.Held) bool { return h.Shared && h.Anchor == state.Anchor() && !h.OfTreaty() }}
	if out.Writer, err = archive.NewWriter(w, archive.Label{Network: s.home, For: p.With}, s.Identity, state.Recipients(p.With)); err != nil {
		return err
	}
	for _, spans := range inventory.ByPartition(theirs.Lacks(v.Spans)) {
		if err := out.blocks(ctx, "", spans); err != nil {
			return err
		}
	}
	// The inventory gives an import point, so it goes only with all that was saved.
	if len(lost) > 0 || out.withheld || timeOf(v.Head) == (point{}) {
		s.Log.Warn("some last reports may not cross by link; 'entente carry export' gives a former partner all that there are", "partner", p.With)
		return errors.Join(out.documents(), out.Close())
	}
	return errors.Join(out.documents(), out.Write(archive.Entry{Inventory: v}), out.Close())
}

func (s *Store) serveParted(ctx context.Context, _ struct{}) (struct{}, error) {
	p, err := s.leftBehind(ctx)
	if err == nil {
		err = s.Board.Publish(s.ctx, p.End(s.Identity))
	}
	return struct{}{}, err
}

// fetchLastReports returns nil once home holds all that a leaver has to hand over.
func (s *Store) fetchLastReports(from rpc.Endpoint, leaver string) error {
	ctx, watchdog := newWatchdog(s.ctx, time.Minute)
	defer watchdog.stop()
	v, _, err := s.takeInventory(ctx, inventory.Shared)
	if err != nil {
		return err
	}
	stream, err := callLastReports.Open(ctx, from, slices.DeleteFunc(v.Spans, func(span frontier.Span) bool { return span.Log.Origin != leaver }))
	if err != nil {
		return err
	}
	defer stream.Close()
	loaded, err := s.Load(s.ctx, watchdog.watch(stream), true, false) // what came before a stall is kept
	return cmp.Or(err, loaded.Shortfall())
}
