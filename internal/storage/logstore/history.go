package logstore

import (
	"slices"
	"sort"
	"strings"

	"example.org/entente/internal/format/block"
	"example.org/entente/internal/model/frontier"
	"example.org/entente/internal/model/record"
)

// History returns each observation of a thing once, under its narrowest stamp.
func (l *Ledger) History(thing string) ([]record.Record, error) {
	all, err := l.Histories([]string{thing})
	return all[thing], err
}

// Histories is History for things of one partition, all private or none, given in
// order and once each. It reads each block once, however many they are.
func (l *Ledger) Histories(things []string) (map[string][]record.Record, error) {
	if len(things) == 0 {
		return nil, nil
	}
	defer l.readers.enter()()
	pieces, tail, err := l.Marks(record.PartitionOf(things[0])).readable(lanesOf(things[0]), things)
	if err != nil {
		return nil, err
	}
	all := make(map[string][]record.Record, len(things))
	take := func(run []record.Record) bool {
		if i, wanted := slices.BinarySearch(things, run[0].Thing); wanted {
			all[things[i]] = append(all[things[i]], run...)
		}
		return true
	}
	sought := make([]thingSet, len(things))
	for i, thing := range things {
		sought[i] = thingSetOf(thing)
	}
	pieces = slices.DeleteFunc(pieces, func(p *piece) bool { return !slices.ContainsFunc(sought, thingSet(p.things.Load()).mayHave) })
	if len(things) == 1 && len(pieces) >= worthRecollecting && pieces[0].span.Log.Lane == frontier.Private {
		records, err := l.recollect(pieces, things[0])
		if pieces = nil; err != nil {
			return nil, err
		} else if len(records) > 0 {
			take(records)
		}
	}
	for _, p := range pieces {
		if err := l.selectOf(p, things, take); err != nil {
			return nil, err
		}
	}
	for _, s := range tail {
		if len(s.Records) < 8*len(things) {
			s.Each(take)
			continue
		}
		for _, thing := range things {
			if run := about(s, thing); len(run) > 0 {
				take(run)
			}
		}
	}
	for thing, records := range all {
		all[thing] = record.Distinct(records)
	}
	return all, nil
}

// selectOf gives take what a piece has about some things, and perhaps about others. It notes the things of a small piece, if they were not known.
func (l *Ledger) selectOf(p *piece, things []string, take func([]record.Record) bool) error {
	b, err := l.read(p)
	if err != nil {
		return err
	} else if p.things.Load() != 0 || p.span.Len() >= ManyRecords {
		return b.Select(things, take)
	}
	var all thingSet
	if err = b.Each(func(run []record.Record) bool { all |= thingSetOf(run[0].Thing); take(run); return true }); err == nil {
		p.things.Store(uint64(all))
	}
	return err
}

// lanesOf accepts the logs in which a thing can be.
func lanesOf(thing string) func(frontier.Log) bool {
	private := strings.HasPrefix(thing, block.PrivatePrefix)
	return func(l frontier.Log) bool { return private == (l.Lane == frontier.Private) }
}

func about(s *block.Set, thing string) []record.Record {
	from := sort.Search(len(s.Records), func(i int) bool { return s.Records[i].Thing >= thing })
	to := sort.Search(len(s.Records), func(i int) bool { return s.Records[i].Thing > thing })
	return s.Records[from:to]
}

// Scan yields the History of each thing of a partition whose name sorts after
// after, in order of name. It yields only private things if after is one, and
// otherwise none.
func (l *Ledger) Scan(p record.Partition, after string, yield func(run []record.Record) bool) error {
	return l.scan(p, after, ^kinds(0), yield)
}

// scan passes over the pieces that have none of some kinds.
func (l *Ledger) scan(p record.Partition, after string, wanted kinds, yield func(run []record.Record) bool) error {
	leave := l.readers.enter()
	held := &l.partitions[p]
	held.mu.Lock()
	parts := held.partsWhere(lanesOf(after))
	held.mu.Unlock()
	feeds, err := l.feedsOf(slices.DeleteFunc(parts, func(p part) bool { return !p.mayHave(wanted) }))
	if leave(); err != nil {
		return err
	}
	return eachThing(feeds, after, func(run []record.Record) bool { return yield(record.Distinct(run)) })
}

// Receipts gives take a receipt from every block that mentions a thing, until it fails. It holds one block at a time.
func (l *Ledger) Receipts(thing string, take func(block.Receipt) error) error {
	defer l.readers.enter()()
	pieces, tail, err := l.Marks(record.PartitionOf(thing)).readable(lanesOf(thing), []string{thing})
	if err != nil {
		return err
	}
	prove := func(b *block.Block) error {
		r, err := b.Receipt(thing)
		if err != nil || r == nil {
			return err
		}
		return take(*r)
	}
	for _, p := range pieces {
		b, err := l.read(p)
		if err == nil {
			err = prove(b)
		}
		if err != nil {
			return err
		}
	}
	for _, s := range tail {
		if len(about(s, thing)) > 0 {
			if err := prove(l.sealed(*s)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l *Ledger) sealed(s block.Set) *block.Block {
	b := s.Pack()
	// Covering the packing too costs a link 70 bytes, which a small block does not earn back.
	if len(s.Records) >= ManyRecords {
		b.Seal = s.SignPacked(l.Signer, b.Body)
	} else {
		b.Seal = s.Sign(l.Signer)
	}
	return &b
}
