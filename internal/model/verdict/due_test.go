package verdict_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
)

var datedEra = record.NewEra(time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC), 1)

const roadsLast = 12 * time.Hour

func openRoad(source string, seq uint64, stamp record.Stamp) record.Record {
	return record.Record{
		Thing: "road/1", Attribute: "status", Value: record.TextValue("open"), ObservedAt: record.NoReading,
		Teller: record.Intern("norvale", source, "1", "test", "officer"), Seq: seq, Stamp: stamp,
	}
}

// A delivery is one report's way to a store, with a wait, a clock that is up to 40 minutes off, and some of the optional fields.
func delivery(rng *rand.Rand, made time.Duration) (stamp record.Stamp, device timeline.DeviceTimes, showsWait bool) {
	wait := []time.Duration{0, 45 * time.Minute, 13 * time.Hour, 100 * 24 * time.Hour}[rng.IntN(4)]
	skew, sent := time.Duration(rng.IntN(81)-40)*time.Minute, made+wait
	reads := func(at time.Duration) time.Time { return datedEra.Label(at + skew) }
	reading := func(at time.Duration) *timeline.Reading {
		return &timeline.Reading{Era: datedEra, Earliest: at.Milliseconds(), Latest: at.Milliseconds()}
	}
	var token *timeline.Reading
	tokenAt := []time.Duration{made - time.Minute, sent}[rng.IntN(2)]
	switch rng.IntN(3) {
	case 0:
		token = reading(tokenAt)
	case 1:
		device.TokenLost = true
	}
	if device.Steady = rng.IntN(2) == 0; rng.IntN(2) == 0 {
		device.TokenAt = reads(tokenAt)
	}
	if rng.IntN(2) == 0 {
		device.SentAt = reads(sent)
	}
	switch rng.IntN(4) {
	case 0:
		device.ObservedAt = reads(made)
	case 1:
		device.ObservedAt, device.Dated = datedEra.Label(made), true
		if token == nil {
			device.ObservedAt = reads(made)
		}
	case 2:
		device.Age = wait
	}
	return timeline.Bracket(token, *reading(sent), device), device, wait == 0 || device.TokenLost || device.Age > 0 || !device.ObservedAt.IsZero()
}

func TestNoFactIsFreshPastItsTrueAgeUnlessItsSenderGaveNoSignOfWaiting(t *testing.T) {
	t.Parallel()
	const made = 200 * time.Hour
	p, judge := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)}), new(verdict.Judge)
	for seed := range uint64(20_000) {
		stamp, device, showsWait := delivery(rand.New(rand.NewPCG(seed, 1)), made)
		due := time.Duration(decide(judge, p, []record.Record{openRoad("crew", 1, stamp)}).Due.MS) * time.Millisecond
		arrived := time.Duration(stamp.Latest) * record.Tick
		if showsWait && due > max(made+roadsLast, arrived-record.Tick) || arrived == made && !device.TokenLost && due < made+roadsLast-2*time.Hour {
			t.Fatalf("seed %d: %+v is stamped %+v, and is due %v after it was made", seed, device, stamp, due-made)
		}
	}
}

func TestAStatedEndStandsUntilAProvablyLaterReportRenewsIt(t *testing.T) {
	t.Parallel()
	const end = 3 * time.Hour
	at := func(d time.Duration) record.Stamp {
		return record.Stamp{Era: datedEra, Earliest: int32(d / record.Tick), Latest: int32(d/record.Tick) + 1}
	}
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)})
	until, _ := record.UntilOf(datedEra.Label(end))
	for _, c := range []struct {
		other record.Record
		due   time.Duration
	}{
		{openRoad("crew", 1, at(60*time.Minute)), end},
		{openRoad("another", 1, at(60*time.Minute)), end},
		{openRoad("another", 1, at(64*time.Minute)), end},
		{openRoad("another", 1, at(80*time.Minute)), 80*time.Minute + roadsLast},
	} {
		for _, confidence := range []uint8{100, 90, 20} {
			stated := openRoad("crew", 2, at(64*time.Minute))
			stated.Confidence, stated.Extra = confidence, &record.Extra{Cites: until.AddTo("")}
			if due := time.Duration(decide(new(verdict.Judge), p, []record.Record{c.other, stated}).Due.MS) * time.Millisecond; due != c.due {
				t.Errorf("with a confidence of %d, beside %+v, it is due at %v, want %v", confidence, c.other, due, c.due)
			}
		}
	}
}

func TestAStatedEndIsNotPutOffBySlowLabels(t *testing.T) {
	t.Parallel()
	slip := timeline.Slip{Era: timeline.EraKey{Network: "norvale", Era: datedEra}, MS: time.Hour.Milliseconds()}
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{Slips: []timeline.Slip{slip}})})
	open := openRoad("crew", 1, record.Stamp{Era: datedEra, Earliest: 1, Latest: 2})
	until, _ := record.UntilOf(datedEra.Label(3 * time.Hour))
	open.Extra = &record.Extra{Cites: until.AddTo("")}
	if due := decide(new(verdict.Judge), p, []record.Record{open}).Due; due.MS != 2*time.Hour.Milliseconds() {
		t.Errorf("it is due at %v", due.Label())
	}
}

// The same must hold of each network's row, so the listing may not go cold.
func TestAListsStatedEndStandsUntilAReportFollowsThatEnd(t *testing.T) {
	t.Parallel()
	const end = 10 * time.Hour
	at := func(d time.Duration) record.Stamp {
		return record.Stamp{Era: datedEra, Earliest: int32(d / record.Tick), Latest: int32(d/record.Tick) + 1}
	}
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t)})
	until, _ := record.UntilOf(datedEra.Label(end))
	for n, bulletin := range slices.Repeat([]string{"", "urn:bulletin:met:roads@20270102T010000Z"}, 2) {
		listed := openRoad("loader", 1<<record.RevisionShift, at(64*time.Minute))
		if n >= 2 { // a plan
			listed.Value = record.Value{Kind: record.Withdrawn}
		}
		listed.Teller, listed.Extra = record.Intern("norvale", "loader", record.ListBoot+"roads", "test", "officer"), &record.Extra{Cites: until.AddTo(""), Bulletin: bulletin}
		for seen := 80 * time.Minute; seen < 2*end; seen += 48 * time.Minute {
			want := end
			if seen > end {
				want = seen + roadsLast
			}
			records := []record.Record{listed, openRoad("crew", 1, at(seen))}
			claims := []verdict.Claim{verdict.ClaimOf(&records[0]), verdict.ClaimOf(&records[1])}
			idOf := func(i int) record.ID { return record.ID{byte(i + 1)} }
			row := new(verdict.Judge).Row(p, "road/1", "status", claims, idOf, verdict.Question{})
			if due := time.Duration(row.Verdict.Due.MS) * time.Millisecond; due != want || len(row.Entries) != 2 {
				t.Errorf("beside %q and a report of %v it is due at %v, want %v; its row has %d entries", bulletin, seen, due, want, len(row.Entries))
			}
		}
	}
}

func TestAListsStatedEndOutlastsAGapAndYieldsToAPlainSender(t *testing.T) {
	t.Parallel()
	next := record.NewEra(datedEra.Label(2*time.Hour), 2)
	gap := timeline.Crossing{A: timeline.EraKey{Network: "norvale", Era: datedEra}, B: timeline.EraKey{Network: "norvale", Era: next}, Sent: 7_000_000, Back: 7_000_000, OneWay: true}
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{gap}})})
	until, _ := record.UntilOf(datedEra.Label(5 * time.Hour))
	listed := openRoad("loader", 1<<record.RevisionShift, record.Stamp{Era: datedEra, Earliest: 1, Latest: 2})
	listed.Teller, listed.Extra = record.Intern("norvale", "loader", record.ListBoot+"roads", "test", "officer"), &record.Extra{Cites: until.AddTo("")}
	records := []record.Record{listed, openRoad("crew", 1, record.Stamp{Era: next, Earliest: 60 * ticksPerMinute, Latest: 61 * ticksPerMinute})}
	if due := decide(new(verdict.Judge), p, records).Due; due.Era != next || !due.Label().Equal(*until.Time()) {
		t.Errorf("after a gap it is due at %+v", due)
	}
	records = append(records, openRoad("plain", 1, record.Stamp{Era: next, Earliest: record.NoEarliest, Latest: 240 * ticksPerMinute}))
	if due := decide(new(verdict.Judge), p, records).Due; due.MS < roadsLast.Milliseconds() {
		t.Errorf("after a plain report that follows the end it is due at %+v", due)
	}
}

// The list's own era may have ended in a gap, which its network's present cannot be measured from.
func TestAListsStatedEndIsCarriedIntoTheEraOfAPartnersReport(t *testing.T) {
	t.Parallel()
	ours, theirs := timeline.EraKey{Network: "norvale", Era: datedEra}, timeline.EraKey{Network: "tessaly", Era: datedEra}
	p := verdict.NewPolicy(verdict.Basis{Treaty: exampleTreaty(t), Order: timeline.NewOrder(timeline.Evidence{Crossings: []timeline.Crossing{crossing(ours, theirs, 0)}})})
	until, _ := record.UntilOf(datedEra.Label(5 * time.Hour))
	listed, seen := openRoad("loader", 1<<record.RevisionShift, record.Stamp{Era: datedEra, Earliest: 1, Latest: 2}), openRoad("crew", 1, record.Stamp{Era: datedEra, Earliest: 60 * ticksPerMinute, Latest: 61 * ticksPerMinute})
	listed.Teller, listed.Extra = record.Intern("norvale", "loader", record.ListBoot+"roads", "test", "officer"), &record.Extra{Cites: until.AddTo("")}
	seen.Teller = record.Intern("tessaly", "crew", "1", "test", "supervisor")
	due := decide(new(verdict.Judge), p, []record.Record{listed, seen}).Due
	if early := 5*time.Hour - time.Duration(due.MS)*time.Millisecond; due.EraKey != theirs || early < 0 || early > time.Minute {
		t.Errorf("it is due at %+v", due)
	}
}
