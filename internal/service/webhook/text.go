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

// An outline is what a message says in words: its counts, a line for each fact that it names, and remarks before and after those.
type outline struct {
	counts        string
	before, after []string
	lines         []line
}

// A line is about one fact.
type line struct {
	lead string
	answer.Summary
	explained bool // it says why the fact is queued
}

// outlineOf says what happened to which thing. It never calls a case closed, since
// that is also what a bridge may be.
func outlineOf(e *answer.Escalation) outline {
	var lines []line
	for _, c := range e.Cases[:min(len(e.Cases), maxNamed)] {
		lines = append(lines, line{"Needs a decision: ", c, true})
	}
	for _, r := range e.Resolved[:min(len(e.Resolved), maxNamed)] {
		s := answer.Summary{Key: r.Key, Status: r.Status, Value: r.Value, Hazard: r.Hazard, FromSummary: r.FromSummary, Overdue: r.Overdue, Partial: r.Partial}
		lines = append(lines, line{"Left the queue: ", s, false})
	}
	return framed(&e.Notice, "Entente, %s: %d entered the queue or became more urgent, %d left it, %d awaiting a decision.", lines, 0)
}

func textOf(e *answer.Escalation) string { return outlineOf(e).text() }

// framed gives some lines a message's counts, and says how many facts they leave out.
func framed(n *answer.Notice, counts string, named []line, moved int) outline {
	o := outline{counts: fmt.Sprintf(counts, n.Network, n.Raised, n.Closed, n.Open), lines: named}
	if n.AfterLoss {
		o.before = []string{"The network has lost data. Check any case that you still hold against the console."}
	}
	if unnamed := n.Raised + n.Closed + moved - len(named); unnamed > 0 {
		o.after = []string{fmt.Sprintf("Not named here: %d. See the console.", unnamed)}
	}
	return o
}

func (o outline) text() string {
	lines := append([]string{o.counts}, o.before...)
	for _, l := range o.lines {
		lines = append(lines, l.say(inert(l.Thing), inert))
	}
	return strings.Join(append(lines, o.after...), "\n")
}

// why explains a case that is in the queue although its status is not contested.
func why(c answer.Summary) string {
	if c.Status == verdict.Contested.String() {
		return ""
	}
	return " In doubt: " + strings.Join(c.Reasons, ", ") + "."
}

// say spells a line, with what a source wrote made safe by clean.
func (l line) say(thing string, clean func(string) string) string {
	value, status := "without a value", l.Status
	if l.Value.Kind < record.Withdrawn {
		value = clean(l.Value.String())
	}
	if l.Hazard {
		status += ", a hazard"
	}
	if l.Overdue {
		status += ", overdue"
	}
	if l.Partial {
		status += ", partial"
	}
	if l.FromSummary {
		status += ", on a partner's summary"
	}
	text := fmt.Sprintf("%s%s %s is %s (%s).", l.lead, thing, clean(l.Attribute), value, status)
	if l.Before != nil && l.Before.Value.Kind < record.Withdrawn {
		text += " It was " + clean(l.Before.Value.String()) + "."
	}
	if l.explained {
		text += why(l.Summary)
	}
	return text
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
