package sharing

import (
	"slices"

	"example.org/entente/internal/model/frontier"
)

// A Division is the kinds that one life keeps apart: the restricted ones, and then the optional ones, each sorted. Each has lanes of its own, and is in no other.
type Division []string

// Division returns that in which a network's stores should write now.
func (r *Rules) Division(network string) Division {
	kinds := slices.Clip(r.Restricted(network))
	for _, kind := range r.Optional() {
		if Among(kinds, kind+"/") < 0 {
			kinds = append(kinds, kind)
		}
	}
	return kinds[:min(len(kinds), frontier.MostApart)]
}

// Stated returns a writer's division, which is empty until its statement is held.
func (r *Rules) Stated(w Writer) Division {
	if r == nil {
		return nil
	}
	return r.signed.Divisions[w]
}

// Lane returns that of a record, given the one that it would have if nothing were kept apart.
func (d Division) Lane(thing string, plain frontier.Lane) frontier.Lane {
	if n := Among(d, thing); n >= 0 && plain.Shared() {
		return plain.Apart(n)
	}
	return plain
}

// Access is how a reader stands to a log.
type Access uint8

// The kinds of access, from the freest.
const (
	// Given means that the reader may have it.
	Given Access = iota
	// Mixed means that it may hold both what the reader is owed and what it may not have.
	// The reader's import point waits for copies of any of it that the reader lacks.
	Mixed
	// Omitted means that it holds only a kind that is withheld.
	Omitted
)

// Access says how the worst placed of some readers stands to a log, whoever would send it.
func (r *Rules) Access(log frontier.Log, readers ...string) (worst Access) {
	for _, reader := range readers {
		worst = max(worst, r.access(log, reader))
	}
	return worst
}

func (r *Rules) access(log frontier.Log, reader string) Access {
	if reader == log.Origin {
		return Given
	}
	apart, n := r.Stated(Writer{log.Origin, log.Life}), log.Lane.Kind()
	switch {
	case n < 0:
		for _, kind := range r.Restricted(log.Origin) {
			if !slices.Contains(apart, kind) && r.Withholds(log.Origin, kind, reader) {
				return Mixed
			}
		}
	case n >= len(apart) || !r.setting(log.Origin, apart[n]).ever && !r.signed.Optional.ever(apart[n]):
		return Mixed
	case r.withholdsAnySpelling(log.Origin, apart[n], reader):
		return Omitted
	case !r.Aware(reader): // its release could not read the lane
		return Mixed
	}
	return Given
}

// MayName reports whether some readers may be told how long a log is. That of one kind's lane would show its activity.
func (r *Rules) MayName(log frontier.Log, readers ...string) bool {
	return log.Lane.Kind() < 0 || r.Access(log, readers...) == Given
}

// Listing returns what a network may tell some readers that it holds of one partition: what they may have, and
// its own mixed logs as far as it has not copied them. If it is not whole, no list can give them an import point yet.
func (r *Rules) Listing(network string, held frontier.Frontier, copied func() frontier.Frontier, readers ...string) (listed frontier.Frontier, whole bool) {
	listed, whole = held.Only(func(log frontier.Log) bool { return r.Access(log, readers...) == Given }), true
	if len(listed) == len(held) {
		return listed, true
	}
	own := held.Only(func(log frontier.Log) bool { return log.Origin == network })
	named := slices.DeleteFunc(r.Uncopied(own, copied, readers...), func(span frontier.Span) bool {
		secret := !r.MayName(span.Log, readers...)
		whole = whole && !secret
		return secret
	})
	return listed.Plus(named...), whole
}

// Uncopied returns the spans that are mixed for some readers, and have no copies.
func (r *Rules) Uncopied(own frontier.Frontier, copied func() frontier.Frontier, readers ...string) []frontier.Span {
	mixed := own.Only(func(log frontier.Log) bool { return r.Access(log, readers...) == Mixed })
	if len(mixed) == 0 {
		return nil
	}
	return mixed.Minus(copied())
}

// MayCopy reports whether some of home's logs may ever have been mixed.
func (r *Rules) MayCopy(home string) bool {
	return len(r.Kinds(home)) > 0 || r != nil && r.signed.Optional.Elsewhere
}

// A Copy says that every record of some spans is also in some others, with the same id and stamp.
type Copy struct {
	_        struct{} `cbor:",toarray"`
	From, To []frontier.Span
}

// Copied returns the spans whose copies are held. So the word of a copy that has been lost counts for nothing.
func Copied(copies []Copy, held frontier.Frontier) frontier.Frontier {
	var spans []frontier.Span
	for _, c := range copies {
		if len(held.Lacks(c.To...)) == 0 {
			spans = append(spans, c.From...)
		}
	}
	return frontier.Of(spans)
}
