package linking

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// roundBytes is about the most claims that one round of calls brings. Each partition gives at least one id's.
const roundBytes = 48 << 20

// roundIDs is about the most ids that one round asks for. Few more would fit.
const roundIDs = 32 << 10

// A Gathering fetches all that some ids lead to.
type Gathering struct {
	*picture.Members
	Wanted picture.Wanted
	// Fresh begins as that of the read so far, if any, and is lowered to what every partition that was asked bears out.
	Fresh answer.Freshness
	Stale bool // an answer without a majority will do

	list *answer.Freshness // that of the list, if it is for one
	load load
}

// NewMembers returns none, for a Gathering. That is judged at the time when it has been gathered.
func (s *Service) NewMembers(policy *verdict.Policy, room int) *picture.Members {
	return picture.NewMembers(policy, timeline.Instant{}, room)
}

// Gather adds the members that are missing. Those that cannot be had are added as unread, and it returns why.
// Heavy ones are whole only if they are among the ids.
func (s *Service) Gather(ctx context.Context, g *Gathering, ids ...string) (missed error) {
	for wanted := g.Wanted; ; wanted.Brief = true {
		var next []string
		if ids, next = g.unfinished(ids); len(next) == 0 {
			now, _ := s.store.Keeper.Estimate() // the replies may have shown that this store was frozen
			g.SetNow(now)
			return missed
		}
		if !wanted.Brief {
			own := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return g.Member(id) != nil })
			if wanted.Brief = len(own) == 0; !wanted.Brief {
				next = own
			}
		}
		missing := sorted(next)
		if g.list == nil && !g.Wanted.IfLinked { // a list has seen to it
			missed = cmp.Or(missed, s.speller.AwaitIndexed(ctx, slices.Sorted(maps.Keys(missing)), g.Stale))
		}
		if err := s.fetch(ctx, g, missing, wanted); errors.Is(err, errTooLarge) {
			return err
		} else if err != nil {
			for _, id := range g.Missing(ids, g.judges()) {
				g.AddUnread(id)
			}
			missed = err
		}
	}
}

// judges reports whether facts will be judged. Former links are then followed too, since a ruling outlasts its link.
func (g *Gathering) judges() bool { return g.list != nil || !g.Wanted.None }

// unfinished is Members.Unfinished, on several cores.
func (g *Gathering) unfinished(ids []string) (unfinished, missing []string) {
	shares := sharesOf(len(ids))
	left, next := make([][]string, shares), make([][]string, shares)
	inShares(len(ids), shares, func(share, from, to int) {
		left[share], next[share] = g.Unfinished(ids[from:to], g.judges())
	})
	return slices.Concat(left...), slices.Concat(next...)
}

// fetch adds the members of some ids, which it takes over.
func (s *Service) fetch(ctx context.Context, g *Gathering, ids byPartition[[]string], wanted picture.Wanted) (err error) {
	for err == nil && len(ids) > 0 {
		err = s.fetchFirst(ctx, g, ids, wanted)
	}
	return err
}

// fetchFirst adds the members of each partition's first ids, and removes those.
func (s *Service) fetchFirst(ctx context.Context, g *Gathering, ids byPartition[[]string], wanted picture.Wanted) error {
	asked, began := byPartition[membersAsk]{}, answer.Freshness{Stale: g.Stale, PolicyVersion: g.Fresh.PolicyVersion}
	if g.list != nil {
		began = *g.list
	}
	for p, some := range ids {
		asked[p] = membersAsk{some[:min(len(some), roundIDs/len(ids))], wanted, g.load.round() / len(ids), g.list != nil}
	}
	replies, fresh, err := s.membersQuery().Continue(ctx, s.store, began, asked.partitions(), asked)
	if err == nil {
		g.Fresh, err = s.Join(g.Fresh, fresh)
	}
	if err != nil {
		return err
	}
	for p, reply := range joined(replies) {
		for _, m := range reply.Members {
			g.Add(m)
			g.load.bytes += m.Size()
		}
		if ids[p] = ids[p][len(reply.Members):]; len(ids[p]) == 0 {
			delete(ids, p)
		}
	}
	if g.load.room > 0 && g.load.bytes > g.load.room {
		return errTooLarge
	}
	return nil
}

// Heed returns the freshness of an answer that also rests on another read.
func (s *Service) Heed(own, other answer.Freshness) (answer.Freshness, error) {
	return lower(own, other, s.store.Freshness.NoLaterThan)
}

// Join is Heed for an answer that also shows the other read's inputs or records.
func (s *Service) Join(own, other answer.Freshness) (answer.Freshness, error) {
	return lower(own, other, s.store.Freshness.Join)
}

type imports = map[string]answer.Import

func lower(own, other answer.Freshness, both func(own, other imports) (imports, error)) (_ answer.Freshness, err error) {
	own.Unconfirmed = own.Unconfirmed || other.Unconfirmed
	if own.Stale = own.Stale || other.Stale; own.Imports != nil && other.Imports != nil {
		own.Imports, err = both(own.Imports, other.Imports)
	}
	return own, err
}

type membersAsk struct {
	IDs     []string
	Wanted  picture.Wanted
	Room    int
	ForList bool
}

type membersReply struct {
	Members []*picture.Member
	ForList bool
}

// ShowsHomeOnly implements store.Discreet. What is gathered for a list is shown only by that, which says for itself.
func (r membersReply) ShowsHomeOnly() bool {
	return !r.ForList && slices.ContainsFunc(r.Members, func(m *picture.Member) bool { return m.HomeOnly })
}

func (s *Service) membersQuery() store.Query[byPartition[membersAsk], byPartition[membersReply]] {
	return eachPartition("members", func(ctx context.Context, shard store.Shard, ask membersAsk) (membersReply, error) {
		members, err := s.Members(ctx, shard, ask.IDs, ask.Wanted, ask.Room)
		return membersReply{members, ask.ForList}, err
	})
}

// Members is picture.Partition.Members, with the twins of each.
func (s *Service) Members(ctx context.Context, shard store.Shard, ids []string, wanted picture.Wanted, room int) ([]*picture.Member, error) {
	twins, err := s.speller.Twins(ctx, shard)
	if err != nil {
		return nil, err
	}
	members := shard.Picture.Members(ids, wanted, room)
	for _, m := range members {
		m.Twins, _ = twins.Of(m.Thing)
	}
	return members, nil
}

// Agreed returns for each id those that are judged as one with it, itself among them and in order. It fails only if
// an id that a link names cannot be read, and with stale it then says so in the freshness instead.
func (s *Service) Agreed(ctx context.Context, stale bool, ids ...string) (agreed [][]string, _ answer.Freshness, err error) {
	g := Gathering{Members: s.NewMembers(s.store.Policy(), len(ids)), Wanted: picture.Wanted{None: true, IfLinked: true}, Stale: stale}
	missed := s.Gather(ctx, &g, ids...)
	for _, id := range ids {
		group := g.Group(id, false)
		agreed = append(agreed, slices.Sorted(slices.Values(append(group.SameAs(), id))))
		if slices.ContainsFunc(group.Linked(), func(id string) bool { return g.Node(id).Unread }) {
			err = missed
		}
	}
	if stale && err != nil {
		g.Fresh.Stale, err = true, nil
	}
	return agreed, g.Fresh, err
}
