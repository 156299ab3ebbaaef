package summary

import (
	"slices"
	"strings"

	"example.org/entente/internal/format/arith"
)

// A speller codes texts of one sort, such as the names of things. Most are a pattern that has come
// before, with other numbers in it. The rest are spelt out, as what they add to the text before.
type speller struct {
	last     string
	patterns []*pattern // the most recent first
	rank     ladder     // one more than a place among them, or 0 for none
	numbers  [mostNumbers][mostDigits + 1]*numberModel

	shared  arith.Number
	ends    [places][sorts]arith.Bit
	inPlace [places][sorts]*[256]arith.Bit
}

const (
	mostPatterns = 64
	mostNumbers  = 4
	mostDigits   = 18
	longestName  = 256 // no longer text has a pattern
	places       = 48
	sorts        = 3
)

// A pattern is a text with each of its digits made a 0, and the numbers that it last had.
type pattern struct {
	text    string
	numbers []numeral
}

type numeral struct {
	at, digits int
	value      uint64
}

type numberModel struct {
	same, near [2]arith.Bit // by whether the number before it in the text changed
	step       arith.Number
	value      [64]arith.Bit
}

var powers = func() (p [mostDigits + 1]uint64) {
	p[0] = 1
	for i := range mostDigits {
		p[i+1] = 10 * p[i]
	}
	return p
}()

func isDigit(b byte) bool { return b-'0' <= 9 }

// parse appends a text's pattern and its numbers to some buffers, or returns false if it has no pattern.
func parse(s string, text []byte, numbers []numeral) ([]byte, []numeral, bool) {
	if len(s) > longestName {
		return nil, nil, false
	}
	text = append(text, s...)
	for i, b := range text {
		if !isDigit(b) {
			continue
		}
		if i == 0 || text[i-1] != '0' || numbers[len(numbers)-1].digits == mostDigits {
			if len(numbers) == mostNumbers {
				return nil, nil, false
			}
			numbers = append(numbers, numeral{at: i})
		}
		n := &numbers[len(numbers)-1]
		text[i], n.digits, n.value = '0', n.digits+1, 10*n.value+uint64(b-'0')
	}
	return text, numbers, true
}

// text codes a text.
func (b *body) text(m *speller, s string) string {
	var buf [longestName]byte
	var room [mostNumbers]numeral
	text, numbers, rank := buf[:0], room[:0], -1
	if !b.decoding {
		var ok bool
		if text, numbers, ok = parse(s, text, numbers); ok {
			rank = slices.IndexFunc(m.patterns, func(p *pattern) bool { return p.text == string(text) })
		}
	}
	var p *pattern
	if rank = b.small(&m.rank, rank+1) - 1; rank < 0 {
		m.last = b.spell(m, s)
		text, numbers, ok := parse(m.last, buf[:0], room[:0])
		if !ok {
			return m.last
		}
		p, rank = &pattern{string(text), slices.Clone(numbers)}, min(len(m.patterns), mostPatterns-1)
		m.patterns = append(m.patterns[:rank], p)
	} else if p = at(m.patterns, rank); p == nil {
		b.fail("no such pattern")
		return ""
	} else {
		m.last = b.fill(m, p, numbers, s)
	}
	copy(m.patterns[1:], m.patterns[:rank])
	m.patterns[0] = p
	return m.last
}

// fill codes the numbers of a text that has a known pattern.
func (b *body) fill(m *speller, p *pattern, numbers []numeral, s string) string {
	changed := 0
	for k := range p.numbers {
		n, v := &p.numbers[k], at(numbers, k).value
		model, limit := made(&m.numbers[k][n.digits]), powers[n.digits]
		if b.Bit(&model.same[changed], v == n.value) {
			continue
		}
		if b.Bit(&model.near[changed], v > n.value && v-n.value <= limit/16) {
			n.value = (n.value + 1 + b.Number(&model.step, v-n.value-1)) % limit
		} else {
			n.value = b.below(model.value[:], v, limit)
		}
		changed = 1
	}
	if b.spend(len(p.text)); !b.decoding {
		return s
	}
	var buf [longestName]byte
	text := append(buf[:0], p.text...)
	for _, n := range p.numbers {
		for i := n.at + n.digits - 1; n.value > 0; i-- {
			text[i], n.value = '0'+byte(n.value%10), n.value/10
		}
	}
	return string(text)
}

// spell codes a text byte by byte.
func (b *body) spell(m *speller, s string) string {
	shared := 0
	for shared < min(len(s), len(m.last)) && s[shared] == m.last[shared] {
		shared++
	}
	out := []byte(m.last[:min(b.Number(&m.shared, uint64(shared)), uint64(len(m.last)))])
	for b.spend(len(out)); b.spend(1); {
		before, place := at(out, len(out)-1), min(len(out), places-1)
		sort := one(isDigit(before) || before-'a' < 6) + 2*one(before >= 0x80)
		if b.Bit(&m.ends[place][sort], len(out) == len(s)) {
			break
		}
		var next int
		if !b.decoding {
			next = int(s[len(out)])
		}
		tree, node := made(&m.inPlace[place][sort]), 1
		for shift := 7; shift >= 0; shift-- {
			node = 2*node + b.bit(&tree[node], next>>shift&1)
		}
		out = append(out, byte(node))
	}
	return string(out)
}

// A lexicon codes texts that come again and again by their numbers, and spells each the first time.
type lexicon struct {
	words   []string
	numbers map[string]int // an encoder's: one more than a word's place
}

// word codes a text, and returns it with its number, from 1.
func (b *body) word(l *lexicon, choice *ladder, s string) (string, int) {
	n := b.small(choice, l.numbers[s])
	if n > len(l.words) {
		b.fail("no such word")
		return "", 0
	}
	if n == 0 {
		l.words = append(l.words, b.text(&b.words, strings.Clone(s)))
		b.spend(itemSize + len(l.words[len(l.words)-1]))
		if n = len(l.words); !b.decoding {
			if l.numbers == nil {
				l.numbers = map[string]int{}
			}
			l.numbers[l.words[n-1]] = n
		}
	}
	b.spend(len(l.words[n-1]))
	return l.words[n-1], n
}
