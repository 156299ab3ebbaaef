package verdict

import (
	"slices"

	"example.org/entente/internal/model/record"
)

// An index finds, among some claims, those that a name in a ruling stands for.
type index struct {
	byID       map[record.ID]int32
	byLikeness map[record.Likeness][]int32
}

func (f *fact) byID(list []int32) index {
	x := index{make(map[record.ID]int32, len(list)), map[record.Likeness][]int32{}}
	for _, i := range list {
		if f.entries[i].kind != weightless { // in a row it may have its listing's id; see markAnswered
			x.byID[f.idOf(int(i))] = i
		}
		if c := &f.claims[i]; c.Lineage == FirstHand || c.Lineage == Bulletin || c.Lineage == Doubt {
			t := c.Teller
			like := record.LikenessOf(t.Network, t.Source, t.WitnessName, t.Authority, t.Level, c.Ref, c.Value, c.Confidence, f.timing(i).Era)
			x.byLikeness[like] = append(x.byLikeness[like], i)
		}
	}
	delete(x.byID, record.ID{}) // most entries of rows have none
	return x
}

// appendNamed appends the claims that one name stands for.
func (f *fact) appendNamed(found []int32, name record.ID, among index) []int32 {
	if i, ok := among.byID[name]; ok {
		return append(found, i)
	}
	like, until := name.Likeness()
	for _, i := range among.byLikeness[like] {
		if s := f.timing(i); s.Earliest <= s.Latest && s.Latest != record.NoLatest && toGrain(s, f.policy.GrainTicks()).Latest <= until {
			found = append(found, i)
		}
	}
	return found
}

// named returns those of some claims that a ruling names, each once.
func (f *fact) named(ruling int32, among index) (found []int32) {
	weighed, _ := record.Weighed(f.claims[ruling].Ref)
	for _, name := range weighed {
		found = f.appendNamed(found, name, among)
	}
	slices.Sort(found)
	return slices.Compact(found)
}

// namers returns, for each of some claims, those of some rulings that name it.
func (f *fact) namers(rulings, among []int32) map[int32][]int32 {
	if len(among) == 0 {
		return nil
	}
	byID, namers := f.byID(among), map[int32][]int32{}
	for _, by := range rulings {
		for _, i := range f.named(by, byID) {
			namers[i] = append(namers[i], by)
		}
	}
	return namers
}
