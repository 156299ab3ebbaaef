package client

import (
	"context"
	"slices"
	"time"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/treaty"
)

// In a long outbox, a warning or a tighter limit goes first, in a batch so small that a full store still takes it.
// The earlier reports on its fact go with it, so that the stores get each fact's in order.

// scanPage is how many entries are read at once in looking for those.
const scanPage = 8192

// isLong reports whether a page shows more to be waiting than the smallest batch holds.
func isLong(p *Stretch) bool {
	bytes := 0
	return p.More || slices.ContainsFunc(p.Entries, func(e Entry) bool { bytes += sizeOf(&e); return bytes > leastBytes })
}

// A fact is named as a store would spell it. Two that are taken for one only go together.
type fact struct{ thing, attribute string }

func factOf(e *Entry) fact { return fact{record.FoldThing(e.Thing), record.Fold(e.Attribute)} }

// overtake sends the warnings that it has not yet seen, and then the limits.
func (f *flush) overtake(ctx context.Context) error {
	terms := f.terms(ctx)
	if terms == nil {
		return nil
	}
	warnings, limits, end, err := f.findPressing(terms)
	if err == nil && len(warnings) > 0 {
		err = f.sendFirst(ctx, warnings, end, true)
	}
	if err == nil && len(limits) > 0 && f.long {
		err = f.sendFirst(ctx, limits, end, false)
	}
	if err == nil {
		f.scanned = end
	}
	return err
}

// mayStrand reports whether a warning could be left waiting behind an entry that a store has put off.
func (f *flush) mayStrand() bool { return !f.inOrder && len(f.retried) > 0 }

// sendFirst sends each of some facts' entries, up to a place. If a store puts one off, it leaves the rest to the lanes,
// unless they lead to warnings. A store that can check nothing still saves those, though it asks for them again.
func (f *flush) sendFirst(ctx context.Context, last map[fact]uint64, end uint64, warn bool) error {
	places, err := f.overtakers(last, end, warn)
	size := batchSize{bytes: leastBytes}
	var l lane
	for err == nil && len(places) > 0 && (warn || l.behind == nil) {
		if places, err = f.sendAhead(ctx, &l, places, &size); warn {
			f.failed = 0
		}
	}
	return err
}

// pressAgain sends warnings that were put off, once in a flush. If the stores are unavailable, the next flush goes on from there.
func (f *flush) pressAgain(ctx context.Context) error {
	if f.hasPressed || !f.mayStrand() || f.terms(ctx) == nil {
		return nil
	}
	var places []uint64
	terms, secret, failed := f.terms(ctx), false, f.failed
	_, err := f.each(0, ^uint64(0), func(e *Entry, place uint64) {
		if place > f.pressed && f.retried.has(e) && !heavy(e) && (!secret || !speaks(e)) && warns(terms, e) {
			places = append(places, place)
		} else {
			secret = secret || e.HomeOnly || speaks(e)
		}
	})
	size := batchSize{bytes: leastBytes}
	var l lane
	for f.failed = 0; err == nil && len(places) > 0; {
		places, err = f.sendAhead(ctx, &l, places, &size)
	}
	if f.hasPressed, f.failed, f.pressed = true, failed, 0; len(places) > 0 {
		f.pressed = places[0] - 1
	}
	if unavailable(err) { // the lanes have their own tries
		return nil
	}
	return err
}

func warns(terms *treaty.Treaty, e *Entry) bool {
	rule := terms.Rule(record.KindOf(e.Thing), e.Attribute)
	return !e.Withdrawn && rule.Priority(new(rule.Read(e.Value))) == treaty.Warning
}

// each visits the entries after a place and up to another, and returns the place of the last.
func (f *flush) each(after, end uint64, visit func(e *Entry, place uint64)) (uint64, error) {
	for more := true; more && after < end; {
		p, err := f.pager.Page(after, scanPage)
		if err != nil {
			return after, err
		}
		for i := 0; i < len(p.Entries) && p.Places[i] <= end; i++ {
			visit(&p.Entries[i], p.Places[i])
		}
		if more = p.More && len(p.Entries) > 0; len(p.Entries) > 0 {
			after = p.Places[len(p.Places)-1]
		}
	}
	return after, nil
}

// findPressing returns the place of each fact's last new warning, and of its last new limit that may be a tighter one. It also returns how far it has looked.
func (f *flush) findPressing(terms *treaty.Treaty) (warnings, limits map[fact]uint64, end uint64, _ error) {
	warnings, limits = map[fact]uint64{}, map[fact]uint64{}
	standing := map[fact]treaty.Reading{}
	end, err := f.each(f.scanned, ^uint64(0), func(e *Entry, place uint64) {
		rule := terms.Rule(record.KindOf(e.Thing), e.Attribute)
		said := rule.Read(e.Value)
		switch p := rule.Priority(&said); {
		case e.Withdrawn, p == treaty.Warning && f.retried.has(e):
		case p == treaty.Warning:
			warnings[factOf(e)] = place
		case p == treaty.Limiting:
			of := factOf(e)
			if before, had := standing[of]; !had || said.Graver(&before) {
				limits[of] = place
			}
			standing[of] = said
		}
	})
	return warnings, limits, end, err
}

// overtakers returns the places of the entries that may go first. None passes an earlier one on its fact, unless that was put off and they lead to warnings.
// None that speaks of other reports passes one that may be home-only, on whatever thing.
func (f *flush) overtakers(last map[fact]uint64, end uint64, warn bool) (places []uint64, _ error) {
	secret := false
	_, err := f.each(0, end, func(e *Entry, place uint64) {
		of := factOf(e)
		if place <= last[of] && !heavy(e) && !f.retried.has(e) && (!secret || !speaks(e)) {
			places = append(places, place)
			return
		}
		if !warn || !f.retried.has(e) {
			delete(last, of)
		}
		secret = secret || e.HomeOnly || speaks(e)
	})
	return places, err
}

// sendAhead sends one batch from the first of some places. It returns those that are left. The lane has the entries that were put off.
func (f *flush) sendAhead(ctx context.Context, l *lane, places []uint64, size *batchSize) (left []uint64, _ error) {
	p, err := f.pager.Page(places[0]-1, int(min(places[len(places)-1]-places[0]+1, scanPage)))
	var s selection
	for i, place := range p.Places {
		if _, goes := slices.BinarySearch(places, place); goes {
			s.entries, s.at = append(s.entries, p.Entries[i]), append(s.at, i)
		}
	}
	if err != nil || s.entries == nil { // another sender has settled them
		return nil, err
	}
	after := func(n int) []uint64 {
		next, _ := slices.BinarySearch(places, p.Places[s.at[n-1]]+1)
		return places[next:]
	}
	stay := 0
	for ; stay < len(s.entries) && l.mayKeepHome(&s.entries[stay]); stay++ {
		l.leave(&s.entries[stay])
	}
	if stay > 0 {
		return after(stay), nil
	}
	size.rows, size.bytes = f.size.rows, min(size.bytes, f.size.bytes)
	chosen, _ := size.choose(s.entries, l.mayKeepHome)
	n := 0
	for ; n < len(chosen) && chosen[n] == n; n++ { // what follows one of another boot waits for it
		s.bytes += sizeOf(&s.entries[n])
	}
	s.entries, s.at, s.through = s.entries[:n], s.at[:n], p.Places[s.at[n-1]]
	if err = f.send(ctx, l, s, p.Now); l.after != s.through {
		return places, err
	}
	size.bytes *= 2
	return after(n), err
}

// A vocabulary is the treaty from which a device knows a warning.
type vocabulary struct {
	own     func() string // see DeviceConfig.Treaty
	held    Vocabulary
	terms   *treaty.Treaty
	fetched time.Time
}

// terms returns the device's treaty, or nil. It looks for a newer once in a flush, and no failure to get one holds up any report for long.
func (f *flush) terms(ctx context.Context) *treaty.Treaty {
	const lasts, patience = time.Hour, 10 * time.Second
	v := &f.vocabulary
	if f.hasLooked {
		return v.terms
	}
	f.hasLooked = true
	text := v.held.Treaty
	if v.own != nil {
		v.held.Treaty = v.own()
	} else if v.terms == nil || time.Since(v.fetched) > lasts {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if newest, err := f.client.Vocabulary(ctx, v.held.Digest); err == nil {
			if v.fetched = time.Now(); newest.Treaty != "" {
				v.held = Vocabulary{Digest: newest.Digest, Treaty: newest.Treaty}
			}
		}
	}
	if v.held.Treaty != text {
		v.terms, _ = treaty.Parse([]byte(v.held.Treaty)) // with none, reports go in order
	}
	return v.terms
}
