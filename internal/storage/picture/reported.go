package picture

import (
	"cmp"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// A Recall asks what a feed has said.
type Recall struct {
	Teller *record.Teller // its boot names the feed
	Issuer string         // the start of the feed's bulletins or answer.SelfIssuer; Reported needs none
	Era    record.Era     // of the teller's network, onto which other networks' stamps are put
	Now    int64          // the least that it reads, in milliseconds
}

// Reported returns, for each fact, the teller's highest-numbered claim as a record without its Extra,
// and then the notice that docs/reference/api.md describes. No verdict is needed, so none is settled.
// It also reports whether the boot is an import's, and listings have since taken its feed over.
func (p *Partition) Reported(ask Recall) (_ []record.Record, relisted bool) {
	r := recall{Recall: ask, policy: p.Policy()}
	r.class, _ = r.policy.Counts(ask.Teller)
	feed, lists, imports := record.FeedOf(ask.Teller)
	ofFeed := func(t *record.Teller) bool {
		relisted = relisted || imports && !lists && t.Boot == record.ListBoot+feed && t.Network == ask.Teller.Network
		return t.Boot == ask.Teller.Boot
	}
	var e run.Entry
	p.note(p.facts(&e, walk{logsOnly: true, leads: func(l *layer) (bool, error) { return l.HasTeller(ofFeed) }}, func() bool {
		r.words = run.WithoutLapsed(run.PruneClaims(e.Claims))
		var own *run.Claim
		for i := range r.words {
			if w := &r.words[i]; ofFeed(w.Teller) && w.Teller == r.Teller && (own == nil || w.Seq > own.Seq) {
				own = w
			}
		}
		if key := (answer.Key{Thing: e.Key.Thing, Attribute: e.Key.Attribute}); own != nil {
			r.add(key, own, nil)
			r.overtaken(key, own)
		}
		return true
	}))
	return r.rows, relisted
}

type recall struct {
	Recall
	policy *verdict.Policy
	class  int8        // the teller's
	words  []run.Claim // the claims on one fact
	rows   []record.Record
}

// overtaken adds a notice if the issuer of the caller's bulletin has since said something else.
func (r *recall) overtaken(key answer.Key, own *run.Claim) {
	issuer := record.Folder(own.Ref)
	if own.Lineage != verdict.Bulletin || issuer == "" {
		return
	}
	var newest *run.Claim
	for i := range r.words {
		w := &r.words[i]
		class, counts := r.policy.Counts(w.Teller)
		// A source may not read the picture: only its colleagues' home-only tellings are its business.
		heeded := w.Teller == r.Teller || counts && class >= r.class && (!w.HomeOnly || w.Teller.Authority == r.Teller.Authority)
		if heeded && w.Lineage == verdict.Bulletin && strings.HasPrefix(w.Ref, issuer) && r.newer(w, newest) {
			newest = w
		}
	}
	if newest.Value != own.Value {
		notice := *newest
		notice.Seq, notice.Value, notice.HomeOnly = own.Seq, record.Value{Kind: record.Withdrawn}, own.HomeOnly
		r.add(key, &notice, &record.Extra{Bulletin: issuer})
	}
}

// add writes a claim under the caller's name, so that it learns nobody else's.
func (r *recall) add(key answer.Key, w *run.Claim, notice *record.Extra) {
	r.rows = append(r.rows, record.Record{
		Thing: key.Thing, Attribute: key.Attribute, Teller: r.Teller, Seq: w.Seq, Value: w.Value,
		ObservedAt: w.Reading, Confidence: w.Confidence, HomeOnly: w.HomeOnly, Stamp: r.stampAtHome(w), Extra: notice,
	})
}

// newer orders two of an issuer's bulletins. Where nothing proves an order it goes
// by labels, which only decides whether a teller is prompted to speak again.
func (r *recall) newer(y, x *run.Claim) bool {
	if x == nil {
		return true
	}
	if y.Ref != x.Ref {
		if follows := r.follows(y, x); follows || r.follows(x, y) {
			return follows
		}
		if c := cmp.Compare(run.LabelMS(r.stampAtHome(y)), run.LabelMS(r.stampAtHome(x))); c != 0 {
			return c > 0
		}
	}
	if (y.Teller == r.Teller) != (x.Teller == r.Teller) {
		return y.Teller == r.Teller
	}
	return cmp.Or(record.CompareTellers(y.Teller, x.Teller), cmp.Compare(y.Seq, x.Seq)) > 0
}

// follows reports whether y is provably later than x or, failing any proof, a later edition.
func (r *recall) follows(y, x *run.Claim) bool {
	if later := r.later(y, x); later || r.later(x, y) {
		return later
	}
	if y.Lineage != verdict.Bulletin || x.Lineage != verdict.Bulletin {
		return false
	}
	edition, ok := record.EditionOf(y.Ref)
	old, alsoOK := record.EditionOf(x.Ref)
	return ok && alsoOK && edition.Revises(old)
}

func (r *recall) later(y, x *run.Claim) bool {
	floor, ok := r.floor(y, y.Stamp.Earliest, timeline.EraKey{Network: x.Teller.Network, Era: x.Stamp.Era})
	return ok && floor > int64(x.Stamp.Latest)*timeline.TickMS
}

func (r *recall) floor(w *run.Claim, tick int32, to timeline.EraKey) (ms int64, ok bool) {
	if tick == record.NoEarliest {
		return 0, false
	}
	return r.policy.Order.Floor(timeline.EraKey{Network: w.Teller.Network, Era: w.Stamp.Era}, int64(tick)*timeline.TickMS, to)
}

// stampAtHome gives another network's bounds as the least that the caller's
// timeline can have read at each, so that no foreign wall clock is believed.
func (r *recall) stampAtHome(w *run.Claim) record.Stamp {
	if w.Teller.Network == r.Teller.Network {
		return w.Stamp
	}
	atHome := func(tick int32) int32 {
		if ms, ok := r.floor(w, tick, timeline.EraKey{Network: r.Teller.Network, Era: r.Era}); ok {
			return timeline.TickAtOrBefore(ms)
		}
		return record.NoEarliest
	}
	return record.Stamp{Era: r.Era, Earliest: atHome(w.Stamp.Earliest), Latest: max(atHome(w.Stamp.Latest), record.NoEarliest+1)}
}
