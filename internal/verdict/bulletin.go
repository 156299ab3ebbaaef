package verdict

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"entente/internal/record"
)

// compareMessages orders tellings by what they tell, and then by era.
func compareMessages(a, b *Claim) int {
	if c := strings.Compare(a.Ref, b.Ref); c != 0 {
		return c
	}
	return cmp.Or(cmp.Compare(a.Value.Kind, b.Value.Kind), strings.Compare(a.Value.Text, b.Value.Text),
		cmp.Compare(a.Value.Mant, b.Value.Mant), cmp.Compare(a.Value.Exp, b.Value.Exp), cmp.Compare(a.Stamp.Era, b.Stamp.Era))
}

func sameMessage(a, b *Claim) bool { return a.Ref == b.Ref && a.Value == b.Value }

// dropLaterTellings is step 1 for one session's bulletins. It keeps their order.
func (j *Judge) dropLaterTellings(session []int32) []int32 {
	// In this order, if any telling supersedes another, the last one kept does.
	slices.SortFunc(session, func(x, y int32) int {
		a, b := &j.claims[x], &j.claims[y]
		if c := cmp.Or(cmp.Compare(a.Teller.Index, b.Teller.Index), compareMessages(a, b)); c != 0 {
			return c
		}
		return cmp.Or(cmp.Compare(a.Stamp.Latest, b.Stamp.Latest), cmp.Compare(a.Seq, b.Seq))
	})
	kept := session[0]
	for _, i := range session[1:] {
		if Supersedes(&j.claims[kept], &j.claims[i]) {
			j.inputs[i].Role = RoleSuperseded
		} else {
			kept = i
		}
	}
	session = j.open(session)
	slices.SortFunc(session, j.byStream)
	return session
}

type issued struct {
	issuer string
	claim  int32
}

// countBulletins is steps 4.2 to 4.4.
func (j *Judge) countBulletins() {
	slices.SortFunc(j.tellings, j.byTelling)
	j.issued = j.issued[:0]
	var run []int32
	for rest := j.tellings; len(rest) > 0; {
		run, rest = j.cut(rest, sameMessage)
		i := j.earliestTelling(run)
		issuer, _ := j.terms.IssuerOf(j.claims[i].Ref)
		j.inputs[i].Class = int8(issuer.Class)
		j.notes[i].network, j.notes[i].confidence = 0, 100
		j.notes[i].classify(issuer.Class, j.terms)
		j.issued = append(j.issued, issued{issuer.Prefix, i})
	}

	slices.SortFunc(j.issued, func(a, b issued) int { return strings.Compare(a.issuer, b.issuer) })
	start := 0
	for k, b := range j.issued {
		j.tellings[k] = b.claim
		if k+1 < len(j.issued) && j.issued[k+1].issuer == b.issuer {
			continue
		}
		latest := j.replaceEarlier(j.tellings[start : k+1])
		for _, i := range latest {
			if j.claims[i].Value.Kind == record.Withdrawn {
				j.inputs[i].Role = RoleWithdrawal
			} else {
				j.counted = append(j.counted, i)
			}
		}
		j.share(latest)
		start = k + 1
	}
}

func (j *Judge) byTelling(x, y int32) int {
	a, b := &j.claims[x], &j.claims[y]
	if c := compareMessages(a, b); c != 0 {
		return c
	}
	if c := cmp.Or(strings.Compare(a.Teller.Network, b.Teller.Network),
		cmp.Compare(a.Stamp.Latest, b.Stamp.Latest), cmp.Compare(a.Stamp.Earliest, b.Stamp.Earliest)); c != 0 {
		return c
	}
	if c := cmp.Or(record.CompareTellers(a.Teller, b.Teller), cmp.Compare(a.Seq, b.Seq)); c != 0 {
		return c
	}
	idA, idB := j.idOf(int(x)), j.idOf(int(y))
	return bytes.Compare(idA[:], idB[:])
}

// earliestTelling picks one of a message's sorted tellings to stand for all.
func (j *Judge) earliestTelling(run []int32) int32 {
	held := run[0]
	for _, i := range run[1:] {
		h, x := &j.notes[held], &j.notes[i]
		if past(j.eras.floor(h.era, h.earliest, x.era), x) > 0 {
			held, i = i, held
		}
		j.inputs[i].Role = RoleRetelling
	}
	return held
}
