package run

import (
	"math"
	"sort"
)

// pages are a run's index. A store has over a million, so they are small, and have no pointers for the collector to follow.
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

func readPages(in *Reader) pages {
	n := in.Number()
	if n > uint64(in.end-in.at) {
		in.fail()
		n = 0
	}
	all, names, at := make([]page, n+1), make([]byte, 0, in.end-in.at), 0
	for i := range all[:n] {
		p, thing := &all[i], in.Bytes()
		p.name, names = uint32(len(names)), append(append(names, thing...), in.Word()...)
		p.thing = 2*uint32(len(thing)) + uint32(bit(in.Byte() == 1, 1))
		e := in.extent(at)
		if p.sum, p.at, at = e.Sum, at, at+e.Size; len(names) >= math.MaxInt32 {
			in.fail()
			return pages{all: all[n:]}
		}
	}
	all[n] = page{at: at, name: uint32(len(names))}
	return pages{all, string(names)}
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
