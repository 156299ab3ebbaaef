package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"entente/client"
	"entente/internal/answer"
	"entente/internal/intake"
	"entente/internal/record"
)

// A told is a report that the feed has made. The zero told is none.
type told struct {
	seq    seq
	value  record.Value
	at     time.Time // the time that it states, or else the start of its stamp
	stated bool
}

// A history is what the network recalls of the feed on one fact.
type history struct {
	own  told // the source's last report
	last told // the feed's newest: that one, or another source's telling of the same issuer

	colleague told // of an own list: the newest report of another source of the authority
	junior    bool // who is of a lower class

	by         string    // who told last, as a notice says it
	correction uint32    // of last's edition
	redated    bool      // last states a time, but its stamp is that of its import
	ended      time.Time // the label of the end of last's stamp
	keptHome   bool      // nothing that the feed has said on the fact leaves the network

	contradicted bool // another witness has since said otherwise
	onlyAtHome   bool // and only in home-only reports
}

// recall asks the network for the feed's histories in a share.
func (f *File) recall(ctx context.Context, source *client.Client, sh share) (map[answer.Key]*history, error) {
	var all map[answer.Key]*history
	err := source.Recall(ctx, f.boot(), cmp.Or(f.mapping.Issuer, answer.SelfIssuer), sh.first, sh.last, func(records []client.Record) error {
		if all == nil {
			all = make(map[answer.Key]*history, sh.count)
		}
		for i := range records {
			r := &records[i]
			key := answer.Key{Thing: r.Thing, Attribute: r.Attribute}
			h := all[key]
			if h == nil {
				h = new(history)
				all[key] = h
			}
			if f.hear(h, r); r.Extra == nil {
				if err := h.own.seq.check(); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("ask what the feed last said: %w", err)
	}
	maps.DeleteFunc(all, func(_ answer.Key, h *history) bool { return !h.exists() && h.colleague.seq == 0 })
	return all, nil
}

// hear adds a row of the network's answer. A fact's notices follow the source's own report.
func (f *File) hear(h *history, r *record.Record) {
	if r.Extra != nil && r.Extra.Note == answer.Contradicted {
		h.contradicted, h.onlyAtHome = true, r.HomeOnly
		return
	}
	t := told{seq: seq(r.Seq), value: r.Value, at: intake.Instant(r.ObservedAt), stated: r.ObservedAt != record.NoReading}
	earliest, latest := r.Stamp.Labels()
	if !t.stated && earliest != nil {
		t.at = f.options.Clock.earliest(*earliest)
	}
	switch {
	case r.Extra == nil:
		h.own, h.by = t, answer.ToldByCaller
	case r.Extra.Note == answer.ToldByColleague || r.Extra.Note == answer.ToldByJunior:
		if f.mapping.Snapshot && !f.Apart {
			h.colleague, h.junior, h.keptHome = t, r.Extra.Note == answer.ToldByJunior, r.HomeOnly
		}
		return
	default:
		edition, named := record.EditionOf(r.Extra.Bulletin)
		h.by, h.correction, h.redated = r.Extra.Note, edition.Correction, t.stated && !named
		// No file is true yet at that time, so it must not make every file look old.
		if t.at.Sub(f.options.Clock.latest()) > f.mapping.Accuracy && earliest != nil {
			t.at = f.options.Clock.earliest(*earliest)
		}
	}
	if h.last, h.keptHome = t, r.HomeOnly; latest != nil {
		h.ended = *latest
	}
}

func (h *history) exists() bool { return h.by != "" }

// handedOver returns the history with a colleague's report as the feed's last word,
// if that is newer than the source's own. Otherwise it returns nil.
func (h *history) handedOver() *history {
	if h.colleague.seq == 0 || h.exists() && !h.colleague.at.After(h.own.at) {
		return nil
	}
	theirs := *h
	if theirs.last, theirs.by = h.colleague, answer.ToldByPeer; h.junior {
		theirs.last.at = h.own.at // a lesser source's time holds no file back
	}
	return &theirs
}

// outdates reports whether the feed's last word stands against another value as of at,
// which is zero for now. At one time a source may correct itself, but not another's
// correction: two copies of a file would otherwise correct each other for ever.
func (h *history) outdates(at time.Time) bool {
	return !at.IsZero() && (at.Before(h.last.at) || at.Equal(h.last.at) && h.by != answer.ToldByCaller && h.correction > 0)
}
