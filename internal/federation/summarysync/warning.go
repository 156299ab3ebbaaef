package summarysync

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"example.org/entente/internal/format/answer"
	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
)

// A Warning is an entry of a summary that calls for caution, and for which the records held do not stand in.
type Warning struct {
	Fact answer.Key
	verdict.Claim

	last     *verdict.Claim // the newest that is held of its witness's, and may be no later
	matched  bool           // some record that is held may be its own
	outdated bool           // or has ended it
}

// warnings returns a chain's, as far as it can be read. It leaves out those that the chain which now stands has too, if there is one.
// With copied, the records that it lacks have come in copies, except those of kinds that are partial.
func (h *Holder) warnings(c, standing *Chain, copied bool) (all []Warning, err error) {
	key, policy := c.Opening.Key, h.Policy()
	rows, err := h.rowsOf(c)
	found, cleared := map[answer.Key][]Warning{}, map[answer.Key]bool{}
	linked := map[string][]string{} // the things with words on links, and their attributes that have been clear or a hazard
	for fact, entries := range rows {
		rule := policy.Rule(fact.Thing, fact.Attribute)
		for _, e := range entries {
			if said := rule.Read(e.Value); e.Speaks() && (record.IsLink(fact.Attribute) || said.Sense == treaty.NoValue || said.Sense.Warns() || rule.IsListedRestriction(&said) || rule.IsLimit(&said)) {
				found[fact] = append(found[fact], Warning{Fact: fact, Claim: e.Claim})
			}
		}
		if record.IsLink(fact.Attribute) {
			linked[fact.Thing] = nil
		}
	}
	records := picture.New(policy).Partition(key.Partition) // those facts as they will be without any summary
	unread := h.eachRun(h.Logs.Frontier(key.Partition).Spans(), func(run []record.Record) {
		for i := range run {
			fact := answer.Key{Thing: run[i].Thing, Attribute: run[i].Attribute}
			if found[fact] != nil && !record.IsLink(fact.Attribute) {
				records.Apply(run[i : i+1])
			}
			if had, ok := linked[fact.Thing]; ok && !record.IsLink(fact.Attribute) && !slices.Contains(had, fact.Attribute) {
				if sense := policy.Rule(fact.Thing, fact.Attribute).Sense(run[i].Value); sense == treaty.Clear || sense == treaty.Hazard {
					linked[strings.Clone(fact.Thing)] = append(had, strings.Clone(fact.Attribute))
				}
			}
			for k := range found[fact] {
				found[fact][k].meet(verdict.ClaimOf(&run[i]))
				cleared[fact] = cleared[fact] || policy.Rule(fact.Thing, fact.Attribute).Sense(run[i].Value) == treaty.Clear
			}
		}
	})
	if unread != nil {
		return nil, unread
	}
	var later map[answer.Key][]verdict.Entry
	if standing != nil {
		later, _ = h.rowsOf(standing) // what cannot be read bears out nothing
	}
	for fact, some := range found {
		if record.IsLink(fact.Attribute) {
			all = append(all, lostWords(some, later[fact], linked[fact.Thing])...)
			continue
		}
		rule, whole := policy.Rule(fact.Thing, fact.Attribute), copied && !policy.Sharing.Of(fact.Thing).Partial
		live := h.Picture.Partition(key.Partition)
		left, held := records.Fact(policy, fact, picture.Span{Limit: 1})
		var eased, unqueued bool
		if held {
			shown, _ := live.Fact(policy, fact, picture.Span{Limit: 1})
			eased, unqueued = rule.Graded() && rule.Lifts(left.Value, shown.Value), shown.Rank > 0 && left.Rank == 0 && !left.Hazard
		}
		all = append(all, slices.DeleteFunc(some, func(w Warning) bool {
			switch sense := rule.Sense(w.Value); {
			case w.outdated || w.matched && whole || slices.ContainsFunc(later[fact], w.isOrPrecedes):
				return true
			case sense == treaty.NoValue: // a withdrawal or a notice matters only if the fact is less cautious without it
				return w.isHeld(policy) || !eased && !unqueued
			case sense == treaty.Unlisted && !cleared[fact] && (rule.Misfit(w.Value) == nil || !live.HasLinks(fact.Thing)):
				return true // it may be a mere name, and matters only where a clear value could take its place
			default: // whatever has ended the record that is held may not have ended the entry
				return w.isHeld(policy) && (!eased || !rule.Lifts(left.Value, w.Value))
			}
		})...)
	}
	return all, err
}

// lostWords returns a warning with no value on some attributes of a thing, for each word on one of its links that is neither held nor in a later summary.
// Without that word the ids may be joined again, or one may miss the other's hazard. It counts as a ruling, since no report so far answers it.
func lostWords(words []Warning, later []verdict.Entry, attributes []string) (all []Warning) {
	for _, w := range words {
		if w.matched || w.outdated || slices.ContainsFunc(later, w.isOrPrecedes) {
			continue
		}
		w.Value, w.Lineage = record.Value{Kind: record.Withdrawn}, verdict.Ruling
		for _, w.Fact.Attribute = range attributes {
			all = append(all, w)
		}
	}
	return all
}

// meet takes a claim that is held on the warning's fact.
func (w *Warning) meet(c verdict.Claim) {
	if w.outdated = w.outdated || c.Outdates(&w.Claim); !w.isOfStream(&c) || c.Stamp.Earliest > w.Stamp.Latest {
		return
	}
	if w.matched = w.matched || w.fits(&c); w.last == nil || cmp.Or(cmp.Compare(c.Stamp.Latest, w.last.Stamp.Latest), cmp.Compare(c.Seq, w.last.Seq)) > 0 {
		w.last = &c
	}
}

func (w *Warning) isOfStream(c *verdict.Claim) bool {
	return c.Teller.Witness == w.Teller.Witness && c.Lineage == w.Lineage && c.Stamp.Era == w.Stamp.Era
}

// fits reports whether a claim of its stream, which does not start after it, may be the one that it stands for.
func (w *Warning) fits(c *verdict.Claim) bool {
	return c.Value == w.Value && c.Stamp.Earliest >= w.Stamp.Earliest
}

// isHeld reports whether its witness's newest record fits it, and ends in its grain.
func (w *Warning) isHeld(policy *verdict.Policy) bool {
	return w.last != nil && w.fits(w.last) && int64(w.last.Stamp.Latest)+policy.GrainTicks() > int64(w.Stamp.Latest)
}

// isOrPrecedes reports whether an entry of a later summary is the warning's own, or has ended it.
func (w *Warning) isOrPrecedes(e verdict.Entry) bool {
	return e.Marks.IsClaim() && (w.isOfStream(&e.Claim) && e.Value == w.Value && e.Stamp == w.Stamp && e.Ref == w.Ref || e.Outdates(&w.Claim))
}

// rowsOf returns the entries of each fact, after all of a chain's patches that can be read.
func (h *Holder) rowsOf(c *Chain) (rows map[answer.Key][]verdict.Entry, err error) {
	rows = map[answer.Key][]verdict.Entry{}
	for _, l := range c.links {
		body, why := h.bodyOf(l)
		if err = cmp.Or(err, why); why != nil {
			continue
		}
		reader := body.Read()
		for t := reader.Next(); t != nil; t = reader.Next() {
			for _, row := range t.Rows {
				fact := answer.Key{Thing: t.Name, Attribute: row.Attribute}
				entries, unfit := row.Apply(rows[fact])
				if unfit != nil {
					entries = append(rows[fact], row.Entries...)
				}
				rows[fact] = slices.Clone(entries)
			}
		}
	}
	return rows, err
}

func (h *Holder) bodyOf(l link) (*format.Rows, error) {
	p, err := h.files.read(l.place)
	if err != nil {
		return nil, err
	}
	return p.Rows()
}

// Doubt returns the record by which home keeps a warning in sight. It has the same id whichever replica makes it.
// It has the entry's class and time, so that what would have set the entry aside ends it too.
func (w *Warning) Doubt(policy *verdict.Policy, home string, now timeline.Reading) record.Record {
	origin, level := w.Teller.Network, ""
	class, _ := policy.Counts(w.Teller)
	if member := policy.Treaty.Member(home); member != nil {
		for _, l := range member.Levels {
			// A bulletin may speak for a higher class than its teller's.
			if level = l.Name; l.Class >= int(class) && w.Lineage != verdict.Ruling && w.Lineage != verdict.Bulletin {
				break
			}
		}
	} else {
		level = topLevel(policy.Earlier, home)
	}
	stamp := record.Stamp{Era: now.Era, Earliest: record.NoEarliest, Latest: timeline.TickAtOrAfter(now.Latest)}
	if w.Lineage != verdict.Ruling && w.Lineage != verdict.Repeat { // which no report so far has set aside
		stamp.Latest = min(stamp.Latest, max(0, policy.Order.Translate(origin, w.Stamp, timeline.EraKey{Network: home, Era: now.Era}).Latest))
	}
	return record.Record{
		Thing: w.Fact.Thing, Attribute: w.Fact.Attribute, Value: w.Value, Confidence: record.Doubt, ObservedAt: record.NoReading, Stamp: stamp,
		Teller: record.Intern(home, verdict.ProxySource+origin, record.JoinBoot("1", verdict.ProxyWitness(&w.Claim)), w.Teller.Authority, level),
		Seq:    uint64(crc32.ChecksumIEEE(fmt.Append(nil, w.Stamp, w.Teller.WitnessName))),
		Extra:  &record.Extra{Note: fmt.Sprintf("A summary that %s signed had this from its source %q. The report itself had not come when the summary ended.", origin, w.Teller.Source)},
	}
}

// topLevel returns the highest that a network had when it was last a member.
func topLevel(treaties []*treaty.Treaty, network string) (level string) {
	for _, t := range treaties {
		if member := t.Member(network); member != nil && len(member.Levels) > 0 {
			level = member.Levels[len(member.Levels)-1].Name
		}
	}
	return level
}
