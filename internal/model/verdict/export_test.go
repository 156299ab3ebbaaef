package verdict

import "example.org/entente/internal/model/record"

// DecideWithCold is Decide with no entry cold. It also returns how many would have been.
func (j *Judge) DecideWithCold(p *Policy, thing, attribute string, claims []Claim, idOf func(int) record.ID) (Verdict, int) {
	j.Decide(p, thing, attribute, claims, idOf)
	live := len(j.live)
	j.begin(p, thing, attribute, claims, idOf)
	j.findEntries()
	for i := range j.entries {
		j.entries[i].lasts = true
	}
	j.findLive()
	return j.decideLive(), len(j.live) - live
}

// DecideWithoutLapsing is Decide with no step 0.
func (j *Judge) DecideWithoutLapsing(p *Policy, thing, attribute string, claims []Claim, idOf func(i int) record.ID) Verdict {
	j.begin(p, thing, attribute, claims, idOf)
	j.fates, j.markers = nil, nil
	j.takeWitnesses()
	j.findLive()
	return j.decideLive()
}
