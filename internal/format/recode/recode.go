// Package recode packs a block's records for a slow link, in fewer bytes than its
// stored body takes. internal/format/recode/FORMAT.md defines the bytes.
//
// A stored body stands alone, so it says afresh who its sources are, how their clocks
// ran and when they uploaded. A Table says that once for a whole backlog. A body then
// names each record by its source and its number, and adds what the table cannot guess.
//
// A table is only a guess. Any records can be coded against any table and come back
// exactly, and seals cover records, so nothing has to trust one.
package recode

import (
	"errors"
	"fmt"

	"example.org/entente/internal/format/arith"
	"example.org/entente/internal/format/column"
)

// ErrMalformed means that bytes are not a table, or not a body coded against this one.
var ErrMalformed = errors.New("malformed table or recoded body")

// ErrTooLarge means that a table needs more memory than it was allowed, or a body more than a block may.
var ErrTooLarge = errors.New("table or recoded body too large")

// A refusal is the panic by which a coder gives up. It never leaves the package.
type refusal struct{ error }

func require(ok bool, what string) {
	if !ok {
		panic(refusal{fmt.Errorf("%w: %s", ErrMalformed, what)})
	}
}

func catch(err *error) {
	switch cause := recover().(type) {
	case nil:
	case refusal:
		*err = cause.error
	default:
		panic(cause)
	}
}

// A coder writes or reads a table or a body. As in package arith, its methods take
// what to write, and return what was written or read.
type coder struct {
	arith.Coder
	room int // the bytes that may yet be made
}

// spend accounts for n things of some size, before they are made.
func (c *coder) spend(n uint64, size int) {
	if n > uint64(c.room/size) {
		panic(refusal{ErrTooLarge})
	}
	c.room -= int(n) * size
	require(!c.Reading() || c.Left() >= 0, "cut short")
}

// below codes a number under a limit.
func (c *coder) below(m *arith.Number, v, limit int) int {
	n := c.Number(m, uint64(v))
	require(limit > 0 && n < uint64(limit), "a number is out of range")
	return int(n)
}

// length codes the length of a text.
func (c *coder) length(m *arith.Number, n int) int {
	n = c.below(m, n, column.MaxPlain)
	c.spend(uint64(n), 1)
	return n
}

func (c *coder) end() { require(c.Left() == 0, "not read exactly to its end") }

// at returns an element to write, or for a reader, which has none, the zero value.
func at[T any](s []T, i int) (v T) {
	if i < len(s) {
		v = s[i]
	}
	return v
}

func byteAt(s string, i int) int {
	if i < len(s) {
		return int(s[i])
	}
	return 0
}

func one(set bool) int {
	if set {
		return 1
	}
	return 0
}

func abs(v int64) int64 { return max(v, -v) }
