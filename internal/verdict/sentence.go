package verdict

import (
	"fmt"

	"entente/internal/record"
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
		return contested("a credible report of danger stands against milder reports that outweigh it")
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
	case Ruled:
		sentence = fmt.Sprintf("Settled as %s by a ruling", value)
	}
	if v.Rank > 0 {
		sentence += "; it is escalated for an unmapped level, a ruling that awaits agreement, or a device that may have restarted its numbering"
	}
	return sentence + "."
}
