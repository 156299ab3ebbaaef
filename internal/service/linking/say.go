package linking

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/sameas"
	"example.org/entente/internal/service/ordering"
	"example.org/entente/internal/storage/picture"
)

// A Saying is an officer's word on some pairs, each of which has passed sameas.Check.
type Saying struct {
	Word  string // that sameas.ParseSay takes
	Pairs [][2]string
	// Stamp returns a record with only the teller and the stamp. It is called once what stands has been read.
	Stamp  func() (record.Record, error)
	DryRun bool
	Seen   string // what a dry run returned, if the officer read one
}

// ErrUnseen says that nothing was saved. The officer should read another dry run.
var ErrUnseen = errors.New("what this would open has changed since the dry run, so nothing was saved")

// An Outcome is what became of one pair, or would.
type Outcome struct {
	State      sameas.State
	Unreported []string            // those of its ids under which nothing has been reported
	Opens      []answer.Difference // only in a dry run, or with Seen
	Seen       string              // a digest of those, if there are any
	Err        error               // it may be saved under one id only, which opens nothing
}

// Say saves a statement under both ids of each pair, unless that is needless. It is harmless to repeat.
// A dry run also returns a digest of what would open.
func (s *Service) Say(ctx context.Context, say Saying) (_ []Outcome, seen string, _ error) {
	change, err := ordering.Begin(ctx, s.store)
	if err != nil {
		return nil, "", err
	}
	var ids []string
	for _, pair := range say.Pairs {
		ids = append(ids, pair[:]...)
	}
	before := Gathering{Members: s.NewMembers(s.store.Policy(), len(ids)), Wanted: picture.Wanted{None: true, Brief: true}}
	if err := s.Gather(ctx, &before, ids...); err != nil {
		return nil, "", err
	}
	stamped, err := say.Stamp()
	if err != nil {
		return nil, "", err
	}
	var records []record.Record
	var pairOf []int
	var replaced int64
	for i, pair := range say.Pairs {
		statements, made := statementsOn(change, before.Members, pair, say.Word, stamped.Teller)
		replaced = max(replaced, made)
		for _, r := range statements {
			r.Stamp, r.ObservedAt = stamped.Stamp, change.Date.UnixMicro()
			records, pairOf = append(records, r), append(pairOf, i)
		}
	}
	after, outcomes := before.Supposing(records), make([]Outcome, len(say.Pairs))
	pairsOf := map[string][]sameas.Pair{} // one id may be in them all
	for i, pair := range say.Pairs {
		if pairsOf[pair[0]] == nil {
			pairsOf[pair[0]] = after.Group(pair[0], false).Pairs()
		}
		if at := slices.IndexFunc(pairsOf[pair[0]], func(p sameas.Pair) bool { return p.Other == pair[1] }); at >= 0 {
			outcomes[i].State = pairsOf[pair[0]][at].State
		}
		for _, id := range pair {
			if len(before.Node(id).Reporters) == 0 {
				outcomes[i].Unreported = append(outcomes[i].Unreported, id)
			}
		}
	}
	if say.DryRun || say.Seen != "" {
		if err := s.findOpens(ctx, say, records, after, outcomes); err != nil {
			return nil, "", err
		}
	}
	var opens []string
	for _, o := range outcomes {
		if o.Seen != "" {
			opens = append(opens, o.Seen)
		}
	}
	seen = digestOfTexts(opens)
	if say.DryRun {
		return outcomes, seen, nil
	}
	if opens != nil && seen != say.Seen && records != nil {
		return nil, "", ErrUnseen
	}
	if err := change.MayReplace(ctx, change.At(time.UnixMilli(replaced))); err != nil {
		return nil, "", err
	}
	for n, err := range s.store.Save(ctx, records) {
		outcomes[pairOf[n]].Err = cmp.Or(outcomes[pairOf[n]].Err, err)
	}
	return outcomes, "", nil
}

// findOpens gives each outcome what its pair would open. linked has the statements as they would be with the records, and no facts.
func (s *Service) findOpens(ctx context.Context, say Saying, records []record.Record, linked *picture.Members, outcomes []Outcome) error {
	policy := s.store.Policy()
	begin := func(count int) *Gathering { return &Gathering{Members: s.NewMembers(policy, 2*count)} }
	return inParts(s, say.Pairs, begin, func(before *Gathering, pairs [][2]string) error {
		var ids []string
		joined := map[string]bool{}
		for _, pair := range pairs {
			ids = append(ids, pair[:]...)
		}
		if err := s.Gather(ctx, before, ids...); err != nil {
			return err
		}
		for _, id := range ids { // a pair of another part may lengthen a chain
			for _, near := range before.Reach(id, true) {
				for _, other := range linked.Reach(near, true) {
					joined[other] = true
				}
			}
		}
		if err := s.Gather(ctx, before, slices.Collect(maps.Keys(joined))...); err != nil {
			return err
		}
		var signing [][2]string
		if says, _ := sameas.ParseSay(say.Word); says == sameas.Same {
			signing = say.Pairs
		}
		preview := before.Preview(before.Supposing(records), signing)
		for i, pair := range pairs {
			outcomes[i].Opens = preview.Opened(pair)
			outcomes[i].Seen = digestOf(outcomes[i].Opens, before.Members)
		}
		outcomes = outcomes[len(pairs):]
		return nil
	})
}

// digestOf stands for some facts that would open, and is empty if there are none. It has
// the inputs that they would lift, since an officer who would lift one closure may not know of a second.
func digestOf(opens []answer.Difference, before *picture.Members) string {
	var lines []string
	for _, d := range opens {
		lifted := before.Group(d.Thing, false).Lifted(d.Attribute, d.Draft.Value)
		lines = append(lines, fmt.Sprintf("%q %q %q %t %t %v", d.Thing, d.Attribute, d.Draft.Value, d.Draft.Queued, d.Draft.Hazard, lifted))
	}
	if slices.Sort(lines); lines == nil {
		return ""
	}
	return digestOfTexts(lines)
}

func digestOfTexts(texts []string) string {
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.Join(texts, ""))))
}

// statementsOn returns the records that make a word a network's on a pair. If they replace
// another word that was said since the last loss, it also returns when that was Made.
func statementsOn(change *ordering.Change, members *picture.Members, pair [2]string, word string, teller *record.Teller) (records []record.Record, replaced int64) {
	says, _ := sameas.ParseSay(word)
	a, b := members.Node(pair[0]).Of(pair[1], teller.Network), members.Node(pair[1]).Of(pair[0], teller.Network)
	sinceLoss, own := change.Generations()
	generation, made := max(a.Next(), b.Next()), max(a.Made, b.Made)
	if stands := a.Says == says && b.Says == says.Reversed(); !stands && generation > sinceLoss {
		replaced = made
	} else if stands && min(a.Generation, b.Generation) >= sinceLoss && (says&(sameas.Same|sameas.Part) != 0 || made >= change.Date.UnixMilli()) {
		return nil, 0 // any later parting is saved, since it must also outrank a link that is on its way
	}
	return sameas.Records(pair, word, generation, own, teller), replaced
}
