package ingest

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/platform/host"
	"example.org/entente/internal/store"
)

// givingWay lets one of two rivals get ahead, who could otherwise keep in step for ever.
const givingWay = 10 * time.Millisecond

// Agree returns the same one of their proposals to all who put one question about a thing, at any store and at any time.
// A proposal may win though its own call has failed.
//
// This is the racing-counters protocol of lean consensus, on saved records. In round r a caller saves the ballot (r, v), and then
// reads all ballots. It has won if round r-1 has only v. If not, it goes on with a value that round r+1 already has, or else with v.
//
// It is safe because a read shows every ballot that was saved before it began, and only saved ones. Say v wins in round r, and (r, u)
// is the first ballot that anyone sends for that round with another value. Its sender did not take u from round r, so it saved (r-1, u) and
// then found round r empty. The winner saved (r, v) and then did not find (r-1, u). One of those two reads began last, and missed a saved
// ballot, which cannot be. So round r has only v, and so has each later round, whose values all come from the one before.
// Nothing rests on time, or on a caller's finishing. A declared loss breaks the premise, so a question names the network's losses.
func (s *Service) Agree(ctx context.Context, thing string, by *record.Teller, question []byte, proposal string) (string, error) {
	digest := sha256.Sum256(question)
	ballot := record.Record{
		Thing: store.Beside(thing, fmt.Sprintf("%sballots/%x/", store.PrivatePrefix, digest[:16])), Attribute: "proposes",
		Teller: by, ObservedAt: record.NoReading, HomeOnly: true,
	}
	for round := uint64(1); ; round++ {
		ballot.Seq, ballot.Value = round, record.TextValue(proposal)
		if err := cmp.Or(s.store.Save(ctx, []record.Record{ballot})...); err != nil {
			return "", err
		}
		replies, _, err := ballotsQuery.Ask(ctx, s.store, []record.Partition{record.PartitionOf(thing)}, false, ballot.Thing)
		if err != nil {
			return "", err
		}
		rounds := replies[0]
		if round > 1 && !slices.ContainsFunc(rounds[round-1], func(other string) bool { return other != proposal }) {
			return proposal, nil
		}
		if next := rounds[round+1]; next != nil {
			proposal = next[0]
		} else if slices.ContainsFunc(rounds[round], func(other string) bool { return other < proposal }) && !host.Sleep(ctx, time.Duration(round)*givingWay) {
			return "", ctx.Err()
		}
	}
}

// ballotsQuery returns a question's proposals, by round.
var ballotsQuery = store.Query[string, map[uint64][]string]{
	Name: "ballots",
	Run: func(_ context.Context, shards []store.Shard, name string) (map[uint64][]string, error) {
		ballots, err := shards[0].History(name)
		rounds := map[uint64][]string{}
		for i := range ballots {
			rounds[ballots[i].Seq] = append(rounds[ballots[i].Seq], ballots[i].Value.Text)
		}
		return rounds, err
	},
}
