package picture

import (
	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/storage/run"
	"entente/internal/verdict"
)

// Said returns a witness's last report on a fact in each boot that has not ended in a withdrawal.
func (p *Partition) Said(key answer.Key, network, source, witness string) (all []answer.LastReport) {
	var e run.Entry
	_, err := p.entry(&e, keyOf(key))
	p.note(err)
	last := map[string]*run.Claim{}
	for i := range e.Claims {
		c := &e.Claims[i]
		own := c.Teller.Network == network && c.Teller.Source == source && c.Teller.WitnessName == witness
		if was := last[c.Teller.Boot]; own && c.Lineage == verdict.FirstHand && (was == nil || was.Seq < c.Seq) {
			last[c.Teller.Boot] = c
		}
	}
	for i := range e.Claims {
		if c := &e.Claims[i]; last[c.Teller.Boot] == c && c.Value.Kind != record.Withdrawn {
			r := answer.LastReport{Boot: c.Teller.Boot, Seq: c.Seq, Value: c.Value, HomeOnly: c.HomeOnly, Era: c.Stamp.Era.Name()}
			r.Earliest, r.Latest = c.Stamp.Labels()
			all = append(all, r)
		}
	}
	return all
}
