package intake

import (
	"bytes"
	"slices"
	"time"
)

// A clockText is a device's clock reading, in all the spellings of RFC 3339. Go
// reads neither a small t or z nor a leap second, which satellite receivers give.
type clockText time.Time

// UnmarshalText takes all of a leap second for the last microsecond before it, which keeps readings in order.
func (c *clockText) UnmarshalText(text []byte) error {
	t := (*time.Time)(c)
	if t.UnmarshalText(text) == nil {
		return nil
	}
	const seconds = len("2006-01-02T15:04")
	text = bytes.ToUpper(text)
	leap := bytes.HasPrefix(text[min(seconds, len(text)):], []byte(":60"))
	if leap {
		text = slices.Concat(text[:seconds], []byte(":59"), text[seconds+len(":60"):])
	}
	if err := t.UnmarshalText(text); err != nil || !leap {
		return err
	}
	*t = t.Truncate(time.Second).Add(time.Second - time.Microsecond)
	return nil
}
