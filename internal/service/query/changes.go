package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
)

// A ChangesRequest asks for the next stretch of the change feed.
type ChangesRequest struct {
	Cursor string // from the answer before, a few kilobytes long; empty to be sent every fact
	// FromNow asks for no facts, only a cursor from which later changes follow.
	// Beside a Cursor it means nothing, so a follower may send it at every poll.
	// To follow a list, take that cursor first and read the list afterwards.
	FromNow bool
	// Since is FromNow for an earlier time, on the network's timeline. Some changes from before it may follow too.
	Since time.Time
	Limit int // MaxLimit if zero
	Stale bool

	// Filter chooses among things and attributes. A fact's verdict plays no part in it, or the follower would never hear that one has ceased to pass.
	// The facts of a thing that leaves its area are sent once more, as Outside.
	Filter
	// On is a list of hazard, cleared and overdue. With any, only the facts whose hazard has begun or ended, or that are overdue, are sent.
	On string
}

// Changes returns facts whose verdict, inputs or position changed since the cursor,
// for any reason: a report, an import or a new policy. A client that stores each fact
// it is sent, and asks until More is false, then holds what Export would give it.
//
// A cursor names the replica that counted each partition's changes, and asks that
// one again. If it is gone or has restarted, another sends the things of the records
// beyond the cursor's bookmark, or failing that the whole partition. Changes
// does not wait for news: poll it.
func (r *Reader) Changes(ctx context.Context, req ChangesRequest) (changes answer.Changes, err error) {
	ask := changesAsk{FromNow: (req.FromNow || !req.Since.IsZero()) && req.Cursor == "", Stale: req.Stale}
	if ask.FromNow && !req.Since.IsZero() {
		ask.Late = new(lateStart)
		if ask.Late.At, ask.Late.SamePolicy, err = r.Past.Since(ctx, req.Since, req.Stale); err != nil {
			return changes, err
		}
	}
	if ask.Limit, err = pageSize(req.Limit, MaxLimit); err != nil {
		return changes, err
	}
	if ask.Interest, err = r.interest(ctx, req); err != nil {
		return changes, err
	}
	cursor, losses, _ := strings.Cut(req.Cursor, lossMark)
	cursor, _, _ = strings.Cut(cursor, doubtMark)
	if ask.feed, err = decodeFeed(cursor); err != nil {
		return changes, err
	}
	ask.follow(ask.Interest.Filter.Area)
	ask.Interest.Reach = ask.Ground.Reach
	began := r.Losses()
	prefer := func(p record.Partition) string { return ask.Stores[p] }
	parts, fresh, err := askGrouped(ctx, r, r.changesQuery(), prefer, nil, req.Stale, ask)
	if err != nil {
		return changes, err
	}
	stretches := slices.Concat(parts...)
	// A summary that its records bear out has no fact that they lack, so a follower needs no word of what went with it.
	unsure := slices.Contains(ask.OnTrust[:], true) || slices.ContainsFunc(stretches, func(s stretch) bool { return s.Broken })
	if cursor != "" && losses != r.Losses() || unsure && r.store.SomeSummaryFailed() {
		return changes, ErrStartAgain
	}
	slices.SortFunc(stretches, func(a, b stretch) int { return ask.inTurn(a.Partition, b.Partition) })
	changes = answer.Changes{Facts: []answer.Summary{}, More: len(stretches) < record.Partitions || ask.Late != nil, Freshness: fresh}
	next, bytes := ask.feed, maxPageBytes
	for _, s := range stretches {
		if len(changes.Facts)+len(s.Facts) > ask.Limit || bytes <= 0 {
			changes.More = true
			break
		}
		_, bytes = fitting(s.Facts, bytes, summarySize)
		changes.Facts, changes.More = append(changes.Facts, s.Facts...), changes.More || s.More
		next.Marks[s.Partition], next.Bookmarks[s.Partition], next.Stores[s.Partition] = s.Mark, s.Bookmark, s.Store
		if next.Heard[s.Partition] = (picture.Clock{}); s.Mark.Pass.Again {
			next.Heard[s.Partition] = ask.heard(s.Partition)
		}
		next.OnTrust[s.Partition] = next.OnTrust[s.Partition] || s.Broken
		if len(s.Facts) > 0 {
			next.Turn = s.Partition + 1
		}
	}
	if changes.Cursor = next.encode(); began != "" {
		changes.Cursor += lossMark + began
	}
	if req.Cursor == "" {
		changes.Warnings, err = r.warnings(ctx, ask.Interest.Filter, len(changes.Facts) > 0, req.Stale)
	}
	return changes, err
}

// ErrStartAgain means that a follower may hold facts that the network no longer has.
var ErrStartAgain = errors.New("cursor: the network has lost data since it was given, or cannot tell which facts went with a summary that ended false or unproven; forget every fact, and start again without one")

// lossMark parts a cursor from the digest of the losses that came before it, if any did.
const lossMark = "."

// doubtMark parts a cursor of release 0.2.0 from the digests of its follower's doubts.
const doubtMark = "~"

// Losses returns a digest of the times that the network has lost data, or "" if it never has.
func (r *Reader) Losses() string {
	var disks []string
	for _, loss := range r.store.Board.State().Losses() {
		disks = append(disks, loss.Disks...)
	}
	if slices.Sort(disks); disks == nil {
		return ""
	}
	return strconv.FormatUint(xxh3.HashString(strings.Join(slices.Compact(disks), " ")), 36)
}

// A feed is how far a client has read.
type feed struct {
	Marks     [record.Partitions]picture.Mark
	Bookmarks [record.Partitions]differences.Bookmark
	Stores    [record.Partitions]string // that made the marks
	// Heard keeps the follower's own time during a pass that sends everything again.
	Heard [record.Partitions]picture.Clock
	// OnTrust marks where it has gone on with a picture that could not say which facts went with a summary.
	OnTrust [record.Partitions]bool
	Turn    record.Partition // is read first, so that a busy partition starves no other
	Ground  ground
}

func (f *feed) inTurn(a, b record.Partition) int { return cmp.Compare(a-f.Turn, b-f.Turn) }

// interest checks what a request wants.
func (r *Reader) interest(ctx context.Context, req ChangesRequest) (in picture.Interest, err error) {
	for _, item := range picture.Items(req.On) {
		wanted := map[string]*bool{"hazard": &in.Began, "cleared": &in.Ended, "overdue": &in.FellDue}[strings.ToLower(item)]
		if wanted == nil {
			return in, fmt.Errorf("%w: on: %.40q is none of hazard, cleared and overdue", rpc.ErrRefused, item)
		}
		*wanted = true
	}
	in.Filter, err = r.compile(ctx, req.Filter, req.Stale)
	return in, err
}
