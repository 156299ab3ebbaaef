package recode

import (
	"strings"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/model/record"
)

type letter = [256]arith.Bit

// A nameModel learns names that are much like the one before.
type nameModel struct {
	same           arith.Bit
	dropped, grown [2]arith.Signed
	rise           [2]letter
	letters        [2][256]letter
}

// name codes what a name does not share with the one before.
func (c *coder) name(m *nameModel, before, name string) string {
	if c.Bit(&m.same, name == before) {
		return before
	}
	shared, long := 0, one(len(before) > 24) // long ones are often hexadecimal
	for shared < min(len(before), len(name)) && before[shared] == name[shared] {
		shared++
	}
	shared = len(before) - int(c.Signed(&m.dropped[long], int64(len(before)-shared)))
	length := len(before) + int(c.Signed(&m.grown[long], int64(len(name)-len(before))))
	require(0 <= shared && shared <= min(len(before), length), "a name shares too much")
	c.spend(uint64(length), 1)
	out := append(make([]byte, 0, length), before[:shared]...)
	for i := shared; i < length; i++ {
		above := byteAt(before, i)
		if i == shared {
			out = append(out, byte(above+c.Symbol(m.rise[long][:], byteAt(name, i)-above)))
			continue
		}
		switch {
		case out[i-1] >= 0x80:
			above = int(out[i-1])
		case isDigit(byte(above)) || 'a' <= above && above <= 'f' && long == 1 || above == 0:
			above = '0'
		}
		out = append(out, byte(c.Symbol(m.letters[one(length > 24)][above][:], byteAt(name, i))))
	}
	return string(out)
}

// A text is tokens. These stand for more than one, and the words of a dictionary follow.
const (
	endToken    = iota
	newToken    // a word that joins the dictionary
	digitsToken // a run of digits
	mixedToken  // a run of digits and letters, such as a hash
	firstWord

	tokens = 1 << 14
)

// The fields of text, after those of an Extra.
const (
	noteField   = 0
	rulingField = 5 // this and the next are not text, but bytes
	valueField  = record.ExtraFields
	nameField   = valueField + 1
)

type textModel struct {
	followers [1 << 12]struct {
		right arith.Bit
		token int32
	}
	tokens  [2][tokens]arith.Bit
	lengths [64]arith.Number
	digits  [64][3][16]arith.Bit
	word    arith.Number
	letters [64]letter
	mixed   letter
	bytes   [2]letter
}

func isDigit(b byte) bool  { return '0' <= b && b <= '9' }
func isLetter(b byte) bool { return 'a' <= b|0x20 && b|0x20 <= 'z' || b >= 0x80 }

// cutToken returns the first token of a text: a run of letters and digits, or of anything
// else. A word takes the space after it. The code is newToken for any word.
func cutToken(s string) (token string, code int) {
	n, digits := 0, 0
	for ; n < len(s) && (isDigit(s[n]) || isLetter(s[n])); n++ {
		digits += one(isDigit(s[n]))
	}
	switch {
	case s == "":
		return "", endToken
	case n == 0:
		for n < len(s) && !isDigit(s[n]) && !isLetter(s[n]) {
			n++
		}
	case digits == n:
		return s[:n], digitsToken
	case digits > 0:
		return s[:n], mixedToken
	case byteAt(s, n) == ' ':
		n++
	}
	return s[:n], newToken
}

// text codes a text by its tokens. Each is first guessed: in a note from the token
// before, and in other fields, which keep to a pattern, from all before it.
func (c *bodyCoder) text(field int, s string) string {
	m := &c.m.text
	if rulingField <= field && field < valueField {
		return c.spell(&m.word, s, func(i int, _ byte) []arith.Bit { return m.bytes[min(i, 1)][:] })
	}
	var out strings.Builder
	for context := uint32(field); ; {
		context = (context + 1) * 0x9e3779b1
		token, code := cutToken(s)
		if i, ok := c.words.find(token); ok && code == newToken {
			code = firstWord + i
		}
		s = s[len(token):]
		if f := &m.followers[context>>20]; c.Bit(&f.right, code == int(f.token)) {
			code = int(f.token)
		} else {
			code = c.Symbol(m.tokens[one(field == noteField)][:], code)
			f.token = int32(code)
		}
		if code == endToken {
			return out.String()
		}
		token = c.token(code, token, context>>26)
		require(token != "", "a token is empty")
		if out.WriteString(token); field == noteField {
			context = 0
		}
		context += uint32(code) << 8
	}
}

func (c *bodyCoder) token(code int, token string, slot uint32) string {
	m := &c.m.text
	switch code {
	case newToken:
		token = c.spell(&m.word, token, func(_ int, before byte) []arith.Bit { return m.letters[before%64][:] })
		if firstWord+len(c.words.list) < tokens {
			c.words.number(token)
		}
		return token
	case digitsToken:
		return c.spell(&m.lengths[slot], token, func(i int, _ byte) []arith.Bit { return m.digits[slot][min(i, 2)][:] })
	case mixedToken:
		return c.spell(&m.lengths[slot], token, func(int, byte) []arith.Bit { return m.mixed[:] })
	}
	require(code-firstWord < len(c.words.list), "a word is unknown")
	token = c.words.list[code-firstWord]
	c.spend(uint64(len(token)), 1)
	return token
}

// spell codes a text byte by byte. A model of 16 symbols is for digits.
func (c *coder) spell(length *arith.Number, s string, model func(i int, before byte) []arith.Bit) string {
	out := make([]byte, c.length(length, len(s)))
	var b byte
	for i := range out {
		m := model(i, b)
		b = byte(c.Symbol(m, byteAt(s, i))) | '0'*byte(one(len(m) == 16))
		out[i] = b
	}
	return string(out)
}
