package picture

import (
	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/run"
)

// Trial is Fact as it would be with some more records of that fact, from a network that has no summary here. It keeps nothing.
// If it is for abroad, it leaves out the home-only claims.
func (p *Partition) Trial(policy *verdict.Policy, added []record.Record, inputs Span, abroad bool) answer.Verdict {
	key := keyOf(answer.Key{Thing: added[0].Thing, Attribute: added[0].Attribute})
	extra := []*run.Run{p.picture.load(p.joinBeside(nil, added))}
	defer release(extra)
	b := takeBench()
	defer benches.GiveBack(b)
	var verdicts []answer.Verdict
	err := p.attempt(func() error {
		s, err := p.at(key)
		if err != nil {
			return err
		}
		defer s.close()
		if _, err = s.gather(&b.entry, key); err != nil {
			return err
		}
		c := extra[0].Scan()
		c.Seek(key)
		if gatherPart(&b.entry, c, false); abroad {
			b.keepShareable()
			policy = policy.Abroad()
		}
		verdicts = []answer.Verdict{b.explain(policy, inputs)}
		return nil
	})
	if err == nil {
		verdicts, err = p.situated(b, policy, verdicts)
	}
	if p.note(err); err != nil {
		return answer.Verdict{}
	}
	return p.age(policy, verdicts[0])
}
