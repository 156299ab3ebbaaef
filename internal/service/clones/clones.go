// Package clones keeps two machines that share a device's folder from ending each other's reports.
//
// A clone has its original's name and numbering, so its report would replace one that it never knew of. A report may
// therefore say which number it follows on its fact. If its device has a higher one there that the batch lacks, it is not
// saved, and its sender takes another name as a witness. The boots of one device are related by their names. A restored disk
// has forgotten reports too, so one of another boot is passed over, unless either is a warning or a restriction.
// Its sender's numbers may then cover a report that it never knew of. So a warning is also refused beside a later report of another boot.
//
// Two such reports may be on their way at once. So the look goes to a majority of the fact's replicas, and each remembers
// what it has let through, until it has seen it saved. Two majorities overlap, and the later look sees the earlier.
// That memory is as safe as a saved record: it is synced, and a replica that is new or has restarted takes it from its peers.
package clones

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/cluster/writes"
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/intake"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/platform/rpc"
	"example.org/entente/internal/store"
)

// A Report is a record that is about to be saved, and what Check has found.
type Report struct {
	*record.Record
	Follows uint64
	Own     []intake.Own

	Refusal   string // for its sender, if it must not be saved
	Unchecked error  // why no majority could look; its sender must ask again
	Urgent    bool   // it is to be saved all the same
}

// A Guard checks reports through one store.
type Guard struct {
	store   *store.Store
	pending *pending
}

// New gives a store its guard, before the store runs. Every store of the network must have had its own guard's Register called.
func New(s *store.Store) *Guard {
	g := &Guard{store: s}
	g.pending, s.Looks = openPending(s.Disk, g.isSaved, g.isLater), g
	return g
}

// Pending implements store.Looks.
func (g *Guard) Pending(parts []record.Partition) []byte {
	return framesOf(g.pending.where(func(r *run) bool { return slices.Contains(parts, r.partition()) }))
}

// Adopt implements store.Looks.
func (g *Guard) Adopt(pending []byte) error { return g.pending.adopt(readFrames(pending)) }

// Register adds the guard's queries to a store's home calls.
func (g *Guard) Register(home *http.ServeMux) {
	g.look().Register(g.store, home)
	g.held().Register(g.store, home)
}

// A stream is one witness's reports on one fact, in all the boots of its device.
type stream struct {
	Key                     answer.Key
	Source, Device, Witness string
}

// lifeOf leaves out what follows an @, by which a device keeps its dated reports apart.
func lifeOf(boot string) string {
	life, _, _ := strings.Cut(boot, "@")
	return life
}

// deviceOf leaves out what follows a full stop, by which the boots of one device differ.
func deviceOf(boot string) string {
	device, _, _ := strings.Cut(lifeOf(boot), ".")
	return device
}

// A mark tells one report of a stream from another.
type mark struct {
	_           struct{} `cbor:",toarray"`
	Seq, Digest uint64
	Life        string
	Cautions    bool // it is a warning or a restriction
	Stamp       record.Stamp

	reading int64 // of the device's clock
}

func bySeq(a, b mark) int { return cmp.Compare(a.Seq, b.Seq) }

func markOf(c *verdict.Claim, rule *treaty.Rule) mark {
	digest := fnv.New64a()
	fmt.Fprintf(digest, "%q %d %d %q %d %d", c.Teller.Boot, c.Reading, c.Value.Kind, c.Value.Text, c.Value.Mant, c.Value.Exp)
	read := rule.Read(c.Value)
	return mark{Seq: c.Seq, Digest: digest.Sum64(), Life: lifeOf(c.Teller.Boot), Cautions: read.Sense.Warns() || rule.Restricts(&read), Stamp: c.Stamp, reading: c.Reading}
}

// A run is the reports that a batch has of one stream.
type run struct {
	Stream                 stream
	Boot, Authority, Level string
	Index                  int // among the batch's
	Follows                uint64
	Marks                  []mark // in order
	Reading                int64  // of its last report; 0 if an earlier release remembered it
	Own                    []own  `cbor:",omitempty"`

	since   time.Time // it has been pending in this process
	highest uint64    // of the numbers that have been added
}

// An own is a report that a run's sender has made, and left out of its batch.
type own struct {
	_       struct{} `cbor:",toarray"`
	Seq     uint64
	Reading int64
}

// add takes one of the stream's reports, in any order.
func (r *run) add(report *Report, m mark) {
	if len(r.Marks) == 0 || m.Seq >= r.highest {
		r.highest, r.Reading = m.Seq, m.reading
	}
	r.Follows, r.Marks = min(r.Follows, report.Follows), append(r.Marks, m)
	for _, o := range report.Own {
		if named := (own{Seq: o.Seq, Reading: intake.Reading(o.ObservedAt)}); len(r.Own) < intake.MaxOwn && !slices.Contains(r.Own, named) {
			r.Own = append(r.Own, named)
		}
	}
}

func (r *run) partition() record.Partition { return record.PartitionOf(r.Stream.Key.Thing) }

// last returns the mark of the run's last report, which cautions if any does.
func (r *run) last() mark {
	m := r.Marks[len(r.Marks)-1]
	m.reading = r.Reading
	m.Cautions = slices.ContainsFunc(r.Marks, func(m mark) bool { return m.Cautions })
	return m
}

// refusal returns why the run cannot be saved beside a report of its stream, or "".
func (r *run) refusal(other mark, isLater func(y, x record.Stamp) bool) string {
	switch i, numbered := slices.BinarySearchFunc(r.Marks, other, bySeq); {
	case other.Life != lifeOf(r.Boot) && slices.ContainsFunc(r.Marks, func(m mark) bool { return m.Cautions && isLater(other.Stamp, m.Stamp) }):
		return intake.Cloned
	case other.Seq <= r.Follows || numbered && r.Marks[i].Digest == other.Digest:
		return ""
	case other.Life != lifeOf(r.Boot) && !other.Cautions && !r.last().Cautions:
		return ""
	case numbered:
		return intake.Cloned
	case slices.Contains(r.Own, own{Seq: other.Seq, Reading: other.reading}):
		return ""
	}
	return intake.Unfollowed(other.Seq, other.reading)
}

// isLater reports whether one of the network's stamps is provably later than another, or may prove so once their eras are related.
func (g *Guard) isLater(y, x record.Stamp) bool {
	if !y.Bounded() {
		return false
	}
	const tick = int64(record.Tick / time.Millisecond)
	key := func(era record.Era) timeline.EraKey {
		return timeline.EraKey{Network: g.store.Identity.Network, Era: era}
	}
	floor, related := g.store.Keeper.Order().Floor(key(y.Era), int64(y.Earliest)*tick, key(x.Era))
	return related && floor > int64(x.Latest)*tick || !related && y.Era > x.Era
}

type runs map[record.Partition][]*run

// Share keeps each store from being sent the runs of all the others.
func (all runs) Share(parts []record.Partition) runs { return store.ShareOf(all, parts) }

// findings are the refusals of some runs, by their partition and index.
type findings map[record.Partition]map[int]string

// A sighting is one replica's answer to a look.
type sighting struct {
	Found       findings
	Unconfirmed []record.Partition `cbor:",omitempty"`
}

var errUnconfirmed = fmt.Errorf("%w: the report cannot be checked against a clone's, since %s", rpc.ErrUnavailable, answer.UnconfirmedNote)

// Check looks at one source's first-hand reports.
func (g *Guard) Check(ctx context.Context, reports []Report) {
	all := make([]*Report, len(reports))
	for i := range reports {
		all[i] = &reports[i]
	}
	policy := g.store.Policy()
	answered := g.lookAt(ctx, all, policy)
	// That their notes were saved shows a majority to be back, and it may yet refuse them.
	if urgent := g.passWarnings(ctx, all, policy); !answered && urgent != nil {
		g.lookAt(ctx, urgent, policy)
	}
}

// lookAt sets each report's Refusal and Unchecked. It reports whether every partition had a majority.
func (g *Guard) lookAt(ctx context.Context, reports []*Report, policy *verdict.Policy) (answered bool) {
	asked, byStream, members := runs{}, map[stream]*run{}, [][]*Report{}
	for _, report := range reports {
		t := report.Teller
		of := stream{answer.Key{Thing: report.Thing, Attribute: report.Attribute}, t.Source, deviceOf(t.Boot), t.WitnessName}
		r := byStream[of]
		if r == nil {
			r = &run{Stream: of, Boot: t.JoinedBoot, Authority: t.Authority, Level: t.Level, Index: len(members), Follows: report.Follows}
			p := record.PartitionOf(report.Thing)
			byStream[of], asked[p], members = r, append(asked[p], r), append(members, nil)
		}
		r.add(report, markOf(new(verdict.ClaimOf(report.Record)), policy.Rule(report.Thing, report.Attribute)))
		members[r.Index] = append(members[r.Index], report)
	}
	for _, r := range byStream {
		slices.SortFunc(r.Marks, bySeq)
	}
	replies, short, err := g.look().Ask(ctx, g.store, slices.Sorted(maps.Keys(asked)), asked)
	var refused []*Report
	var unconfirmed []record.Partition
	for _, reply := range replies {
		unconfirmed = append(unconfirmed, reply.Unconfirmed...)
		for _, refusals := range reply.Found {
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
	// A look that may have missed a saved report has failed, unless no value of the attribute is more cautious than another.
	unsure := map[record.Partition]error{}
	for p := range asked {
		if unsure[p] = g.store.Lost(p); unsure[p] == nil && slices.Contains(unconfirmed, p) {
			unsure[p] = errUnconfirmed
		}
	}
	for _, r := range reports {
		if p := record.PartitionOf(r.Thing); slices.Contains(short, p) {
			r.Unchecked = err
		} else if r.Unchecked = unsure[p]; r.Unchecked != nil && !policy.Rule(r.Thing, r.Attribute).Graded() {
			r.Unchecked = nil
		}
	}
	g.spareRetries(ctx, refused)
	return err == nil
}

// passWarnings lets through the warnings that could not be checked. Each first gets a note, since a clone's report may end it.
func (g *Guard) passWarnings(ctx context.Context, reports []*Report, policy *verdict.Policy) (urgent []*Report) {
	var warnings []*Report
	var notes []record.Record
	for _, r := range reports {
		if r.Unchecked != nil && r.Refusal == "" && policy.Rule(r.Thing, r.Attribute).Sense(r.Value).Warns() {
			warnings, notes = append(warnings, r), append(notes, noteOf(new(g.store.Board.State().SaltKey().Salted(*r.Record))))
		}
	}
	if warnings == nil {
		return nil
	}
	errs := g.store.Save(ctx, notes)
	for i, r := range warnings {
		if r.Urgent = errs == nil || errs[i] == nil; r.Urgent {
			urgent = append(urgent, r)
		}
	}
	return urgent
}

// noteOf returns the private record which says that a report was let through unchecked.
func noteOf(r *record.Record) record.Record {
	return record.Record{
		Thing: store.Beside(r.Thing, fmt.Sprintf("%sunchecked/%s/", store.PrivatePrefix, r.ID())), Attribute: "passed", Value: record.TextValue("yes"),
		Teller: r.Teller, ObservedAt: record.NoReading, HomeOnly: true,
	}
}

func (g *Guard) look() store.MajorityQuery[runs, sighting] {
	return store.MajorityQuery[runs, sighting]{Name: "clones/look", Run: func(_ context.Context, shards []store.Shard, asked runs) (sighting, error) {
		found, held, policy := findings{}, map[record.Partition]store.Shard{}, g.store.Policy()
		var all []*run
		var unconfirmed []record.Partition
		for _, shard := range shards {
			if shard.Picture.Unconfirmed() {
				unconfirmed = append(unconfirmed, shard.Partition)
			}
			found[shard.Partition], held[shard.Partition], all = map[int]string{}, shard, append(all, asked[shard.Partition]...)
		}
		savedBeside := func(r *run) string { return g.savedBeside(held[r.partition()], r, policy) }
		return sighting{found, unconfirmed}, g.pending.admit(all, savedBeside, func(r *run, why string) { found[r.partition()][r.Index] = why })
	}}
}

// saved yields the reports of a run's stream that a shard holds, but for the superseded.
func (g *Guard) saved(shard store.Shard, r *run) iter.Seq[*verdict.Claim] {
	teller := record.Intern(g.store.Identity.Network, r.Stream.Source, r.Boot, r.Authority, r.Level)
	return func(yield func(*verdict.Claim) bool) {
		for c := range shard.Picture.Witnessed(r.Stream.Key, teller) {
			if c.Lineage == verdict.FirstHand && deviceOf(c.Teller.Boot) == r.Stream.Device && !yield(c) {
				return
			}
		}
	}
}

// savedBeside returns the refusal that a saved report gives a run, or "".
func (g *Guard) savedBeside(shard store.Shard, r *run, policy *verdict.Policy) (why string) {
	for c := range g.saved(shard, r) {
		// A device ends a word of an earlier boot with such a withdrawal, under the very next number.
		tidies := c.Value.Kind == record.Withdrawn && c.Reading == record.NoReading
		if why == "" && !tidies && (c.Seq > r.Follows || lifeOf(c.Teller.Boot) != lifeOf(r.Boot)) {
			why = r.refusal(markOf(c, policy.Rule(r.Stream.Key.Thing, r.Stream.Key.Attribute)), g.isLater)
		}
	}
	return why
}

// isSaved reports whether this store has no more need to remember a run: it holds its last report or a later one of that boot, or not its partition.
func (g *Guard) isSaved(r *run) bool {
	shard, ready := store.HeldShard(g.store, r.partition())
	if !ready {
		return !store.Holds(g.store, r.partition())
	}
	for c := range g.saved(shard, r) {
		if last := r.last(); c.Seq >= last.Seq && lifeOf(c.Teller.Boot) == last.Life {
			return true
		}
	}
	return false
}

// spareRetries lets through the refused reports that are saved already. Under another witness's name they would count twice.
// One that was saved unchecked may have been ended by the very report that refuses it, and must be said again.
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

// held returns the ids of those of one partition's rows that are saved, and were checked. They come in pairs, each as sent and as kept.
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
		var ids []record.ID
		for pair := range slices.Chunk(records, 2) {
			for i := 0; i < len(pair) && err == nil; i++ {
				if _, saved := stamps[pair[i].ID()]; saved {
					var notes []record.Record
					if notes, err = shards[0].History(noteOf(&pair[0]).Thing); len(notes) == 0 {
						ids = append(ids, pair[i].ID())
					}
				}
			}
		}
		return ids, err
	}}
}
