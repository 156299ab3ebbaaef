package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/geometry"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/service/past"
	"example.org/entente/internal/service/past/differences"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

type changesAsk struct {
	feed
	Interest picture.Interest
	FromNow  bool
	Late     *lateStart `cbor:",omitempty"`
	Limit    int
	Stale    bool

	rejudged map[past.Time]bool // see rejudgedSince
}

func (ask changesAsk) atlases() []*geometry.Atlas { return []*geometry.Atlas{ask.Interest.Filter.Area} }

// A stretch is one partition's changes.
type stretch struct {
	Partition record.Partition
	Store     string
	Facts     []answer.Summary
	Mark      picture.Mark
	Bookmark  differences.Bookmark
	More      bool
	Broken    bool // see picture.View.Continues
}

// longestStretches ends a page that has some facts, or has left some out. A follower from another picture can have whole logs read.
const longestStretches = 3 * time.Second

// changesQuery reads partitions in turn, and leaves out those past the limit.
func (r *Reader) changesQuery() store.Query[changesAsk, []stretch] {
	run := func(ctx context.Context, shards []store.Shard, ask changesAsk) ([]stretch, error) {
		if err := r.recallLinked(ctx, shards, &ask); err != nil {
			return nil, err
		}
		var stretches []stretch
		var err error
		room, bytes, due, found := ask.Limit, maxPageBytes, time.Now().Add(longestStretches), false
		for _, shard := range slices.SortedFunc(slices.Values(shards), func(a, b store.Shard) int { return ask.inTurn(a.Partition, b.Partition) }) {
			if room == 0 || bytes <= 0 || ctx.Err() != nil || err != nil || found && time.Now().After(due) {
				break
			}
			shard.Followed()
			// The bookmark comes first, so that the view reflects all that it names.
			s := stretch{Partition: shard.Partition, Store: shard.Store, Bookmark: r.Differences.Bookmark(shard, ask.Stale)}
			shard.Picture.Read(func(v picture.View) {
				if s.Mark = v.Now(); ask.FromNow {
					return
				}
				after, had, wanted, reported := r.resume(ctx, shard, v, &ask)
				if wanted.Ended && v.Resends(after) {
					wanted.Held = map[answer.Key]answer.State{}
					err = differences.AddHazards(wanted.Held, shard, nil)
				}
				s.Broken = !v.Continues(ask.Marks[s.Partition])
				s.Facts, s.Mark, s.More = v.ChangesOf(wanted, after, room)
				var n int
				if n, bytes = fitting(s.Facts, bytes, summarySize); n < len(s.Facts) {
					s.Facts, s.Mark, s.More = v.ChangesOf(wanted, after, n)
				}
				if found = found || len(s.Facts) > 0; wanted.Alerts() && (after.Pass.TakenOver || v.Resends(after)) {
					s.Facts = r.siftAlerts(ctx, shard, &ask, s.Facts, after.Pass.TakenOver, reported)
				}
				if s.More {
					s.Bookmark = had
				}
			})
			if ask.Late != nil {
				ask.Late.backdate(&s, shard)
			}
			stretches, room = append(stretches, s), room-len(s.Facts)
		}
		return stretches, cmp.Or(err, ctx.Err())
	}
	return withAreas(r, survey[changesAsk, []stretch]{Query: store.Query[changesAsk, []stretch]{Name: "changes", Run: run}})
}

// resume returns where a follower is in a view. If another picture has counted its changes so far, its bookmark says which things it may lack,
// and which of those have had records since.
func (r *Reader) resume(ctx context.Context, shard store.Shard, v picture.View, ask *changesAsk) (_ picture.Mark, _ differences.Bookmark, _ picture.Interest, reported []string) {
	mark, bookmark, wanted := ask.Marks[shard.Partition], ask.Bookmarks[shard.Partition], ask.Interest
	if !v.NeedsThings(mark) {
		return mark, bookmark, wanted, nil
	}
	taken, ok := v.TakeOver(mark)
	if ok {
		reported, ok = r.Differences.Lacked(ctx, shard, bookmark, past.Time{Era: mark.Aged.Era, MS: mark.Aged.MS}, ask.Stale, &wanted)
	}
	if !ok {
		return mark.Forgotten(), differences.Bookmark{}, ask.Interest, nil
	}
	return taken, bookmark, wanted, reported
}
