package verdict

import "entente/internal/record"

// An Entry is what a summary would carry of one claim.
type Entry struct {
	Claim int // the index of that claim
	Era   record.Era
	entry entry
}

// Entries returns a fact's entries: the live ones, or all.
func (j *Judge) Entries(p *Policy, thing, attribute string, claims []Claim, idOf func(int) record.ID, all bool) (entries []Entry) {
	j.begin(p, thing, attribute, claims, idOf)
	j.findEntries()
	for i := range j.entries {
		j.entries[i].lasts = j.entries[i].lasts || all
	}
	j.findLive()
	for _, i := range j.live {
		entries = append(entries, Entry{int(i), j.eras.at(j.entries[i].era).Era, j.entries[i]})
	}
	return entries
}

// TakeEcho gives a repeat the answer that another network has about its original.
func (e *Entry) TakeEcho(from Entry) { e.entry.echo = from.entry.echo }

// DecideEntries is steps 4 to 10. Its Inputs are by entry. It hides what the claims hold beyond their entries.
func (j *Judge) DecideEntries(p *Policy, thing, attribute string, claims []Claim, idOf func(int) record.ID, entries []Entry) Verdict {
	bare := make([]Claim, len(entries))
	for i, e := range entries {
		c := claims[e.Claim]
		bare[i] = Claim{Teller: c.Teller, Seq: c.Seq, Value: c.Value, Ref: c.Ref, Stamp: record.Stamp{Era: e.Era}}
	}
	j.begin(p, thing, attribute, bare, func(i int) record.ID { return idOf(entries[i].Claim) })
	j.live = j.live[:0]
	for i, e := range entries {
		e.entry.era = j.entries[i].era
		j.entries[i], j.live = e.entry, append(j.live, int32(i))
	}
	return j.decideLive()
}
