package picture

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A lodger is what a host's memo has for another id of its group, besides the host's own rows and place.
type lodger struct {
	id      string
	label   uint64 // of its claims, as the host saw them
	elected bool   // the host was
	totals  Totals
	memo    packedText
}

func (l *lodger) appendTo(b []byte) []byte {
	return appendText(l.totals.appendTo(append(appendBits(appendText(b, l.id), l.label), mark(l.elected, 1))), string(l.memo))
}

// lodgerAmong returns that of an id, and whether there is one.
func lodgerAmong(lodgers packedText, id string) (lodger, bool) {
	for lodgers != "" {
		if l := (lodger{lodgers.text(), lodgers.bits(), lodgers.number() != 0, lodgers.totals(), packedText(lodgers.text())}); l.id == id {
			return l, true
		}
	}
	return lodger{}, false
}

// readHosts shows look the verdicts as they stand, if the hosts among them have been judged under the policy of the read.
func (p *Partition) readHosts(look func(d *verdictSet, generation uint64) error) (at Labels) {
	p.open()
	p.mu.Lock()
	d, generation := p.verdictSet, p.generation.Load()
	defer release(hold(d.verdictRuns))
	p.mu.Unlock()
	err := errGroupsLost
	if d.Groups.Agendas[Claims].under(p.edition().fingerprint) {
		err = look(d, generation)
	}
	p.mend(generation, err)
	p.note(err)
	return Labels{Next: Watermark{p.picture.life, generation, d.Groups.Amended}}
}

// hostLabels is Labels for HostRows.
func (p *Partition) hostLabels(after Watermark) (l Labels) {
	l.Next = p.readHosts(func(d *verdictSet, generation uint64) error {
		l.All = after.Life != p.picture.life || after.Generation != generation
		memos := sweeps(withMemos(slices.DeleteFunc(slices.Clone(d.verdictRuns), func(s *verdictRun) bool { return !l.All && s.Amended <= after.Count }), d.Groups.Some))
		memos.Seek(run.Key{})
		for c := memos.Least(); c != nil; c = memos.After(c) {
			if c.Key.Attribute == record.LinkPrefix && (c.Label != 0 || !l.All) {
				l.add(c.Key.Thing, c.Label)
			}
		}
		return memos.Close()
	}).Next
	return l
}

// packRows is Pack for HostRows. A thing that has no lodgers has no parts.
func (p *Partition) packRows(all *PackedBatch, things []string, room int) Labels {
	return p.readHosts(func(d *verdictSet, _ uint64) error {
		cursors := sweeps(d.verdictRuns)
		for i := 0; i < len(things) && (i == 0 || all.Size() < room); i++ {
			m := all.begin(things[i])
			eachEntryOf(cursors, m.Thing, func(c *run.Cursor) {
				kind, body := ofRow, c.Body()
				if !c.Key.Fact {
					kind = ofChoice
				} else if c.Key.Attribute == record.LinkPrefix {
					kind, m.Label, body = ofMemo, c.Label, lodgersAt(c)
				}
				if c.Size() > 0 {
					m.add(packedPart{attribute: c.Key.Attribute, Clip: all.clips.Add(c, body), kind: kind})
				}
			})
			if m.Label == 0 {
				m.to = m.from
			}
			all.Copies = append(all.Copies, m)
		}
		return cursors.Close()
	})
}

// hasRowsOf reports whether a thing has taken those of a copy.
func (l *ledger) hasRowsOf(host *Packed) bool {
	return l.lodges && l.basis == host.Label && l.host() == host.Thing
}

// lodgeAtOnce gives some things the new rows of the hosts whose rows they have. It returns the needs that are left.
func (w *amender) lodgeAtOnce(e *edition, needs []need) (left []need, _ error) {
	if !w.Groups.Agendas[Claims].under(e.fingerprint) {
		return needs, nil
	}
	evaluator, agenda := newGroupEvaluator(e.policy, nil, nil), &w.Groups.Agendas[HostRows]
	defer evaluator.close()
	slices.SortFunc(needs, func(a, b need) int { return strings.Compare(a.thing, b.thing) })
	var was storedMemo
	for i, n := range needs {
		if i == 0 || n.thing != needs[i-1].thing {
			was = w.memoOf(n.thing)
		}
		taken := was.hasRowsOf(n.Packed)
		if evaluator.Reset(); !taken && was.lodges && was.host() == n.Thing {
			a, kept, given := evaluator.lodge(n.thing, n.Packed, was.wants)
			if taken = given && kept.elected == was.elected; taken {
				w.amend(&a, was, kept)
				agenda.Mixed = !agenda.under(e.fingerprint)
			}
		}
		if n.isTaken = n.isTaken || taken; !taken {
			left = append(left, n)
		}
	}
	return left, evaluator.Err()
}

// lodge returns the Amendment that a host's rows give a thing that wants only those, the thing's ledger, and whether they give one.
func (e *groupEvaluator) lodge(thing string, host *Packed, wants packedText) (a Amendment, kept ledger, given bool) {
	parts := host.parts()
	kept = ledger{hosted: true, lodges: true, basis: host.Label, wants: wants}
	a.rows = e.rows.take(len(parts))
	for i := range parts {
		switch body := e.Body(&host.batch.clips, parts[i].Clip); parts[i].kind {
		case ofMemo:
			var l lodger
			l, given = lodgerAmong(asText(body.Bytes()), thing)
			a.Thing, a.totals, a.memo = thing, l.totals, append(e.memos.take(len(l.memo)), l.memo...)
			kept.heard, kept.elected = l.label, l.elected
		case ofChoice:
			a.place.readFrom(body)
		case ofRow:
			e.row.readFrom(body)
			a.rows = append(a.rows, amendedRow{attribute: parts[i].attribute, outcome: e.row.outcome, authorities: e.names.clone(e.row.authorities)})
		}
	}
	return a, kept, given
}

// rowsLabel returns a hash of all that a host's lodgers take from it, or zero if it has none.
func rowsLabel(a *Amendment, lodgers packedText) uint64 {
	if lodgers == "" {
		return 0
	}
	h := mix(mix(xxh3.HashString(string(lodgers)), a.place.hash("")), (&choice{a.place.shared, a.place.shared}).hash(""))
	for i := range a.rows {
		h = mix(mix(h, xxh3.HashString(a.rows[i].attribute)), a.rows[i].label())
	}
	return cmp.Or(run.Kept(fold(h)), 1<<63)
}
