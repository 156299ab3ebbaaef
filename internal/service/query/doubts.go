package query

import (
	"context"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
)

// An answer carries doubts that the rule cannot know of, since they are no claims on its fact. Those of twins and links
// are found by picture.Group.Doubt, and that of a summary here. answer.Doubt says what each does to an answer.

// Doubts returns, by attribute, the doubts about some verdicts that have just been reached from a thing's proofs, and
// amends their freshness. Verdicts that are for abroad also get the doubts that a partner has, which come first.
func (r *Reader) Doubts(ctx context.Context, thing string, from Proofs, verdicts []answer.Verdict, abroad, stale bool, fresh *answer.Freshness) (map[string]answer.Doubt, error) {
	g := r.gathering("", stale, *fresh)
	missed := r.Links.Gather(ctx, g, thing)
	*fresh = g.Fresh
	doubts := doubtsOf(g.Members, thing, verdicts, abroad)
	for _, attribute := range from.Summarised {
		if twin, ok := doubts[attribute]; !ok || twin.HomeOnly && abroad {
			doubts[attribute] = answer.Doubt{Summary: true, Rank: verdict.RankOfDanger(r.store.Policy().Treaty, record.FoldKind(record.KindOf(thing)))}
		}
	}
	return doubts, r.excuse(missed, verdicts, stale, fresh)
}

func doubtsOf(members *picture.Members, thing string, verdicts []answer.Verdict, abroad bool) map[string]answer.Doubt {
	all, groups := map[string]answer.Doubt{}, []*picture.Group{members.Group(thing, false)}
	if abroad {
		groups = append(groups, members.Group(thing, true))
	}
	for _, group := range groups {
		for i := range verdicts {
			if d, doubted := group.Doubt(&verdicts[i]); doubted {
				all[verdicts[i].Attribute] = d
			}
		}
	}
	return all
}
