package importer

import (
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"entente/internal/answer"
	"entente/internal/record"
	"entente/internal/treaty"
)

// Two loaders of one feed may have different crosswalks, so a thing that a file seems to lack may be in it under another name.

// rowsByName finds a file's values outside the share in hand. It reads a partition when that is first asked for.
type rowsByName struct {
	mu         sync.Mutex
	partitions [record.Partitions]map[answer.Key]*statement
}

// rowOf returns the file's word on a fact, or nil.
func (p *pass) rowOf(key answer.Key) (*statement, error) {
	p.byName.mu.Lock()
	defer p.byName.mu.Unlock()
	n := int(record.PartitionOf(key.Thing))
	if p.byName.partitions[n] == nil {
		statements, err := p.load(share{first: n, last: n})
		if err != nil {
			return nil, err
		}
		found := map[answer.Key]*statement{}
		for rows := range runs(statements, sameFact) {
			if s := *rows[p.newestOf(rows)]; !s.Withdrawn {
				s.Location, s.Note = nil, "" // they take most of the memory
				found[answer.Key{Thing: s.Thing, Attribute: s.Attribute}] = &s
			}
		}
		p.byName.partitions[n] = found
	}
	return p.byName.partitions[n][key], nil
}

// narrow keeps a fact's going within what the mapping can speak of. If it cannot go, it returns what to do instead.
// On another loader's thing that the mapping could not have named, warnings stand, and other values end in no all-clear.
// Any value follows a more cautious row, since to withdraw it would uncover what others said before it.
// A partner's crosswalk is its own, so its things are never closed. To withdraw a restriction or a limit is to lift it,
// so that follows its row wherever that is more cautious, and goes only with a row that it has followed, or if the list closes the thing.
// The loader's own former name for a thing goes, unless its row is more cautious than that would say, or is a restriction or a number
// whose id the crosswalk has lost. A crosswalk that gives the id another name has been corrected.
func (d *decision) narrow() (instead *Report, _ error) {
	stands := &Report{beyond: slices.ContainsFunc(d.history.Standing, func(l answer.Listing) bool { return !seq(l.Seq).gone() && l.Value.Kind != record.Withdrawn })}
	if !d.scope.Reads(d.Attribute) {
		return stands, nil
	}
	for _, l := range d.history.Standing {
		switch sense := d.rule.Sense(l.Value); {
		case d.scope.Names(d.Thing, l.ID != ""):
		case l.List.Mine && !l.Followed:
			row, _, err := d.ownRow(l.ID)
			if err != nil {
				return stands, err
			} else if row != nil && (d.graver(row.Value, d.value) || d.Withdrawn && isLost(l.ID, row) && !d.rule.AllClear(row.Value)) {
				return d.follow(*row, l.ID, false, stands), nil
			} else if isLost(l.ID, row) {
				d.original = citeRow(l.ID, false)
			}
		case sense.Warns():
			return stands, nil
		case !l.Partners && d.rule.Sense(d.value).Warns() && !l.Followed:
		case d.rule.AllClear(l.Value), l.Value.Kind == record.Withdrawn && l.ID != "":
			row, _, err := d.ownRow(l.ID)
			if err != nil {
				return stands, err
			} else if row != nil && (d.graver(row.Value, l.Value) || d.rule.Restricts(row.Value)) {
				return d.follow(*row, l.ID, true, stands), nil
			} else if isLost(l.ID, row) {
				d.original = citeRow(l.ID, true)
			}
			d.say(record.Value{Kind: record.Withdrawn})
		case sense == treaty.Clear:
			row, known, err := d.ownRow(l.ID)
			if !known || err != nil {
				return stands, err
			} else if row != nil {
				return d.follow(*row, l.ID, true, stands), nil
			} else if matched := l.Followed && l.List.Mine; !matched && (l.Partners || !d.closesThing()) {
				return stands, nil // the other's ids may be of another column
			}
			fallthrough
		default:
			d.say(record.Value{Kind: record.Withdrawn})
		}
	}
	return nil, nil
}

// closesThing reports whether the thing's going is a hazard in some other fact that the feed has reported.
func (d *decision) closesThing() bool {
	return slices.ContainsFunc(d.scope.Attributes(), func(name string) bool {
		return name != d.Attribute && d.facts[answer.Key{Thing: d.Thing, Attribute: name}] != nil &&
			d.treaty.Rule(record.KindOf(d.Thing), name).Sense(d.mapping.Gone(name)) == treaty.Hazard
	})
}

// ownRow returns the file's word in the row that a claim came from, or nil. The claim cites an id if a crosswalk replaced it.
func (d *decision) ownRow(id string) (_ *statement, known bool, _ error) {
	name, known := d.scope.NameOf(d.Thing, id)
	if !known {
		return nil, false, nil
	}
	row, err := d.rowOf(answer.Key{Thing: name, Attribute: d.Attribute})
	return row, true, err
}

// follow returns the report of a row's value under the decision's name, if that is more cautious than all that stands there.
func (d *decision) follow(row statement, id string, anothers bool, otherwise *Report) *Report {
	if slices.ContainsFunc(d.history.Standing, func(l answer.Listing) bool { return l.Value.Kind != record.Withdrawn && !d.graver(row.Value, l.Value) }) {
		return otherwise
	}
	row.Thing, row.HomeOnly, row.Cites = d.Thing, d.HomeOnly, citeRow(id, anothers)
	d.sameThing = nil
	return new(d.row(&row, d.history))
}

// isLost reports whether a crosswalk had replaced an id whose row is still listed, and the loader's lacks it.
// What then goes cites the id, so that a later list can find the row.
func isLost(id string, row *statement) bool { return id != "" && row != nil && len(row.Cites) == 0 }

// citeRow returns the items, as JSON, that tie a report to a row which the mapping names otherwise.
func citeRow(id string, anothers bool) (items []byte) {
	if id != "" {
		items, _ = jsontext.AppendQuote(nil, answer.IDCite+id) // it was read from JSON
	}
	if anothers {
		if id != "" {
			items = append(items, ',')
		}
		items, _ = jsontext.AppendQuote(items, answer.FollowedCite)
	}
	return items
}
