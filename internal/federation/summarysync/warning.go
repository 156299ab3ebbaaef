package summarysync

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"

	"example.org/entente/internal/format/answer"
	format "example.org/entente/internal/format/summary"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
	"example.org/entente/internal/model/verdict"
	"example.org/entente/internal/storage/picture"
)

// A Warning is an entry of a summary that no record held bears out, or a word that the entry did more than its value says.
type Warning struct {
	Fact answer.Key
	verdict.Claim
	timeless bool // no report so far has set it aside
}

// warnings returns a chain's, as far as it can be read. It leaves out those that the chain which now stands has too, if there is one.
// With copied, the records that it lacks have come in copies, except those of kinds that are partial.
func (h *Holder) warnings(c, standing *Chain, copied bool) (all []Warning, err error) {
	key, now := c.Opening.Key, h.basis(c.Opening.Key.Origin)
	rows, err := h.rowsOf(c)
	things := map[string]*remains{}
	for fact := range rows {
		if things[fact.Thing] == nil {
			things[fact.Thing] = &remains{facts: map[string]*remnant{}}
		}
		things[fact.Thing].linked = things[fact.Thing].linked || record.IsLink(fact.Attribute)
	}
	unread := h.eachRun(h.Logs.Frontier(key.Partition).Spans(), func(run []record.Record) {
		for i := range run {
			if t := things[run[i].Thing]; t != nil {
				t.take(&run[i], key.Origin, now.policy)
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
	judge, live := new(verdict.Judge), h.Picture.Partition(key.Partition)
	outdated := slices.ContainsFunc(c.links, func(l link) bool { return !now.suffices(l.basis) })
	for fact, entries := range rows {
		l := loss{
			policy: now.policy, rule: now.policy.Rule(fact.Thing, fact.Attribute), fact: fact, thing: things[fact.Thing], held: things[fact.Thing].of(fact.Attribute),
			row: entries, later: later[fact], whole: copied && !now.policy.Sharing.Of(fact.Thing).Partial, outdated: outdated,
			overdue: func() bool {
				shown, _ := live.Fact(now.policy, fact, picture.Span{Limit: 1})
				return shown.Overdue
			},
		}
		all = append(all, l.warnings(judge)...)
	}
	return all, err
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
	if !w.timeless {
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
