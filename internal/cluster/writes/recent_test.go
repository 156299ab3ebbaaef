package writes

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/homeonly"
	"example.org/entente/internal/model/record"
)

// The model is the list of all that was added. The entries' numbers wrap round on the way.
func TestRecentNeverDeniesACopyNorInventsOne(t *testing.T) {
	t.Parallel()
	if size := unsafe.Sizeof(entry{}) + unsafe.Sizeof([chains]uint32{}); size != RecordBytes {
		t.Errorf("a record takes %d bytes", size)
	}
	const capacity = 1500
	type added struct {
		Copy
		turn int
	}
	for seed := range uint64(4) {
		random, r := rand.New(rand.NewPCG(seed, 0)), NewRecent(capacity, capacity<<(seed%2))
		r.first = math.MaxUint32 - 5000
		model, next, forgotten := map[record.ID][]added{}, map[frontier.Log]uint64{}, 0
		for turn := range 20_000 {
			seq := uint64(max(0, turn/8-random.IntN(3)*random.IntN(600)))
			rec := record.Record{
				Thing: fmt.Sprint("road/", seq%7), Attribute: "status", Seq: seq, HomeOnly: seq%5 == 0,
				Teller: record.Intern("norvale", fmt.Sprint("crew-", random.IntN(4)), "b1", "a", "l"),
				Stamp:  record.Stamp{Era: record.Era(turn / 9000), Earliest: int32(turn), Latest: int32(turn + 1)},
			}
			id, log := rec.ID(), frontier.Log{Origin: "norvale", Life: frontier.Life(turn / 7000), Partition: record.PartitionOf(rec.Thing), Lane: frontier.Bulk}
			if rec.HomeOnly {
				log.Lane = frontier.Home
			}
			copies := model[id]
			recent := slices.IndexFunc(copies, func(c added) bool { return turn-c.turn <= capacity })
			stamps, unknown := r.Stamps([]record.Record{rec})
			stamp, found := stamps[id]
			which := slices.IndexFunc(copies, func(c added) bool { return c.Stamp == stamp })
			if found && (which < 0 || recent >= 0 && which > recent) || !found && (recent >= 0 || copies != nil && unknown == nil) {
				t.Fatalf("seed %d, turn %d: of copies %v it gives %v, and %d unknown", seed, turn, copies, stamps, len(unknown))
			}
			for _, c := range []homeonly.Citation{{ID: id}, {Source: rec.Teller.Source, Boot: "b1", Seq: seq}} {
				if r.HasShareable(rec.Thing, c) != (found && !rec.HomeOnly) {
					t.Fatalf("seed %d, turn %d: %+v is misjudged", seed, turn, c)
				}
			}
			if again := rec; found {
				again.Stamp = stamp
				if first, _ := r.Redundant(&again, id); first != copies[which].Copy {
					t.Fatalf("seed %d, turn %d: the copy %v is at %v", seed, turn, copies[which], first)
				}
			} else if copies != nil {
				forgotten++
				if r.Missed(1); !slices.ContainsFunc(r.Forgotten("norvale", log.Partition), func(s frontier.Span) bool {
					return s.Log.Life == copies[0].Life && s.Log.Lane == log.Lane && copies[0].Position < s.Range.To
				}) {
					t.Fatalf("seed %d, turn %d: %v is not among the forgotten", seed, turn, copies[0])
				}
			}
			r.Add([]frontier.Span{{Log: log, Range: frontier.Range{From: next[log], To: next[log] + 1}}}, []record.Record{rec}, []record.ID{id})
			model[id] = append(copies, added{Copy{rec.Stamp, log.Life, log.Lane, next[log]}, turn})
			next[log]++
		}
		if forgotten == 0 || r.count > r.most+2*slabEntries || r.count < r.most {
			t.Errorf("seed %d: it forgot %d, and holds %d of at most %d", seed, forgotten, r.count, r.most)
		}
	}
}
