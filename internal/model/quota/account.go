// Package quota bounds what another network can cost this one: the disk, memory
// and work that its records take at each store, and what it makes this network
// publish. An account is kept by origin, whoever relayed the records. At a limit,
// that origin's imports wait, but for what a Passage lets through. Nothing that is held is dropped.
package quota

import (
	"errors"
	"fmt"
)

// An Amount is what one origin has used, or the limits on that.
type Amount struct {
	Bytes int64 `json:"bytes,omitempty"` // of its blocks on one store's disk, and its share of the picture
	// Sources counts each boot of each source in ten minutes' new blocks, as each takes memory of its own.
	Sources int64 `json:"sources,omitempty"`
	// Eras counts those that have not been renewed. The whole limit is renewed in a RenewalPeriod.
	Eras int64 `json:"eras,omitempty"`
	// Statements is the bytes of this network's statements about it. Its limit is a
	// share of the treaty's budget, and is not set by an operator.
	Statements int64 `json:"-"`
	// Names is the memory that its sources' names need, those of refused blocks too. Its limit follows the store's budget.
	Names int64 `json:"-"`
}

// Stricter returns the lower of each limit, where zero means that none is set.
func (a Amount) Stricter(b Amount) Amount {
	return combine(a, b, func(x, y int64) int64 {
		if x <= 0 || y <= 0 {
			return max(x, y, 0)
		}
		return min(x, y)
	})
}

// Or returns a, with b's limits in place of those that are not set.
func (a Amount) Or(b Amount) Amount {
	return combine(a, b, func(x, y int64) int64 {
		if x > 0 {
			return x
		}
		return y
	})
}

func combine(a, b Amount, f func(x, y int64) int64) Amount {
	return Amount{f(a.Bytes, b.Bytes), f(a.Sources, b.Sources), f(a.Eras, b.Eras), f(a.Statements, b.Statements), f(a.Names, b.Names)}
}

// defaultEras is twice as many as a timeline.Order relates.
const defaultEras = 4096

// MostEras returns the limit on eras, or its default.
func (a Amount) MostEras() int64 { return a.Or(Amount{Eras: defaultEras}).Eras }

// Defaults returns the limits on one origin at a store whose disk has that capacity, or 0 if it is not known, given the bytes
// that each other origin takes. Together they get half of the disk. Half of an equal share is kept for each, and the rest goes to whoever needs it.
func Defaults(diskBytes int64, others ...int64) Amount {
	const (
		unknownDisk = 128 << 30
		// Sixteen boots each of a million devices take about 5 GB of memory.
		sources = 16 << 20
	)
	if diskBytes <= 0 {
		diskBytes = unknownDisk
	}
	room := diskBytes / 2
	kept := room / 2 / int64(len(others)+1)
	for _, used := range others {
		room -= max(used, kept)
	}
	return Amount{Bytes: max(room, kept), Sources: sources, Eras: defaultEras}
}

// An Account is one origin's, at one store.
type Account struct {
	Origin       string
	Used, Limits Amount
}

// ErrFull means that an origin's imports wait until its account is renewed, or an operator gives it more room.
var ErrFull = errors.New("its account is full")

// Check returns an error that wraps ErrFull if any limit has been reached.
func (a Account) Check() error {
	if reached := a.reached(1); reached != "" {
		return fmt.Errorf("imports from %s wait, as %w: %s", a.Origin, ErrFull, reached)
	}
	return nil
}

// Warning says which limit is half used, if any.
func (a Account) Warning() string {
	if reached := a.reached(2); reached != "" {
		return fmt.Sprintf("the account of %s is half full: %s", a.Origin, reached)
	}
	return ""
}

// reached describes the first limit of which at least one part in so many is used.
func (a Account) reached(parts int64) string {
	raise := "Raise the limit with: entente partner limit FOLDER " + a.Origin
	for _, line := range [...]struct {
		what        string
		used, limit int64
		remedy      string
	}{
		{"bytes of this store's disk", a.Used.Bytes, a.Limits.Bytes, " --gib N"},
		{"boots of sources in ten minutes", a.Used.Sources, a.Limits.Sources, " --sources N"},
		{"eras", a.Used.Eras, a.Limits.Eras, " --eras N"},
	} {
		if line.used >= line.limit/parts {
			return fmt.Sprintf("it has %d of %d %s. %s%s", line.used, line.limit, line.what, raise, line.remedy)
		}
	}
	if a.Limits.Names > 0 && a.Used.Names >= a.Limits.Names/parts {
		return fmt.Sprintf("the names of its sources' boots take %d of %d bytes of memory. Silent ones are freed within ten minutes; if this lasts, start this store again with more --memory", a.Used.Names, a.Limits.Names)
	}
	if a.Used.Statements >= a.Limits.Statements/parts {
		return fmt.Sprintf("its clock or its forks have made this network publish %d of %d bytes. Tell its operator; a new treaty can raise budget_scale",
			a.Used.Statements, a.Limits.Statements)
	}
	return ""
}
