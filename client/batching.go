package client

import (
	"errors"
	"net/http"
	"time"
)

const (
	// tokenSlack is how much wider an observation's interval may grow, so that
	// it can share a batch, and that batch's older token, with those before it.
	tokenSlack = 2 * time.Second

	firstBytes = 128 << 10
	// leastBytes crosses a link of 10 kbit/s in a few seconds.
	leastBytes = 4 << 10
	// mostBytes keeps a batch of long notes and shapes far below the request limit.
	mostBytes = 4 << 20
	// An observation with over heavyBytes goes alone, and after the lighter ones that are waiting behind it.
	heavyBytes = 64 << 10
	// leastPage is how many entries are read at once, however small batches are.
	leastPage = 64
)

// A batchSize is how much a device's next batch may hold. It follows what the path can carry.
type batchSize struct {
	rows, mostRows   int
	bytes, mostBytes int
}

// sizeOf is about the bytes that an entry adds to a batch.
func sizeOf(e *Entry) int {
	const numbers = 16
	return numbers + len(e.Thing) + len(e.Attribute) + len(e.Witness) + len(e.Value.Text) + len(e.Note) + len(e.Location) + len(e.Cites)
}

func heavy(e *Entry) bool { return sizeOf(e) > heavyBytes }

// choose returns which entries, from the first, fit in a batch and can share the first one's header. Entries are in
// the order made, so its token was held before all of them. Those of other boots, and those that must stay, are left for batches of their own.
func (s *batchSize) choose(entries []Entry, stays func(*Entry) bool) (chosen []int, bytes int) {
	first := &entries[0]
	timed, others := first.timedFromToken(), lane{}
	chosen, bytes = append(make([]int, 0, min(len(entries), s.rows)), 0), sizeOf(first)
	for i := 1; i < len(entries) && len(chosen) < s.rows && !heavy(first); i++ {
		e := &entries[i]
		if e.Boot != first.Boot || stays(e) || others.mustFollow(e) {
			others.leave(e)
			continue
		}
		if heavy(e) || bytes+sizeOf(e) > s.bytes {
			break
		}
		if e.Steady != first.Steady || e.Waited != first.Waited || e.Accuracy != first.Accuracy || e.timedFromToken() != timed ||
			(e.Token.Text == "") != (first.Token.Text == "") || e.Token.At.Sub(first.Token.At).Abs() > tokenSlack {
			break
		}
		chosen, bytes = append(chosen, i), bytes+sizeOf(e)
	}
	return chosen, bytes
}

// learn follows each batch.
func (s *batchSize) learn(rows, bytes int, took, timeout time.Duration, err error) {
	switch {
	case err != nil:
		s.shrink(rows, bytes, err)
	case took < timeout/4:
		s.grow(rows, bytes)
	case took > timeout && rows > 1: // a link that drops would lose all of so long an upload
		s.halve(bytes)
	}
}

// grow follows a batch that was saved in good time. A batch waits for its slowest
// partition, so in a large network its size sets the device's rate.
func (s *batchSize) grow(rows, bytes int) {
	if rows == s.rows {
		s.rows = min(2*s.rows, s.mostRows)
	}
	if 2*bytes > s.bytes {
		s.bytes = min(2*s.bytes, s.mostBytes)
	}
}

// shrink follows a batch that failed.
func (s *batchSize) shrink(rows, bytes int, err error) {
	_, answered := errors.AsType[*Error](err)
	switch {
	case tooLarge(err) && rows > 1:
		// Whatever refused it, such as a proxy, will do so again.
		s.bytes, s.mostBytes = bytes/2, bytes/2
	case errors.Is(err, errTimeout):
		s.rows = max(1, s.rows/2)
		fallthrough
	case !answered && bytes > leastBytes: // a link that drops, or a proxy that hangs up
		s.halve(bytes)
	}
}

func (s *batchSize) halve(bytes int) { s.bytes = min(s.bytes, max(bytes/2, leastBytes)) }

func tooLarge(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Status == http.StatusRequestEntityTooLarge
}
