package frontier

import (
	"bytes"
	"slices"
	"sort"
)

// A Scope chooses logs of one partition by their origins and lanes, and never by their lives. Nil chooses all.
type Scope = func(Log) bool

// A Growing frontier keeps each view that has been asked for until a log in its scope grows. So a
// look costs nothing for the logs of ended lives, of which a partition gains some at every restart.
// A summary is kept for longer: it is amended until its scope gains a log.
// The zero value is empty. It is not safe for concurrent use.
type Growing struct {
	entries Frontier
	classes []Log // one for each origin and lane, with no life
	views   []keptView
}

type keptView struct {
	classes classSet // those in scope
	// Each of these is nil until it is asked for.
	entries Frontier
	summary Summary
}

// A classSet has a bit for each of a partition's first 64 classes, which as a rule are all, and a byte for each of the rest.
type classSet struct {
	first uint64
	rest  string
}

func (s classSet) has(class int) bool {
	if class < 64 {
		return s.first>>class&1 != 0
	}
	return s.rest[class-64] != 0
}

func (g *Growing) choose(scope Scope) (s classSet) {
	var rest []byte
	for i, class := range g.classes {
		var in byte
		if scope == nil || scope(class) {
			in = 1
		}
		if i < 64 {
			s.first |= uint64(in) << i
		} else {
			rest = append(rest, in)
		}
	}
	s.rest = string(rest)
	return s
}

func (l Log) class() Log {
	l.Life = 0
	return l
}

// Add takes a span of the partition, and returns what is then held of its log.
func (g *Growing) Add(span Span) Entry {
	i, known := g.entries.search(span.Log)
	var was uint64
	if known {
		was = g.entries[i].hash
	}
	g.entries = g.entries.with(span)
	class := slices.Index(g.classes, span.Log.class())
	if class < 0 {
		g.classes, g.views = append(g.classes, span.Log.class()), nil
	}
	for k := range g.views {
		switch v := &g.views[k]; {
		case !v.classes.has(class):
		case known:
			v.entries, v.summary = nil, v.summary.adding(span.Log.Life, g.entries[i].hash-was)
		default:
			v.entries, v.summary = nil, nil
		}
	}
	return g.entries[i]
}

func (g *Growing) kept(scope Scope) *keptView {
	chosen := g.choose(scope)
	for i := range g.views {
		if g.views[i].classes == chosen {
			return &g.views[i]
		}
	}
	g.views = append(g.views, keptView{classes: chosen})
	return &g.views[len(g.views)-1]
}

// View returns what is held now in a scope. It may not be changed.
func (g *Growing) View(scope Scope) Frontier {
	v := g.kept(scope)
	if v.entries == nil {
		v.entries = g.entries.copyOf(scope)
	}
	return v.entries
}

// Summary returns that of a View. It may not be changed.
func (g *Growing) Summary(scope Scope) Summary {
	v := g.kept(scope)
	if v.summary == nil {
		v.summary = append(Summary{}, g.entries.copyOf(scope).Summary()...)
	}
	if len(v.summary) == 0 {
		return nil
	}
	return v.summary
}

// Beyond is Frontier.Beyond for a View. It walks none of the old lives on which the two summaries agree.
func (g *Growing) Beyond(scope Scope, theirs Summary) []Span {
	ours, young := g.Summary(scope), g.entries
	if bytes.Equal(ours, theirs) {
		return nil
	}
	for end := bucketSize; end < min(len(ours), len(theirs)); end += bucketSize {
		oldest := ours[end-bucketSize:].oldest()
		if oldest == theirs[end-bucketSize:].oldest() && bytes.Equal(ours[end:], theirs[end:]) {
			n := sort.Search(len(young), func(i int) bool { return young[i].Log.Life < oldest })
			young, theirs = young[:n], theirs[:end]
			break
		}
	}
	return young.copyOf(scope).Beyond(theirs)
}

// copyOf returns the entries in a scope, and never nil.
func (f Frontier) copyOf(scope Scope) Frontier {
	places := make([]int32, 0, 32) // a larger one would have a new goroutine's stack grown
	for i := range f {
		if scope == nil || scope(f[i].Log) {
			places = append(places, int32(i))
		}
	}
	chosen := make(Frontier, len(places))
	for i, at := range places {
		chosen[i] = f[at]
	}
	return chosen
}

// Origins returns the networks of which any log is held.
func (g *Growing) Origins() (origins []string) {
	for _, class := range g.classes {
		if !slices.Contains(origins, class.Origin) {
			origins = append(origins, class.Origin)
		}
	}
	return origins
}
