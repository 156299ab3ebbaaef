package frontier

import (
	"bytes"
	"slices"
)

// A View is the part of a frontier that lies in some scope, with its summary. Neither may be changed.
type View struct {
	Frontier Frontier
	Summary  Summary
}

// Beyond is Frontier.Beyond, which takes no time if the two agree.
func (v View) Beyond(theirs Summary) []Span {
	if bytes.Equal(v.Summary, theirs) {
		return nil
	}
	return v.Frontier.Beyond(theirs)
}

// A Scope chooses logs of one partition by their origins and lanes, and never by their lives. Nil chooses all.
type Scope = func(Log) bool

// A Growing frontier keeps each view that has been asked for until a log in its scope grows. So a
// look costs nothing for the logs of ended lives, of which a partition gains some at every restart.
// The zero value is empty. It is not safe for concurrent use.
type Growing struct {
	entries Frontier
	classes []Log // one for each origin and lane, with no life
	views   []keptView
}

type keptView struct {
	View
	classes []bool // whether each is in scope
}

func (l Log) class() Log {
	l.Life = 0
	return l
}

// Add takes a span of the partition, and returns what is then held of its log.
func (g *Growing) Add(span Span) Entry {
	g.entries = g.entries.with(span)
	if class := slices.Index(g.classes, span.Log.class()); class >= 0 {
		g.views = slices.DeleteFunc(g.views, func(v keptView) bool { return v.classes[class] })
	} else {
		g.classes, g.views = append(g.classes, span.Log.class()), nil
	}
	i, _ := g.entries.search(span.Log)
	return g.entries[i]
}

// View returns what is held now in a scope.
func (g *Growing) View(scope Scope) View {
	chosen := make([]bool, 0, 64)
	for _, class := range g.classes {
		chosen = append(chosen, scope == nil || scope(class))
	}
	for i := range g.views {
		if slices.Equal(g.views[i].classes, chosen) {
			return g.views[i].View
		}
	}
	return g.newView(scope, append([]bool(nil), chosen...))
}

func (g *Growing) newView(scope Scope, chosen []bool) View {
	places := make([]int32, 0, 32) // a larger one would have a new goroutine's stack grown
	for i, some := 0, slices.Contains(chosen, true); some && i < len(g.entries); i++ {
		if scope == nil || scope(g.entries[i].Log) {
			places = append(places, int32(i))
		}
	}
	f := make(Frontier, len(places))
	for i, at := range places {
		f[i] = g.entries[at]
	}
	v := View{f, f.Summary()}
	g.views = append(g.views, keptView{v, chosen})
	return v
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
