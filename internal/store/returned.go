package store

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"entente/internal/block"
	"entente/internal/charter"
	"entente/internal/frontier"
	"entente/internal/placement"
	"entente/internal/platform/alarm"
	"entente/internal/record"
	"entente/internal/route"
	"entente/internal/rpc"
)

var alarmReturned = alarm.Declare("reports_returned", alarm.Ticket)

var errUnexplained = fmt.Errorf("%w: reports have been handed back, and a store that may hold them is away", rpc.ErrUnavailable)

// checkReturned looks into a verified block from a partner, by link or on a drive, if it is home's own.
func (s *Store) checkReturned(partner string, b *block.Block) error {
	if partner == s.home || !s.isHome(b.Span.Log) || len(s.Board.State().OpenLosses()) > 0 {
		return nil
	}
	return s.explainReturn(partner, b)
}

// checkRestored does the same for the first of a backup's blocks of one partition that this store lacks, since a backup shows a rollback as well as a partner.
func (s *Store) checkRestored(blocks []block.Block) error {
	i := slices.IndexFunc(blocks, func(b block.Block) bool {
		return s.isHome(b.Span.Log) && b.Seal != nil && len(s.ledger.Lacks(b.Span)) > 0
	})
	if i < 0 || len(s.Board.State().OpenLosses()) > 0 {
		return nil
	}
	b := blocks[i]
	b.Seal = new(*b.Seal)                                                 // Verify writes to it
	if c := b.Check(); s.vet(rpc.Endpoint{Node: s.home}, c, nil) == nil { // the load names a bad one
		return s.explainReturn(s.home, c.Block)
	}
	return nil
}

// explainReturn tells the operator why a partner, or home's backup, has handed back a block, if no store has it.
// The store that sealed it once held it. Unless that store's disk is known to have been lost
// since, it is older than it thinks, and so is every store that would have noticed.
func (s *Store) explainReturn(partner string, b *block.Block) error {
	state, l, life := s.Board.State(), s.layout(), b.Span.Log.Life
	p := b.Span.Log.Partition
	if slices.ContainsFunc(state.Losses(), func(loss charter.Loss) bool {
		return mayHaveLost(frontier.Life(loss.Life), life) && !followed(loss, life) && slices.Contains(loss.Partitions, p)
	}) {
		return nil
	}
	key, _ := state.Key(s.home, b.Seal.Key)
	lacking, held, unsure := s.lookFor(l, b.Span, key.Node)
	if held {
		return nil
	}
	reply, asked := lacking[key.Node]
	sealer, disk := reply.Receipt, cmp.Or(reply.Caught, &reply.Receipt.Incarnation)
	lostSince := func(i incarnation) bool {
		together := slices.ContainsFunc(state.Losses(), func(loss charter.Loss) bool { return followed(loss, life) && followed(loss, i.Disk) })
		return i.damagedSince(life) || livedBefore(life, i.Disk, key.Node, lacking) && !together
	}
	inALoss := slices.ContainsFunc(declaredDisks(state, key.Node, p), lostSince)
	// A report can cross before it is saved, so one lost disk explains this much.
	excused := sealer.Incarnation.damagedSince(life) || lostSince(*disk) || disk.undated() && inALoss
	replicas := l.now.Replicas(p)
	if (partner == s.home || l.settled() && slices.Equal(replicas, []string{key.Node})) && lackedByMost(l, p, lacking) {
		// A backup's reports were saved, as were a sole replica's. Only a loss explains that they are gone.
		excused = (excused || !asked) && inALoss
		unsure = unsure && partner != s.home
	} else {
		excused = excused || !asked || !l.holds(key.Node, p)
	}
	copied := s.madeSinceAStart(b, lacking)
	// Whoever is away, a majority of old disks is a loss.
	old := slices.DeleteFunc(slices.Clone(replicas), func(name string) bool { return !lacking[name].Lately })
	unsure = unsure && len(old) < majority(replicas)
	switch {
	case partner == s.home && (unsure || excused || copied): // the operator is already restoring
	case unsure && (excused || copied || !l.settled()):
	// One old disk explains it too, as a store that is away may have the block. Storing it
	// would spoil the evidence, so it waits, but only while the sealer is refilling anyway.
	case unsure && reply.Caught == nil:
		_, err := s.peer(key.Node).holds(s.ctx, holdsRequest{Map: l.id(), Spans: []frontier.Span{b.Span}, Sealed: true})
		return cmp.Or(err, errUnexplained)
	case unsure:
		if len(sealer.Uncounted) > 0 {
			return errUnexplained
		}
	case excused:
		s.Alarms.Note(alarmReturned, "partner "+partner,
			"%s has handed back reports of %s that no replica held, and that %s had lost. If more than its disk was lost or rolled back, restore a backup.",
			partner, s.home, key.Node)
	case copied:
		s.Alarms.Note(route.AlarmCopied, s.home,
			"%s holds reports under the key of %s that it never made, so a copy of %s is running and linked. Switch the copy off, and revoke the sources that it used.",
			partner, key.Node, s.home)
	default:
		loss := charter.Loss{Partitions: allPartitions(), Documents: true, RolledBack: true}
		for _, name := range slices.Sorted(maps.Keys(lacking)) {
			loss.Disks = append(loss.Disks, diskName(name, incarnation{Disk: lacking[name].Life}))
		}
		s.declare(loss)
	}
	return nil
}

// lackedByMost reports whether those of some stores that count for a partition are a majority of its replicas, in every map in use.
func lackedByMost(l layout, p record.Partition, lacking map[string]holdsReply) bool {
	return !slices.ContainsFunc(l.maps(), func(m *placement.Map) bool {
		counted := slices.DeleteFunc(slices.Clone(m.Replicas(p)), func(name string) bool {
			reply, asked := lacking[name]
			return !asked || len(reply.Receipt.Uncounted) > 0
		})
		return len(counted) < majority(m.Replicas(p))
	})
}

// madeSinceAStart reports whether a block has a record that is provably later than the start of
// a store that is still running. No rollback can then have taken it away.
func (s *Store) madeSinceAStart(b *block.Block, replies map[string]holdsReply) bool {
	const slackMS = 2000 // by which a stamp's latest bound can be past the truth
	set, _ := b.Open()   // it has been verified
	line := s.line(s.home)
	return slices.ContainsFunc(set.Records, func(r record.Record) bool {
		made := point{Era: r.Stamp.Era, MS: int64(r.Stamp.Latest)*record.Tick.Milliseconds() - slackMS}
		for _, reply := range replies {
			if reply.Started != nil && r.Stamp.Latest != record.NoLatest && line.Covers(made, *reply.Started) {
				return true
			}
		}
		return false
	})
}

// noteStart takes the first reading of the network's time in this life.
func (s *Store) noteStart() {
	for pause(s.ctx, 100*time.Millisecond, nil) {
		if now, err := s.Keeper.Now(s.ctx); err == nil {
			s.started.Store(&point{Era: now.Era, MS: now.Latest})
			return
		}
	}
}

// caughtOut doubts the disk if a partner has just shown it to be old. It returns standing.caught,
// and whether that is recent enough to be of one event with what another store is caught in now.
func (s *Store) caughtOut(shown bool) (_ *incarnation, lately bool) {
	const oneEvent = 10 * time.Minute
	st := &s.standing
	st.mu.Lock()
	news := shown && st.caught == nil
	if before := st.Incarnation; news {
		st.doubtDisk(s.life)
		st.caught, st.caughtAt = &before, time.Now()
	}
	caught, at := st.caught, st.caughtAt
	st.mu.Unlock()
	if news {
		s.noteDamage("the disk lacks reports that it once sent to a partner")
		s.saveNotes()
	}
	return caught, caught != nil && time.Since(at) < oneEvent
}

// lookFor asks every store that may have a span, and returns the replies of those that
// lack it. It is unsure if one could not say, such as a drained one that has yet to hand over.
func (s *Store) lookFor(l layout, span frontier.Span, sealer string) (lacking map[string]holdsReply, held, unsure bool) {
	state, p := s.Board.State(), span.Log.Partition
	lacking = map[string]holdsReply{}
	names := l.holders(p)
	for _, name := range state.EverHeld(p) {
		switch {
		case slices.Contains(names, name):
		case l.address(name) != "":
			names = append(slices.Clip(names), name)
		case !HasHandedOver(state, name):
			unsure = unsure || slices.ContainsFunc(state.Keys(), func(k charter.Key) bool { return k.Node == name && !k.Retired })
		}
	}
	for _, name := range names {
		switch reply, err := s.peer(name).holds(s.ctx, holdsRequest{Map: l.id(), Spans: []frontier.Span{span}, LivesOf: sealer}); {
		case err == nil && len(reply.Lacking) == 0:
			return nil, true, false
		case err != nil:
			unsure = true
		default:
			lacking[name], unsure = reply, unsure || len(reply.Receipt.Uncounted) > 0 && l.holds(name, p)
		}
	}
	return lacking, false, unsure
}

// livedBefore reports whether a life came before the one in which a store's disk was put in doubt.
// Wall clocks decide only if neither that disk nor a peer can say.
func livedBefore(life, doubted frontier.Life, store string, replies map[string]holdsReply) bool {
	at, doubt := slices.Index(replies[store].Lives, life), slices.Index(replies[store].Lives, doubted)
	if at >= 0 && doubt >= 0 {
		return at < doubt
	}
	_, answered := replies[store] // if not, nothing shows that its disk lacks the life
	for _, reply := range replies {
		if answered && at < 0 && doubted != 0 && slices.Contains(reply.Lives, life) {
			return true // it ran on another disk
		}
	}
	return mayHaveLost(doubted, life)
}

// newLife dates a life after those that declared the losses which its store knows, whatever the wall clocks say. None of them can then excuse its rollback.
func newLife(state *charter.State) frontier.Life {
	began := time.Now()
	for _, loss := range state.Losses() {
		if after := frontier.Life(loss.Life).Began().Add(time.Second); after.After(began) {
			began = after
		}
	}
	return frontier.NewLife(began, rand.Uint32())
}

// mayHaveLost reports whether a disk that was put in doubt as one life began may have held the logs of another.
func mayHaveLost(doubted, other frontier.Life) bool {
	return other != doubted && !other.Began().After(doubted.Began())
}

// followed reports whether a life began on one of the disks of a loss, which therefore took nothing that it wrote.
func followed(loss charter.Loss, life frontier.Life) bool {
	return slices.ContainsFunc(loss.Disks, func(disk string) bool { return strings.Contains(disk, fmt.Sprintf("/%016x", uint64(life))) })
}
