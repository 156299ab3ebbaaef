package summarysync

import (
	"fmt"
	"hash/maphash"
	"slices"

	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
)

// An imported block does not say which of its records has which position. So if it reaches across an edge
// of a piece's scope, as on a drive or from a relay, the piece cannot be made again exactly. But each
// record that lies on the wrong side can change only its own thing, and no scope invents a report.

// lumps are the spans at whose ends a partition's records can be told apart: its blocks, joined where they overlap.
type lumps []frontier.Span

func (h *Holder) lumpsOf(key Key) (all lumps, _ error) {
	var blocks []frontier.Span
	for _, span := range h.Logs.Frontier(key.Partition).Only(key.Owns).Spans() {
		err := h.Logs.Replay(span, func(got frontier.Span, _ picture.Things) error { blocks = append(blocks, got); return nil })
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(blocks, frontier.CompareSpans)
	for _, b := range blocks {
		if n := len(all) - 1; n >= 0 && all[n].Log == b.Log && b.Range.From < all[n].Range.To {
			all[n].Range.To = max(all[n].Range.To, b.Range.To)
		} else {
			all = append(all, b)
		}
	}
	return all, nil
}

// A fit is the scope of whole lumps that is nearest to another.
type fit struct {
	Scope
	misplaced int             // the records that it has in another list, or on the other side of the cut
	uneven    []frontier.Span // the lumps that they are in
	touched   []frontier.Span // all those with a record of the other's cut
}

func (all lumps) fit(scope *Scope) fit {
	f := fit{Scope: Scope{Key: scope.Key, Asks: scope.Asks}}
	from := [...]frontier.Frontier{frontier.Of(scope.Base), frontier.Of(scope.Earlier), frontier.Of(scope.New)}
	for _, lump := range all {
		var shares [len(from) + 1]int // the last is beyond the cut
		shares[len(from)] = lump.Len()
		for i, list := range from {
			shares[i] = lump.Len() - frontier.Count(list.Lacks(lump))
			shares[len(from)] -= shares[i]
		}
		most := slices.Max(shares[:])
		if i := slices.Index(shares[:], most); i < len(from) {
			to := [...]*[]frontier.Span{&f.Base, &f.Earlier, &f.New}[i]
			*to = append(*to, lump)
		}
		if most < lump.Len() {
			f.misplaced, f.uneven = f.misplaced+lump.Len()-most, append(f.uneven, lump)
		}
		if shares[len(from)] < lump.Len() {
			f.touched = append(f.touched, lump)
		}
	}
	return f
}

// eachRun yields the records of some spans, a few of one thing at a time.
func (h *Holder) eachRun(spans []frontier.Span, yield func([]record.Record)) error {
	for _, span := range spans {
		err := h.Logs.Replay(span, func(_ frontier.Span, things picture.Things) error {
			return things(func(run []record.Record) bool { yield(run); return true })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// unexplained returns the first differences between a piece and the body of a fit that its misplaced records cannot account for.
func (h *Holder) unexplained(said, made *format.Rows, f *fit) (found []format.Difference, _ error) {
	inDoubt, excused := map[string]bool{}, map[string]bool{}
	if err := h.eachRun(f.uneven, func(run []record.Record) { inDoubt[run[0].Thing] = true }); err != nil {
		return nil, err
	}
	for d := range format.Differences(said, made) {
		if inDoubt[d.Thing] && (excused[d.Thing] || len(excused) < f.misplaced) {
			excused[d.Thing] = true
		} else if found = append(found, d); len(found) == mostShown {
			break
		}
	}
	if len(found) > 0 || len(excused) == 0 {
		return found, nil
	}
	return h.inventions(said, f.touched, func(thing string) bool { return excused[thing] })
}

// inventions returns the first entries of some things that no record in some spans could give, under any policy.
func (h *Holder) inventions(said *format.Rows, spans []frontier.Span, of func(thing string) bool) (found []format.Difference, _ error) {
	// An entry may have the stamp of one copy of its report, and the authority and level of another.
	type saying struct {
		thing, attribute, source, authority, level string
		value                                      record.Value
		lineage                                    verdict.Lineage
		era                                        record.Era
	}
	seed, newest := maphash.MakeSeed(), map[uint64]int32{}
	keys := func(thing, attribute string, c *verdict.Claim) (who, when uint64) {
		s := saying{thing: thing, attribute: attribute, source: c.Teller.Source, lineage: c.Lineage, era: c.Stamp.Era}
		if c.Lineage != verdict.Unreadable {
			s.value = c.Value
		}
		when = maphash.Comparable(seed, s)
		s.authority, s.level, s.era = c.Teller.Authority, c.Teller.Level, 0
		return maphash.Comparable(seed, s), when
	}
	raise := func(key uint64, to int32) {
		if earliest, known := newest[key]; !known || earliest < to {
			newest[key] = to
		}
	}
	err := h.eachRun(spans, func(run []record.Record) {
		for i := 0; i < len(run) && of(run[0].Thing); i++ {
			c := verdict.ClaimOf(&run[i])
			who, when := keys(run[i].Thing, run[i].Attribute, &c)
			raise(who, c.Stamp.Earliest)
			raise(when, c.Stamp.Earliest)
		}
	})
	unborne := func(yield func(thing, attribute string, e *verdict.Entry) bool) {
		reader := said.Read()
		for t := reader.Next(); t != nil; t = reader.Next() {
			for _, row := range t.Rows {
				i := slices.IndexFunc(row.Entries, func(e verdict.Entry) bool {
					who, when := keys(t.Name, row.Attribute, &e.Claim)
					_, made := newest[who]
					earliest, then := newest[when]
					return e.Marks.IsClaim() && (!made || !then || earliest < e.Stamp.Earliest)
				})
				if i >= 0 && of(t.Name) && !yield(t.Name, row.Attribute, &row.Entries[i]) {
					return
				}
			}
		}
	}
	suspect := map[string]bool{}
	unborne(func(thing, _ string, _ *verdict.Entry) bool { suspect[thing] = true; return true })
	if err == nil && len(suspect) > 0 {
		// The rule carries a first copy's earliest into the era of a later one. How far depends on the policy, but never past that copy's end.
		err = h.eachLaterCopy(spans, suspect, func(r *record.Record) {
			_, when := keys(r.Thing, r.Attribute, new(verdict.ClaimOf(r)))
			raise(when, r.Stamp.Latest)
		})
	}
	if err != nil {
		return nil, fmt.Errorf("read the records: %w", err)
	} else if len(suspect) == 0 {
		return nil, nil
	}
	unborne(func(thing, attribute string, e *verdict.Entry) bool {
		found = append(found, format.Difference{Thing: thing, Attribute: attribute, Said: format.Describe(e), Recorded: "no such thing"})
		return len(found) < mostShown
	})
	return found, nil
}

// eachLaterCopy yields the first-hand reports on some things that also have a copy in an earlier era.
func (h *Holder) eachLaterCopy(spans []frontier.Span, things map[string]bool, yield func(*record.Record)) error {
	first := map[record.ID]record.Era{}
	each := func(visit func(*record.Record, record.ID)) error {
		return h.eachRun(spans, func(run []record.Record) {
			for i := 0; i < len(run) && things[run[0].Thing]; i++ {
				if lineage, _ := verdict.LineageOf(&run[i]); lineage == verdict.FirstHand {
					visit(&run[i], run[i].ID())
				}
			}
		})
	}
	err := each(func(r *record.Record, id record.ID) {
		if era, known := first[id]; !known || r.Stamp.Era < era {
			first[id] = r.Stamp.Era
		}
	})
	if err != nil {
		return err
	}
	return each(func(r *record.Record, id record.ID) {
		if era, known := first[id]; known && era < r.Stamp.Era {
			yield(r)
		}
	})
}
