package rulings

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/format/apitypes"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/watermark"
	"example.org/entente/internal/service/query"
)

const mayReopen = "Some inputs are known only from a partner's summary, and their records could not be fetched, so the ruling cannot name them. " +
	"Any that disagrees will keep the fact in the queue. Look at it again once the history has come."

// unnamed reports whether an input is an entry of a summary, with no id for a ruling to name.
func unnamed(in answer.Input) bool { return in.ID == record.ID{} }

// recordedDossier is dossier, from records if they can be had. A ruling that named only
// what a summary showed would be reopened by the records behind it.
func (s *Service) recordedDossier(ctx context.Context, d *apitypes.Decision, author Author) (_ *dossier, warning string, _ error) {
	shown, err := s.dossier(ctx, d, author)
	if errors.Is(err, query.ErrNotFound) && (d.Seen != "" || len(d.Weighed) > 0) {
		return nil, "", refuse(Conflict, "%v here. A partner's report can reach another store first, so check the name and read it again", err)
	}
	if err != nil || !shown.onSummary {
		return shown, "", err
	}
	s.Store.Puller.AwaitRecords(ctx, d.Thing)
	f, err := s.dossier(ctx, d, author)
	if err != nil {
		return nil, "", err
	}
	if f.changed && !shown.changed && shown.accountsFor(f) {
		f.changed = false
	}
	if len(d.Weighed) == 0 { // such a list cannot say that an entry was seen
		f.nameByLikeness(s.grain(), s.Store.Policy().Order)
	}
	if slices.ContainsFunc(f.others, unnamed) {
		warning = mayReopen
	}
	return f, warning, nil
}

// nameByLikeness gives a name to each entry whose grain ended before the picture point, so that no unseen restatement can share it.
func (f *dossier) nameByLikeness(grain time.Duration, order *timeline.Order) {
	for i := range f.others {
		in := &f.others[i]
		imported := f.imports[in.Network]
		point, _ := watermark.Parse(pointOf(imported, f.urgent), imported.PictureEra)
		latest, _ := watermark.Parse(in.Latest, in.Era) // an era's name is a number
		if !unnamed(*in) || in.Value == nil || in.Ruling != nil || in.Repeats != nil || in.Latest == nil {
			continue
		}
		until := time.Duration(latest.MS) * time.Millisecond
		until += (grain - until%grain) % grain
		if (watermark.Line{Order: order, Origin: in.Network}).Covers(point, watermark.Point{Era: latest.Era, MS: until.Milliseconds()}) {
			like := record.LikenessOf(in.Network, in.Source, in.Witness, in.Authority, in.Level, in.Bulletin, *in.Value, in.StoredConfidence(), latest.Era)
			in.ID = like.Until(int32(until / record.Tick))
		}
	}
}

// accountsFor reports whether an author who saw this dossier has seen all that a decision must name in a later one.
func (f *dossier) accountsFor(later *dossier) bool {
	ids, entries := idSet(idsOf(slices.Concat(f.own, f.others), true)), map[saying][]answer.Input{}
	for _, in := range f.others {
		if unnamed(in) {
			entries[sayingOf(&in)] = append(entries[sayingOf(&in)], in)
		}
	}
	unseen := func(in answer.Input) bool {
		return !ids[in.ID] && !slices.ContainsFunc(entries[sayingOf(&in)], func(entry answer.Input) bool { return f.standsFor(&entry, &in) })
	}
	// A summary leaves out what its network has set aside. The ruling leaves that unnamed, too.
	if slices.ContainsFunc(later.own, unseen) || slices.ContainsFunc(later.others, func(in answer.Input) bool { return unseen(in) && later.presses(&in) }) {
		return false
	}
	later.others = slices.DeleteFunc(later.others, unseen)
	return true
}

// A saying is all that a summary's entry tells of an input, but for its time.
type saying struct {
	network, source, witness, era, bulletin string
	value                                   record.Value
	confidence                              uint8
	ruling, repeat                          bool
}

func sayingOf(in *answer.Input) saying {
	s := saying{in.Network, in.Source, in.Witness, in.Era, in.Bulletin, record.Value{Kind: record.Withdrawn}, in.StoredConfidence(), in.Ruling != nil, in.Repeats != nil}
	if in.Value != nil {
		s.value = *in.Value
	}
	return s
}

// standsFor reports whether an entry of this dossier was the summary of an input that says the same. Its bound is rounded
// outward, so a restatement can fit it too. Only what was made before the summary's point is known to be no such thing.
func (f *dossier) standsFor(entry, in *answer.Input) bool {
	noLater := func(bound *time.Time) bool { return bound != nil && in.Latest != nil && !in.Latest.After(*bound) }
	if unnamed(*in) {
		return entry.Latest == nil || noLater(entry.Latest)
	}
	return (entry.Latest == nil || noLater(entry.Latest)) && noLater(pointFor(f.imports[in.Network], in, f.urgent))
}

// pointFor returns the picture point that speaks for an input's fact, or nil if there is none in its era.
func pointFor(point answer.Import, in *answer.Input, urgent bool) *time.Time {
	if point.PictureEra != in.Era {
		return nil
	}
	return pointOf(point, urgent)
}

func pointOf(point answer.Import, urgent bool) *time.Time {
	if urgent {
		return point.UrgentAsOf
	}
	return point.PictureAsOf
}
