// Package clones keeps two devices that share a boot from ending each other's reports.
//
// The clone of a running machine has its original's boot and numbering, so the higher number would replace a report that
// its sender never knew of. A report may therefore say which number it follows on its fact. If its boot has a higher one
// there that the batch lacks, it is not saved, and its sender takes another name as a witness.
// The boots of one device are related by their names, so one that has run beside the sender's own shows a clone too.
//
// Two such reports may be on their way at once. So the look goes to a majority of the fact's replicas, and each remembers
// for a while what it has let through. Two majorities overlap, and the later look sees the earlier.
package clones

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"net/http"
	"slices"
	"strings"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/store"
)

// A Report is a record that is about to be saved, and what Check has found.
type Report struct {
	*record.Record
	Follows uint64
	Began   timeline.Instant // the latest that its boot can have begun, if that is still running

	Refusal   string // for its sender, if it must not be saved
	Unchecked error  // why no majority could look
}

// A Guard checks reports through one store.
type Guard struct {
	store   *store.Store
	pending pending
}

// New returns a store's guard. Every store of the network must have had its own guard's Register called.
func New(s *store.Store) *Guard { return &Guard{store: s} }

// Register adds the guard's queries to a store's home calls.
func (g *Guard) Register(home *http.ServeMux) {
	g.look().Register(g.store, home)
	g.held().Register(g.store, home)
}

// A stream is one witness's reports on one fact, in one life of its device.
type stream struct {
	Key                   answer.Key
	Source, Life, Witness string
}

// lifeOf leaves out what follows an @, by which a device keeps its dated reports apart.
func lifeOf(boot string) string {
	life, _, _ := strings.Cut(boot, "@")
	return life
}

// deviceOf leaves out what follows a full stop, by which the boots of one device differ.
func deviceOf(life string) string {
	device, _, _ := strings.Cut(life, ".")
	return device
}

// A mark tells one report of a stream from another.
type mark struct {
	_           struct{} `cbor:",toarray"`
	Seq, Digest uint64
}

func bySeq(a, b mark) int { return cmp.Compare(a.Seq, b.Seq) }

func markOf(c *verdict.Claim) mark {
	digest := fnv.New64a()
	fmt.Fprintf(digest, "%q %d %d %q %d %d", c.Teller.Boot, c.Reading, c.Value.Kind, c.Value.Text, c.Value.Mant, c.Value.Exp)
	return mark{Seq: c.Seq, Digest: digest.Sum64()}
}

// A run is the reports that a batch has of one stream.
type run struct {
	Stream                 stream
	Boot, Authority, Level string
	Index                  int // among the batch's
	Follows                uint64
	Began                  timeline.Instant
	Marks                  []mark // in order
}

// refusal returns why the run cannot be saved beside a report of its stream, or "".
func (r *run) refusal(other mark) string {
	switch i, numbered := slices.BinarySearchFunc(r.Marks, other, bySeq); {
	case other.Seq <= r.Follows || numbered && r.Marks[i] == other:
		return ""
	case numbered:
		return intake.Cloned
	}
	return intake.Unfollowed(other.Seq)
}

type runs map[record.Partition][]*run

// Share keeps each store from being sent the runs of all the others.
func (all runs) Share(parts []record.Partition) runs { return store.ShareOf(all, parts) }

// findings are the refusals of some runs, by their partition and index.
type findings map[record.Partition]map[int]string

// Check looks at one source's first-hand reports.
func (g *Guard) Check(ctx context.Context, reports []Report) {
	asked, byStream, members := runs{}, map[stream]*run{}, [][]*Report{}
	for i := range reports {
		report := &reports[i]
		t := report.Teller
		of := stream{answer.Key{Thing: report.Thing, Attribute: report.Attribute}, t.Source, lifeOf(t.Boot), t.WitnessName}
		r := byStream[of]
		if r == nil {
			r = &run{Stream: of, Boot: t.JoinedBoot, Authority: t.Authority, Level: t.Level, Index: len(members), Follows: report.Follows, Began: report.Began}
			p := record.PartitionOf(report.Thing)
			byStream[of], asked[p], members = r, append(asked[p], r), append(members, nil)
		}
		r.Follows, r.Marks = min(r.Follows, report.Follows), append(r.Marks, markOf(new(verdict.ClaimOf(report.Record))))
		members[r.Index] = append(members[r.Index], report)
	}
	for _, r := range byStream {
		slices.SortFunc(r.Marks, bySeq)
	}
	replies, err := g.look().AskMajority(ctx, g.store, slices.Sorted(maps.Keys(asked)), asked)
	answered := map[record.Partition]int{}
	var refused []*Report
	for _, reply := range replies {
		for p, refusals := range reply {
			answered[p]++
			for index, why := range refusals {
				for _, report := range members[index] {
					if report.Refusal == "" {
						refused = append(refused, report)
					}
					report.Refusal = why
				}
			}
		}
	}
	for i := 0; i < len(reports) && err != nil; i++ {
		if p := record.PartitionOf(reports[i].Thing); 2*answered[p] <= len(g.store.Board.State().Map(g.store.Identity.Network).Replicas(p)) {
			reports[i].Unchecked = err
		}
	}
	g.spareRetries(ctx, refused)
}

func (g *Guard) look() store.Query[runs, findings] {
	return store.Query[runs, findings]{Name: "clones/look", Run: func(_ context.Context, shards []store.Shard, asked runs) (findings, error) {
		found := findings{}
		for _, shard := range shards {
			found[shard.Partition] = map[int]string{}
			for _, r := range asked[shard.Partition] {
				why := g.savedBeside(shard, r)
				if why == "" {
					why = g.pending.admit(r)
				}
				if why != "" {
					found[shard.Partition][r.Index] = why
				}
			}
		}
		return found, nil
	}}
}

// savedBeside returns the refusal that a saved report gives a run, or "".
func (g *Guard) savedBeside(shard store.Shard, r *run) string {
	teller := record.Intern(g.store.Identity.Network, r.Stream.Source, r.Boot, r.Authority, r.Level)
	for c := range shard.Picture.Witnessed(r.Stream.Key, teller) {
		// A device ends a word of an earlier boot with such a withdrawal, under the very next number.
		tidies := c.Value.Kind == record.Withdrawn && c.Reading == record.NoReading
		life := lifeOf(c.Teller.Boot)
		switch {
		case c.Lineage != verdict.FirstHand || tidies || deviceOf(life) != deviceOf(r.Stream.Life):
		case life != r.Stream.Life && !r.Began.IsZero(): // a restored disk has forgotten boots too, but they ended before it began
			made := timeline.EraKey{Network: r.Began.Network, Era: c.Stamp.Era}
			at, related := g.store.Keeper.Order().Floor(made, int64(c.Stamp.Earliest)*record.Tick.Milliseconds(), r.Began.EraKey)
			if c.Stamp.Bounded() && related && at > r.Began.MS {
				return intake.Cloned
			}
		case c.Seq > r.Follows && r.refusal(markOf(c)) != "":
			return r.refusal(markOf(c))
		}
	}
	return ""
}

// spareRetries lets through the refused reports that are saved already. Under another witness's name they would count twice.
func (g *Guard) spareRetries(ctx context.Context, refused []*Report) {
	byPartition := map[record.Partition][]*Report{}
	for _, report := range refused {
		p := record.PartitionOf(report.Thing)
		byPartition[p] = append(byPartition[p], report)
	}
	key := g.store.Board.State().SaltKey()
	for p, some := range byPartition {
		var forms []record.Record // each report as it was sent, and as it would be kept at home
		for _, report := range some {
			forms = append(forms, key.Salted(*report.Record), key.Kept(*report.Record))
		}
		replies, err := g.held().AskEach(ctx, g.store, []record.Partition{p}, writes.Pack(writes.RowsOf(forms)))
		held := map[record.ID]bool{}
		for _, id := range slices.Concat(replies...) {
			held[id] = true
		}
		for i, report := range some {
			if err != nil {
				report.Refusal = err.Error()
			} else if held[forms[2*i].ID()] || held[forms[2*i+1].ID()] {
				report.Refusal, report.Unchecked = "", nil
			}
		}
	}
}

// held returns the ids of those of one partition's rows that are saved.
func (g *Guard) held() store.Query[writes.Packed, []record.ID] {
	return store.Query[writes.Packed, []record.ID]{Name: "clones/held", Run: func(_ context.Context, shards []store.Shard, packed writes.Packed) ([]record.ID, error) {
		rows, err := packed.Unpack(g.store.Identity.Network)
		if err != nil {
			return nil, err
		}
		records := make([]record.Record, len(rows))
		for i, row := range rows {
			records[i] = row.Record
		}
		stamps, err := shards[0].Stamps(records)
		return slices.Collect(maps.Keys(stamps)), err
	}}
}
