// Package alarm holds a node's troubles that need a person. Each is logged, listed
// by the API and by entente status, and counted in the metrics, where a shipped
// alert finds it by its severity.
package alarm

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"example.org/entente/internal/platform/host"
)

// A Severity says how soon somebody has to look.
type Severity string

// The severities, named as the shipped alerts name them.
const (
	Page   Severity = "page"   // now: answers are wrong or late, or data is at risk
	Ticket Severity = "ticket" // in working hours
)

// A Kind is one sort of trouble. Each needs an entry in meanings.toml.
type Kind struct {
	Name     string
	Severity Severity
}

var kinds []Kind

// Declare makes a Kind. Call it to initialise a package's variable.
func Declare(name string, severity Severity) Kind {
	kinds = append(kinds, Kind{name, severity})
	return Kind{name, severity}
}

// Kinds returns all that have been declared.
func Kinds() []Kind { return slices.Clone(kinds) }

// An Alarm is one kind of trouble with one subject, on one node.
type Alarm struct {
	Node     string    `json:"node"`
	Kind     string    `json:"kind"`
	Severity Severity  `json:"severity" doc:"page or ticket."`
	Subject  string    `json:"subject" doc:"What it concerns, such as the disk or a partner."`
	Message  string    `json:"message" doc:"What is wrong, where, and the next step."`
	Since    time.Time `json:"since" doc:"When it was first raised, by the node's wall clock."`
	At       time.Time `json:"at" doc:"When it was last raised."`
}

const (
	// Linger is how long an alarm that was noted stands after its last occurrence.
	Linger = 15 * time.Minute
	// maxSubjects bounds the alarms of one kind, whose subjects a partner may choose.
	maxSubjects = 64
	// logEvery spaces the log lines of one alarm whose message keeps changing.
	logEvery   = 10 * time.Second
	watchEvery = 5 * time.Second
)

// A Set is the alarms of one node. It is safe for concurrent use. A nil Set drops
// what it is given.
type Set struct {
	node string
	log  *slog.Logger

	watching sync.Mutex // keeps an older look from overtaking a newer
	watches  map[Kind]func() map[string]string

	mu     sync.Mutex
	raised map[Kind]map[string]*entry
}

type entry struct {
	Alarm
	lapses, logged time.Time // lapses is zero for one that stands until it is cleared
}

// New returns the empty Set of a node.
func New(node string, log *slog.Logger) *Set {
	return &Set{node: node, log: log, watches: map[Kind]func() map[string]string{}, raised: map[Kind]map[string]*entry{}}
}

// Raise raises an alarm that stands until Clear. The message is a plain sentence:
// what is wrong, where, and the next step.
func (s *Set) Raise(k Kind, subject, format string, args ...any) {
	s.raise(k, subject, fmt.Sprintf(format, args...), time.Time{})
}

// Note raises an alarm about an event, which lapses after Linger unless it recurs.
func (s *Set) Note(k Kind, subject, format string, args ...any) {
	s.raise(k, subject, fmt.Sprintf(format, args...), time.Now().Add(Linger))
}

func (s *Set) raise(k Kind, subject, message string, lapses time.Time) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now, e := time.Now(), s.raised[k][subject]
	if e == nil {
		if len(s.raised[k]) >= maxSubjects {
			return
		}
		if s.raised[k] == nil {
			s.raised[k] = map[string]*entry{}
		}
		e = &entry{Alarm: Alarm{Node: s.node, Kind: k.Name, Severity: k.Severity, Subject: subject, Since: now.UTC()}}
		s.raised[k][subject] = e
	}
	if message != e.Message && now.Sub(e.logged) >= logEvery {
		s.log.Error("alarm", "kind", k.Name, "subject", subject, "message", message)
		e.logged = now
	}
	e.Message, e.At, e.lapses = message, now.UTC(), lapses
}

// Clear ends an alarm, if it stands.
func (s *Set) Clear(k Kind, subject string) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.raised[k][subject] != nil {
		s.end(k, subject)
	}
}

func (s *Set) end(k Kind, subject string) {
	delete(s.raised[k], subject)
	s.log.Info("alarm ended", "kind", k.Name, "subject", subject)
}

// Watch makes the alarms of a kind follow some state. look returns the message for
// each subject that is in trouble now. It is called every few seconds and by List,
// so it must be quick, and must not call List.
func (s *Set) Watch(k Kind, look func() map[string]string) {
	if s == nil {
		return
	}
	s.watching.Lock()
	defer s.watching.Unlock()
	s.watches[k] = look
}

// List returns the alarms that stand, the pages first.
func (s *Set) List() []Alarm {
	list := []Alarm{}
	if s == nil {
		return list
	}
	s.watching.Lock()
	defer s.watching.Unlock()
	seen := map[Kind]map[string]string{}
	for k, look := range s.watches {
		seen[k] = look()
		for _, subject := range slices.Sorted(maps.Keys(seen[k])) {
			s.raise(k, subject, seen[k][subject], time.Time{})
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for k, entries := range s.raised {
		troubles, watched := seen[k]
		for subject, e := range entries {
			if _, still := troubles[subject]; watched && !still || !e.lapses.IsZero() && time.Now().After(e.lapses) {
				s.end(k, subject)
			} else {
				list = append(list, e.Alarm)
			}
		}
	}
	slices.SortFunc(list, Compare)
	return list
}

// Compare orders alarms for display, the pages first.
func Compare(a, b Alarm) int {
	return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Node, b.Node))
}

// Run keeps the log current while nobody asks for the list, until ctx ends.
func (s *Set) Run(ctx context.Context) {
	for host.Sleep(ctx, watchEvery) {
		s.List()
	}
}

// NoMajority names the alarm of a store that cannot reach enough replicas. Commands look for it too.
const NoMajority = "no_majority"
