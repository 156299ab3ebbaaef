package picture

import (
	"errors"
	"strings"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/record"
	"example.org/entente/internal/storage/run"
)

// A Bookmark says how far OddNames has read a partition. Its zero value is the start.
type Bookmark struct {
	Life       uint64 // the Picture that it means something to
	Serial     uint64 // every claim up to this has been read
	Generation uint64 // of the partition when it was last read
	// While a longer stretch is being read: the serial at which it ends, and the next thing.
	Until uint64
	Thing string
}

// Life returns that of the bookmarks which this picture gives.
func (p *Partition) Life() uint64 { return p.picture.life }

// OddNames returns the keys with odd attributes, and any others that also accepts, among those
// that came after a bookmark. If also is nil, the others are one of each thing that is odd.
// It reads a bounded stretch at a time, and does not wait for records that the partition has yet to pull,
// unless it has been emptied since the bookmark, and so has lost what its caller had pulled.
func (p *Partition) OddNames(from Bookmark, also func(answer.Key) bool) (keys []answer.Key, next Bookmark) {
	const stretch = 4096
	if from.Life != p.picture.life {
		from = Bookmark{}
	}
	if p.open(); p.lastSerial() == from.Serial {
		return nil, from
	}
	from.Life = p.picture.life
	p.note(p.attempt(func() (err error) {
		keys, next = nil, from
		among := (*run.Table).OddRows
		if also != nil {
			among = (*run.Table).Rows
		}
		if p.generation.Load() != from.Generation {
			if next.Generation, err = p.catchUp(); err != nil {
				return err
			}
		}
		s, err := p.snapshotOf(next.Generation, (*run.Run).Scan, func() []run.Row {
			return p.recentWhere(among, func(row *run.Row) bool {
				return row.Serial > from.Serial && row.Key.Thing >= from.Thing
			})
		})
		if err != nil {
			return err
		}
		defer s.close()
		err = s.lead(run.Key{Thing: from.Thing}, func(l *layer) (bool, error) {
			if l.Serial <= from.Serial || also != nil {
				return l.Serial > from.Serial, nil
			}
			return l.HasOddNames()
		})
		if from.Until == 0 {
			next.Until = s.serial
		}
		var last []byte
		for key, ok := s.next(); ok && err == nil; key, ok = s.next() {
			first, name := key.Thing != string(last), answer.Key{Thing: key.Thing, Attribute: key.Attribute}
			if first {
				if last = append(last[:0], key.Thing...); len(keys) >= stretch {
					next.Thing = string(last)
					return s.cursors.Err()
				}
			}
			if record.IsLink(key.Attribute) { // it spells another id, and has no twins
				name.Attribute = ""
			}
			if also == nil && first && record.IsOdd(key.Thing) || name.Attribute != record.FoldName(name.Attribute) || also != nil && also(name) {
				keys = append(keys, answer.Key{Thing: string(last), Attribute: strings.Clone(name.Attribute)})
			}
			s.pass(key)
		}
		next = Bookmark{Life: next.Life, Serial: next.Until, Generation: next.Generation}
		return errors.Join(err, s.cursors.Err())
	}))
	return keys, next
}

func (p *partition) lastSerial() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.serial
}

// Holds reports whether anything was reported on a fact or, if the key has no attribute, on a thing.
func (p *Partition) Holds(key answer.Key) (held bool) {
	p.note(p.keys(thingFrom(key.Thing, key.Attribute), func(s *snapshot, at run.Key) (bool, error) {
		held = s.label(at) != 0 && (key.Attribute == "" || at.Attribute == key.Attribute)
		return !held && key.Attribute == "", s.cursors.Err()
	}))
	return held
}

// Label returns a number that changes with the records of a thing. It decodes none.
func (p *Partition) Label(thing string) (label uint64) {
	p.note(p.keys(thingFrom(thing, ""), func(s *snapshot, at run.Key) (bool, error) {
		label += s.label(at)
		return true, s.cursors.Err()
	}))
	return label
}

// HasWitness reports whether a teller's witness has a claim on a fact, in any boot.
func (p *Partition) HasWitness(key answer.Key, teller *record.Teller) bool {
	return p.sessionsOf(key, teller).witnesses[teller.Witness]
}

// HighestSeq returns the highest number under which a teller's session has reported on a fact.
func (p *Partition) HighestSeq(key answer.Key, teller *record.Teller) (seq uint64, reported bool) {
	for _, c := range p.sessionsOf(key, teller).claims[teller.Session] {
		seq, reported = max(seq, c.Seq), true
	}
	return seq, reported
}
