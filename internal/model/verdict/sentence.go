package verdict

import (
	"fmt"
	"strings"

	"example.org/entente/internal/model/record"
)

// Sentence returns one plain sentence that says what the fact is and why. It
// does not read Inputs. A text value is quoted, with control characters escaped.
func (v Verdict) Sentence() string {
	value := v.Value.String()
	if v.Value.Kind == record.Text {
		value = fmt.Sprintf("%q", value)
	}
	contested := func(why string) string {
		return fmt.Sprintf("Contested: %s, so it shows the most cautious value, %s.", why, value)
	}
	var sentence string
	switch v.Rule {
	case NoMargin:
		return contested("the reports disagree and no value outweighs the rest by enough")
	case HazardHeld:
		return contested("a credible report of danger, of a restriction, or of something that the treaty does not list, has not been answered")
	case StrongDissent:
		return contested("many reports of lower standing disagree with the leading ones")
	case OpposingRulings:
		return contested("the rulings on it oppose each other")
	case Reopened:
		return contested("there is evidence against the ruling that the ruling did not weigh")
	case NoEvidence:
		sentence = "Unknown: no report on it counts"
	case OnlyRepeats:
		sentence = fmt.Sprintf("Hearsay: %s has been passed on, but no first-hand report has arrived", value)
	case Unopposed:
		sentence = fmt.Sprintf("Settled as %s: every report that still counts agrees", value)
	case Margin:
		sentence = fmt.Sprintf("Settled as %s: the reports for it weigh %d, against %d for all others", value, v.Support, v.Opposition)
	case Described:
		sentence = fmt.Sprintf("Settled as %s: others have their own words for it, which needs no decision", value)
	case Ruled:
		sentence = fmt.Sprintf("Settled as %s by a ruling", value)
	}
	var why []string
	for i, clause := range reasonClauses {
		if v.Reasons&(ReasonPendingRuling<<i) != 0 {
			why = append(why, clause)
		}
	}
	if len(why) > 0 {
		sentence += "; it is queued because " + strings.Join(why, ", and ")
	}
	return sentence + "."
}

// reasonClauses are in the order of the reasons, from ReasonPendingRuling.
var reasonClauses = [...]string{
	"a ruling awaits agreement",
	"a report comes from a level that the treaty does not map",
	"a report is in a format that this release cannot read",
	"a list, device or outside body says otherwise, and may be the newer",
	"a warning or a limit was passed on, and its original has not arrived or says otherwise",
	"an outside body that the treaty does not list says otherwise",
	"a source that spoke on it has been revoked",
	"a credible source of an overdrawn network spoke on it",
	"it may be much older than a more cautious report, or its ruling may have run out",
	"an earlier treaty would not have let it pass",
	"it rests on a summary, and more of the history could change it",
	"a report of danger has a confidence of 1, which may have been meant as certainty, or the value is neither a hazard nor clear and may hide a danger",
	"other networks are not told of its home-only reports, and show a less cautious value",
	"it rests on an outside body's weight, and no credible source has passed that bulletin on",
	"an old report has lapsed, and nothing that still stands answers it",
}
