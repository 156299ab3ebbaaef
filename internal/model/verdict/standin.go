package verdict

import "slices"

// A fact may hold a network's row in place of that network's claims.

// standIn takes the entries of rows past steps 1 to 3, which their origins have done.
func (j *Judge) standIn() {
	j.rows = j.rows[:0]
	for _, i := range j.summarized {
		c, e, in := &j.claims[i], &j.entries[i], &j.inputs[i]
		if row := (rowUnder{c.Teller.Network, c.Place()}); !slices.Contains(j.rows, row) {
			j.rows = append(j.rows, row)
		}
		if e.lapsed {
			continue
		}
		e.doubt = when(c.Marks&didReadLater != 0, ReadsLater) | when(c.Marks&didArriveLater != 0, ArrivedLater)
		in.Flags, j.now.standings[i] = e.doubt, j.now.standings[i]|when(c.Marks&wasRevoked != 0, isRevoked)
		switch {
		case !c.Marks.IsClaim():
			in.Role, in.Flags, e.doubt = RoleCopy, 0, 0
		case c.Lineage == Ruling:
			e.replaced = c.Marks&wasReplaced != 0
		case c.Marks&wasReplaced != 0:
			in.Role = RoleReplaced
		case c.Marks&mayBeNew != 0:
			in.Flags, e.doubt, e.widened, e.from = 0, 0, true, c.Stamp.Earliest
		}
	}
}

// A Notice is what an importer knows of a row, and its origin did not. It stands among the row's answers, as one to no question.
type Notice Marks

// The notices.
const (
	// Outdated says that the treaty in force may weigh entries that the row has left out.
	Outdated = Notice(answersNames)
	// Overdue says that a claim beside the row has waited too long for its patch. The patch drops the notice.
	Overdue = Notice(answersOriginal)
)

func (n Notice) is(c *Claim) bool { return c.Marks&Marks(n) != 0 && c.Ref == "" }

// On returns a row with the notice.
func (n Notice) On(row []Entry) []Entry {
	if slices.ContainsFunc(row, func(e Entry) bool { return n.is(&e.Claim) }) {
		return row
	}
	return append(slices.Clip(row), blank(row[0].Teller, row[0].Stamp.Era, Marks(n), ""))
}

// A rowUnder says that a network has a row under one of a thing's ids.
type rowUnder struct {
	network string
	under   uint8
}

// incomplete reports whether the verdict must wait for more than the fact's rows say.
func (j *Judge) incomplete(v *Verdict) bool {
	outdated := func(i int32) bool {
		c := &j.claims[i]
		return Outdated.is(c) || j.now.standings[i]&isRevoked != 0 && c.Marks&wasRevoked == 0 && c.Marks.IsClaim()
	}
	if !v.Hazard && j.rule.Graded() && slices.ContainsFunc(j.summarized, outdated) {
		return true
	}
	unknown, repeated := j.unknownNames(), j.now.reasons&ReasonRepeatedHazard != 0
	return (len(unknown) > 0 || repeated) && slices.ContainsFunc(j.rows, func(row rowUnder) bool {
		q, _ := j.unanswered(row, unknown)
		return len(q.Names) > 0 || len(q.Originals) > 0 && repeated
	})
}
