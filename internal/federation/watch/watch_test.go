package watch

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/entente/internal/federation/attest"
	"example.org/entente/internal/federation/schedule"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/storage/logstore"
	"example.org/entente/internal/testkit/memdisk"
)

const thing = "road/1"

var partition = record.PartitionOf(thing)

type signer struct{}

func (signer) KeyID() trust.KeyID         { return trust.KeyID{} }
func (signer) Sign(string, []byte) []byte { return make([]byte, 64) }

// A replica is one whose majority comes and goes. Its clock counts the spans that have been saved.
type replica struct {
	mu     sync.Mutex
	saved  []frontier.Span
	shared frontier.Frontier
	cutOff bool

	meetings, bulletins int
}

func (*replica) MayServe(string) error              { return nil }
func (*replica) Withholds(string) func(string) bool { return func(string) bool { return false } }
func (*replica) Sharing() *sharing.Rules            { return nil }
func (*replica) Governance(string) uint64           { return 1 }
func (*replica) ConfirmTime(context.Context)        {}
func (*replica) Stores() int                        { return 3 }
func (*replica) Partners() int                      { return 1 }
func (r *replica) Round() Round                     { return r }
func (*replica) Ready(record.Partition) bool        { return true }
func (*replica) Intact() error                      { return nil }

func (*replica) Copied(record.Partition, frontier.Frontier) frontier.Frontier { return nil }

func (*replica) SplitRecent(spans []frontier.Span) (rest, recent []frontier.Span) {
	return slices.Clip(spans[:len(spans)/2]), spans[len(spans)/2:]
}

func (r *replica) Floor() (watermark.Point, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return watermark.Point{Era: 1, MS: int64(len(r.saved))}, true
}

func (r *replica) Confirm(context.Context, []record.Partition) (_, _ []record.Partition, _ bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.meetings++
	return nil, nil, !r.cutOff
}

func (*replica) Creditors([]record.Partition) map[string][]record.Partition { return nil }

func (r *replica) Offerable(context.Context, []record.Partition) (map[record.Partition]frontier.Frontier, []record.Partition) {
	defer time.Sleep(30 * time.Millisecond) // more is saved meanwhile
	r.mu.Lock()
	defer r.mu.Unlock()
	return map[record.Partition]frontier.Frontier{partition: r.shared}, nil
}

// write appends reports to every lane, and has each saved a little later.
func (r *replica) write(t *testing.T, logs *logstore.Ledger, rng *rand.Rand, reports int) {
	var next [frontier.Private]uint64
	for seq := range uint64(reports) {
		lane := frontier.Lane(rng.IntN(len(next)))
		span := frontier.Span{Log: frontier.Log{Origin: "a", Life: 1, Partition: partition, Lane: lane}, Range: frontier.Range{From: next[lane], To: next[lane] + 1}}
		report := record.Record{Thing: thing, Attribute: "status", Seq: seq, Value: record.TextValue("open"), Teller: record.Intern("a", "crew", "b", "Roads", "crew")}
		if next[lane]++; logs.Append(logstore.NewBatch([]frontier.Span{span}, []record.Record{report})) != nil {
			t.Error("a report was not stored")
		}
		time.Sleep(time.Duration(rng.IntN(200)) * time.Millisecond)
		r.mu.Lock()
		if r.saved, r.cutOff = append(r.saved, span), rng.IntN(4) == 0 && int(seq) < reports-1; lane.Shared() {
			r.shared = r.shared.Plus(span)
		}
		r.mu.Unlock()
	}
}

// follow watches for some bulletins, and returns what is then held and the last point.
func (r *replica) follow(t *testing.T, x Exporter, held frontier.Frontier, bulletins int) (_ frontier.Frontier, point int) {
	ctx, cut := context.WithCancel(t.Context())
	defer cut()
	challenge := attest.NewChallenge()
	req := Request{Holding: Holding{[]record.Partition{partition}, []frontier.Summary{held.Summary()}}, Room: MostRoom, Challenge: challenge.Bytes()}
	in, out := io.Pipe()
	defer func() { _ = in.Close() }()
	go func() { out.CloseWithError(x.Serve(ctx, "b", req, out)) }()
	stream, err := challenge.Open(in, req.Attested("b"), func(trust.KeyID, string, []byte, []byte) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	inbox, failure := Read(ctx, stream, MostRoom, time.Hour, time.NewTimer(time.Hour))
	for range bulletins {
		d, ok := <-inbox
		if !ok {
			t.Fatal(*failure)
		}
		held, point = held.Plus(schedule.Job(d.Wants).Spans()...), max(point, int(d.At.MS))
		r.mu.Lock()
		r.bulletins++
		if extra := held.Plus(d.Coming...).Minus(r.shared); len(extra) > 0 {
			t.Errorf("it offers %v, which is unsaved or stays at home", extra)
		}
		if lacking := frontier.Of(r.saved[:d.At.MS]).Only(isShared).Minus(held.Plus(d.Coming...)); len(lacking) > 0 {
			t.Errorf("point %d came before %v", d.At.MS, lacking)
		}
		r.mu.Unlock()
		for _, b := range d.Blocks {
			if b.Seal == nil || b.Positions != nil {
				t.Errorf("%s crossed with no seal, or with its positions", b.Span)
			}
		}
	}
	return held, point
}

func TestAPointFollowsAllThatWasSavedAndNothingElseIsOffered(t *testing.T) {
	t.Parallel()
	followThroughCuts(t, 1)
}

func TestWatchesThatShareEditionsAreEachToldAllThatWasSaved(t *testing.T) {
	t.Parallel()
	if meetings, bulletins := followThroughCuts(t, 7); 2*meetings > bulletins {
		t.Errorf("%d bulletins took %d meetings with a majority", bulletins, meetings)
	}
}

func followThroughCuts(t *testing.T, watchers uint64) (meetings, bulletins int) {
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			const reports = 60
			disk := memdisk.New(seed, 0).Mount()
			if err := logstore.Create(disk, nil); err != nil {
				t.Fatal(err)
			}
			logs, _, err := logstore.Open(logstore.Config{Home: "a", Life: 1, Disk: disk, Signer: signer{}})
			if err != nil {
				t.Fatal(err)
			}
			defer logs.Close()
			r := new(replica)
			x := Exporter{Identity: signer{}, Logs: logs, Replica: r, Press: new(Press)}
			go r.write(t, logs, rand.New(rand.NewPCG(seed, 1)), reports)
			var all sync.WaitGroup
			for watcher := range watchers {
				all.Go(func() {
					var held frontier.Frontier
					for point, cuts := 0, rand.New(rand.NewPCG(seed, 2+watcher)); point < reports; {
						held, point = r.follow(t, x, held, 1+cuts.IntN(12))
					}
				})
			}
			all.Wait()
			time.Sleep(Heartbeat) // for the last exporter to end
			if synctest.Wait(); len(x.Press.waiting) > 0 {
				t.Errorf("%d watches that have ended still wait for editions", len(x.Press.waiting))
			}
			meetings, bulletins = meetings+r.meetings, bulletins+r.bulletins
		})
	}
	return meetings, bulletins
}
