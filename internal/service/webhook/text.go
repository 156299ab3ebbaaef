package webhook

import (
	"fmt"
	"strings"
	"unicode"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

// A text names this many raised cases, and as many resolved, each word in at most maxWord characters.
const (
	maxNamed = 5
	maxWord  = 80
)

// textOf says what happened to which thing. It never calls a case closed, since
// that is also what a bridge may be.
func textOf(e *answer.Escalation) string {
	var lines []string
	for _, c := range e.Cases[:min(len(e.Cases), maxNamed)] {
		lines = append(lines, "Needs a decision: "+state(c.Key, c.Status, c.Value, c.Hazard, c.FromSummary, c.Overdue, c.Partial)+why(c))
	}
	for _, r := range e.Resolved[:min(len(e.Resolved), maxNamed)] {
		lines = append(lines, "Left the queue: "+state(r.Key, r.Status, r.Value, r.Hazard, r.FromSummary, r.Overdue, r.Partial))
	}
	return framed(&e.Notice, "Entente, %s: %d entered the queue or became more urgent, %d left it, %d awaiting a decision.", lines, 0)
}

// framed puts a message's counts before its lines, one for each fact that it names, and after them how many it does not.
func framed(n *answer.Notice, counts string, named []string, moved int) string {
	lines := []string{fmt.Sprintf(counts, n.Network, n.Raised, n.Closed, n.Open)}
	if n.AfterLoss {
		lines = append(lines, "The network has lost data. Check any case that you still hold against the console.")
	}
	lines = append(lines, named...)
	if unnamed := n.Raised + n.Closed + moved - len(named); unnamed > 0 {
		lines = append(lines, fmt.Sprintf("Not named here: %d. See the console.", unnamed))
	}
	return strings.Join(lines, "\n")
}

// why explains a case that is in the queue although its status is not contested.
func why(c answer.Summary) string {
	if c.Status == verdict.Contested.String() {
		return ""
	}
	return " In doubt: " + strings.Join(c.Reasons, ", ") + "."
}

func state(key answer.Key, status string, v record.Value, hazard, fromSummary, overdue, partial bool) string {
	value := "without a value"
	if v.Kind < record.Withdrawn {
		value = inert(v.String())
	}
	if hazard {
		status += ", a hazard"
	}
	if overdue {
		status += ", overdue"
	}
	if partial {
		status += ", partial"
	}
	if fromSummary {
		status += ", on a partner's summary"
	}
	return fmt.Sprintf("%s %s is %s (%s).", inert(key.Thing), inert(key.Attribute), value, status)
}

// inert returns what a source wrote with a dot in place of each character that a
// chat could take for a mention, a link or markup. A point stays between digits.
func inert(text string) string {
	word := []rune(text)
	if len(word) > maxWord {
		word = append(word[:maxWord], '…')
	}
	for i, c := range word {
		decimal := c == '.' && i > 0 && i+1 < len(word) && unicode.IsDigit(word[i-1]) && unicode.IsDigit(word[i+1])
		if !decimal && !unicode.In(c, unicode.L, unicode.M, unicode.N) && !strings.ContainsRune(" /-_,+…", c) {
			word[i] = '·'
		}
	}
	return string(word)
}
