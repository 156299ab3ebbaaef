package fileimport

import (
	"slices"
	"sync"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
)

// Two loaders of one feed may have different crosswalks, so a thing that a file seems to lack may be in it under another name.

// rowsByName finds a file's values outside the share in hand. It reads a partition when that is first asked for.
type rowsByName struct {
	mu         sync.Mutex
	partitions [record.Partitions]map[answer.Key]record.Value
}

// rowOf returns the file's word on a fact. If it has no row, that is the value of what has gone.
func (p *pass) rowOf(key answer.Key) (_ record.Value, listed bool, _ error) {
	p.byName.mu.Lock()
	defer p.byName.mu.Unlock()
	n := int(record.PartitionOf(key.Thing))
	if p.byName.partitions[n] == nil {
		statements, err := p.inForce(share{first: n, last: n})
		if err != nil {
			return record.Value{}, false, err
		}
		found := map[answer.Key]record.Value{}
		for rows := range runs(statements, sameFact) {
			found[answer.Key{Thing: rows[0].Thing, Attribute: rows[0].Attribute}] = valueOf(rows[p.newestOf(rows)])
		}
		p.byName.partitions[n] = found
	}
	if v, listed := p.byName.partitions[n][key]; listed {
		return v, true, nil
	}
	return p.mapping.Gone(key.Attribute), false, nil
}

// isBeyond reports whether the mapping could not have given a fact that the file lacks. Its value then stands, since to
// withdraw it may lift it. But no list may ever name it again, so it is doubted: with the file's word for its id
// if that differs, and otherwise with null. A partner's crosswalk is its own, so a row that agrees with it is no cause.
func (d *decision) isBeyond() (beyond bool, _ error) {
	if d.options.Replace {
		return false, nil
	}
	null := record.Value{Kind: record.Withdrawn}
	isListed := func(l answer.Listing) bool { return !seq(l.Seq).gone() && l.Value != null }
	beyond = !d.scope.Reads(d.Attribute)
	for _, l := range d.standing {
		if !d.scope.Reads(d.Attribute) || d.scope.Names(d.Thing, l.ID != "") {
			continue
		}
		name, known := d.scope.NameOf(d.Thing, l.ID)
		v, inFile, err := d.rowOf(answer.Key{Thing: name, Attribute: d.Attribute})
		if err != nil {
			return false, err
		}
		// The loader's own name goes with its row, or when its crosswalk gives another, unless that would make light of the row.
		if lost := l.ID != "" && !d.scope.Names(name, true); l.List.Mine && (!inFile || !lost && !d.graver(v, d.mapping.Gone(d.Attribute))) {
			continue
		}
		tied := isListed(l) || inFile && v != null && (d.graver(v, l.Value) || l.ID != "" && d.rule.Lifts(l.Value, v))
		if beyond = true; v == l.Value && !l.Partners {
			v = null
		}
		// A doubt ends no other, so only a more cautious one is added.
		covered := slices.ContainsFunc(d.said, func(o answer.Listing) bool { return o.Doubt && o.Value != l.Value && !d.rule.Lifts(o.Value, v) })
		if v != l.Value && tied && (known || !l.Partners) && !covered && d.place(&l) != later {
			d.doubt(v)
		}
	}
	d.beyond = beyond && slices.ContainsFunc(d.standing, isListed)
	return beyond, nil
}
