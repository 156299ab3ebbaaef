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
	classes classSet // those in scope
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
	g.entries = g.entries.with(span)
	if class := slices.Index(g.classes, span.Log.class()); class >= 0 {
		g.views = slices.DeleteFunc(g.views, func(v keptView) bool { return v.classes.has(class) })
	} else {
		g.classes, g.views = append(g.classes, span.Log.class()), nil
	}
	i, _ := g.entries.search(span.Log)
	return g.entries[i]
}

// View returns what is held now in a scope.
func (g *Growing) View(scope Scope) View {
	chosen := g.choose(scope)
	for i := range g.views {
		if g.views[i].classes == chosen {
			return g.views[i].View
		}
	}
	return g.newView(scope, chosen)
}

func (g *Growing) newView(scope Scope, chosen classSet) View {
	places := make([]int32, 0, 32) // a larger one would have a new goroutine's stack grown
	for i, some := 0, chosen != (classSet{}); some && i < len(g.entries); i++ {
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
