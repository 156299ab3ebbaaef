package run

import (
	"math"
	"sort"
)

// pages are a section of a run's index, or its list of sections. They have no pointers for the collector to follow.
type pages struct {
	all   []page // and one after the last
	names string // the thing and attribute of each one's first key
}

type page struct {
	sum   uint64
	at    int
	name  uint32 // its place in names
	thing uint32 // twice the length of that, plus 1 for a fact
}

// A pagesBuilder makes pages.
type pagesBuilder struct {
	all   []page
	names []byte
}

func newPagesBuilder(n int) *pagesBuilder {
	const usualName = 48
	return &pagesBuilder{make([]page, 0, n+1), make([]byte, 0, n*usualName)}
}

// addKey adds a page that begins with the next key of an index.
func (b *pagesBuilder) addKey(in *Reader) *page {
	thing, name := in.Bytes(), uint32(len(b.names))
	if b.names = append(append(b.names, thing...), in.Word()...); len(b.names) >= math.MaxInt32 {
		in.fail()
	}
	b.all = append(b.all, page{name: name, thing: 2*uint32(len(thing)) + uint32(bit(in.Byte() == 1, 1))})
	return &b.all[len(b.all)-1]
}

// finish takes the offset at which the last page ends.
func (b *pagesBuilder) finish(end int) *pages {
	return &pages{append(b.all, page{at: end, name: uint32(len(b.names))}), string(b.names)}
}

// readPages reads the entries of so many pages, of which the first lies at an offset.
func readPages(in *Reader, n, at int) *pages {
	b := newPagesBuilder(n)
	for range n {
		p, e := b.addKey(in), in.extent(at)
		p.sum, p.at, at = e.Sum, at, at+e.Size
	}
	return b.finish(at)
}

// skipPage passes over a page's entry, and returns the size of the page.
func skipPage(in *Reader) int {
	in.Bytes()
	in.Word()
	in.Byte()
	return in.extent(0).Size
}

func (x *pages) len() int { return len(x.all) - 1 }

func (x *pages) size() int { return 24*len(x.all) + len(x.names) }

// first returns the key with which a page begins.
func (x *pages) first(i int) Key {
	p := &x.all[i]
	attribute := p.name + p.thing/2
	return Key{x.names[p.name:attribute], x.names[attribute:x.all[i+1].name], p.thing&1 != 0}
}

func (x *pages) extent(i int) extent {
	return extent{At: x.all[i].at, Size: x.all[i+1].at - x.all[i].at, Sum: x.all[i].sum}
}

// after returns the first page, from one on, that begins after a key.
func (x *pages) after(from int, key Key) int {
	if from >= x.len() || x.first(from).Compare(key) > 0 {
		return from
	}
	return from + 1 + sort.Search(x.len()-from-1, func(i int) bool { return x.first(from+1+i).Compare(key) > 0 })
}
