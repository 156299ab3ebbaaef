package linking

import (
	"cmp"
	"context"
	"slices"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/storage/picture"
)

// A Saying is an officer's word on some pairs, each of which has passed sameas.Check.
type Saying struct {
	Word  string // that sameas.ParseSay takes
	Pairs [][2]string
	// Stamp returns a record with only the teller and the stamp. It is called once what stands has been read.
	Stamp  func() (record.Record, error)
	DryRun bool
}

// An Outcome is what became of one pair, or would.
type Outcome struct {
	State      sameas.State
	Unreported []string            // those of its ids under which nothing has been reported
	Opens      []answer.Difference // only in a dry run
	Err        error               // it may be saved under one id only, which opens nothing
}

// Say saves a statement under both ids of each pair, unless the network's word is that already. So it is harmless to repeat.
func (s *Service) Say(ctx context.Context, say Saying) ([]Outcome, error) {
	var ids []string
	for _, pair := range say.Pairs {
		ids = append(ids, pair[:]...)
	}
	before := Gathering{Members: s.NewMembers(s.store.Policy(), len(ids)), Wanted: picture.Wanted{None: !say.DryRun}}
	if err := s.Gather(ctx, &before, ids...); err != nil {
		return nil, err
	}
	stamped, err := say.Stamp()
	if err != nil {
		return nil, err
	}
	var records []record.Record
	var pairOf []int
	for i, pair := range say.Pairs {
		for _, r := range statementsOn(before.Members, pair, say.Word, stamped.Teller.Network) {
			r.Teller, r.Stamp = stamped.Teller, stamped.Stamp
			records, pairOf = append(records, r), append(pairOf, i)
		}
	}
	after, outcomes := before.Supposing(records), make([]Outcome, len(say.Pairs))
	for i, pair := range say.Pairs {
		pairs := after.Group(pair[0], false).Pairs()
		if at := slices.IndexFunc(pairs, func(p sameas.Pair) bool { return p.Other == pair[1] }); at >= 0 {
			outcomes[i].State = pairs[at].State
		}
		for _, id := range pair {
			if len(before.Node(id).Reporters) == 0 {
				outcomes[i].Unreported = append(outcomes[i].Unreported, id)
			}
			if say.DryRun {
				outcomes[i].Opens = append(outcomes[i].Opens, before.Group(id, false).Opened(after.Group(id, false))...)
			}
		}
	}
	if !say.DryRun {
		for n, err := range s.store.Save(ctx, records) {
			outcomes[pairOf[n]].Err = cmp.Or(outcomes[pairOf[n]].Err, err)
		}
	}
	return outcomes, nil
}

// statementsOn returns the records that make a word a network's on a pair.
func statementsOn(members *picture.Members, pair [2]string, word, network string) []record.Record {
	says, _ := sameas.ParseSay(word)
	a, b := members.Node(pair[0]).Of(pair[1], network), members.Node(pair[1]).Of(pair[0], network)
	if cmp.Or(a.Says, sameas.Undo) == says && cmp.Or(b.Says, sameas.Undo) == says {
		return nil
	}
	generation := max(a.Next(), b.Next())
	return []record.Record{sameas.Record(pair[0], pair[1], word, generation), sameas.Record(pair[1], pair[0], word, generation)}
}
