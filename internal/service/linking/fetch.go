package linking

import (
	"context"
	"fmt"
	"slices"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/storage/picture"
	"example.org/entente/internal/store"
)

// roomFor is the most bytes of copies that a store with so much memory fetches before it delivers them. Each
// delivery gives every partition a run, so a larger one leaves fewer to join.
func roomFor(memory int64) int { return int(min(max(memory/16, 16<<20), 256<<20)) }

// usualBytes is about the size of a copy.
const usualBytes = 512

// A delivery is what has been fetched from each source. Those are the first of the ids that it wants.
type delivery struct {
	batches [record.Partitions][]*picture.PackedBatch
	ids     [record.Partitions]int
	bytes   int
}

// fetch gives each partition the copies that it lacks, or has out of date. What it has delivered by the time that it fails stays so.
func (c *courier) fetch(ctx context.Context, r *round) error {
	if c.wanting() == 0 {
		return nil
	}
	_ = inTeam(func(_ int, p record.Partition) error {
		s := &c.sources[p]
		slices.Sort(s.wanted)
		s.wanted = slices.Compact(s.wanted)
		return nil
	})
	for d, room := new(delivery), roomFor(r.memory); ; {
		asked := c.nextAsk(r, d, room)
		if len(asked) == 0 || d.bytes >= room {
			if err := c.deliver(d); err != nil || len(asked) == 0 {
				return err
			}
			d = new(delivery)
			continue
		}
		replies, unconfirmed, err := askFor(ctx, r, c, packQuery, asked)
		if err != nil {
			return err
		}
		for p, ask := range asked {
			reply := replies[p]
			if reply.Batch == nil || len(reply.Batch.Copies) == 0 || len(reply.Batch.Copies) > len(ask.IDs) {
				return fmt.Errorf("%w: partition %d has not sent the copies that were asked for", rpc.ErrUnavailable, p)
			}
			d.batches[p], d.ids[p], d.bytes = append(d.batches[p], reply.Batch), d.ids[p]+len(reply.Batch.Copies), d.bytes+reply.Batch.Size()
			c.sources[p].fetchedAt(reply.At.Next, r.versionOf(c.cargo, &reply.At))
			c.sources[p].unconfirmed = c.sources[p].unconfirmed || unconfirmed
		}
	}
}

// fetchedAt notes the state of the replica that some copies came from. A mark says nothing of another's, which may have been behind.
func (s *source) fetchedAt(at picture.Watermark, version uint64) {
	switch {
	case s.mark == unwatched:
		s.mark, s.version = at, version
	case s.mark.Life != at.Life || s.mark.Generation != at.Generation:
		s.mark, s.version = picture.Watermark{}, 0
	case s.version != version:
		s.version = 0
	}
}

// nextAsk returns one round of calls. It takes whole sources where it can, since each call goes through most of a source's pages.
func (c *courier) nextAsk(r *round, d *delivery, room int) byPartition[packAsk] {
	const farIDs = roundIDs / 4
	asked, near, far := byPartition[packAsk]{}, room/usualBytes, farIDs
	for _, p := range record.AllPartitions() {
		left, ids := &far, c.sources[p].wanted[d.ids[p]:]
		if r.near[p] {
			left = &near
		}
		if len(ids) > 0 && *left > 0 {
			ids = ids[:min(len(ids), roundIDs)]
			asked[p], *left = packAsk{Cargo: c.cargo, IDs: ids, Formats: picture.OwnFormats}, *left-len(ids)
		}
	}
	for p, ask := range asked {
		if ask.Room, ask.near = room/len(asked), r.isNear(p); !r.near[p] {
			ask.Room = min(room, roundBytes) / len(asked)
		}
		asked[p] = ask
	}
	return asked
}

// deliver gives each copy to every partition that has one, or awaits one.
func (c *courier) deliver(d *delivery) error {
	byHolder := make([][record.Partitions][]*picture.Packed, workers())
	_ = inTeam(func(worker int, p record.Partition) error {
		s := &c.sources[p]
		for _, batch := range d.batches[p] {
			for i := range batch.Copies {
				m := &batch.Copies[i]
				key := keyOf(m.Thing)
				if w, watched := s.watches.get(key); watched {
					s.eachHolder(key, func(holder record.Partition) { byHolder[worker][holder] = append(byHolder[worker][holder], m) })
					s.watches.put(key, watch{m.Label, w.holder})
				}
			}
		}
		if s.wanted = s.wanted[d.ids[p]:]; len(s.wanted) == 0 {
			s.wanted = nil
		}
		return nil
	})
	var unwanted [record.Partitions][]string
	err := inTeam(func(_ int, p record.Partition) (err error) {
		var copies []*picture.Packed
		for worker := range byHolder {
			copies = append(copies, byHolder[worker][p]...)
		}
		h := &c.homes[p]
		if len(copies) == 0 {
			return nil
		}
		adopted := h.adopted
		if h.adopted = false; h.Partition != nil && adopted { // unless it takes them, its labels must be read again
			unwanted[p], err = h.Receive(h.generation, c.cargo, copies)
			h.adopted = err == nil
			c.meter.Step()
			return err
		}
		for _, m := range copies {
			unwanted[p] = append(unwanted[p], m.Thing)
		}
		return nil
	})
	for p, ids := range unwanted {
		c.forget(record.Partition(p), ids)
	}
	return err
}

type labelsAsk struct {
	Cargo picture.Cargo
	After picture.Watermark
}

var labelsQuery = eachPartition("labels", func(_ context.Context, shard store.Shard, ask labelsAsk) (picture.Labels, error) {
	return shard.Picture.Labels(ask.Cargo, ask.After), nil
})

type packAsk struct {
	Cargo   picture.Cargo
	IDs     []string
	Room    int
	Formats picture.Formats // the asker's
	near    bool            // it has not left the asker's store, whose groups may read the partition
}

// A packReply is not store.Discreet. A guest is shown only by a list, which says for itself.
type packReply struct {
	Batch *picture.PackedBatch
	At    picture.Labels // with no things
}

var packQuery = eachPartition("guests", func(_ context.Context, shard store.Shard, ask packAsk) (reply packReply, _ error) {
	reply.Batch, reply.At = shard.Picture.Pack(ask.Cargo, ask.IDs, ask.Room)
	if ask.near && ask.Cargo == picture.Claims {
		shard.Picture.Thin(reply.Batch)
	}
	reply.Batch.SendTo(ask.Formats)
	return reply, nil
})
