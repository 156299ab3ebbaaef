package record

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// An Edition is an outside body's own numbering of a bulletin, as a seq is a device's.
// A name has one if it ends, after its last : or /, in the time that the body
// states, and perhaps the number of a correction: urn:bulletin:fema:20220928T120000Z-2.
// It orders the bulletins of one series, and nothing else.
type Edition struct {
	Series     string // the name up to and including its last : or /
	Stated     int64  // in Unix microseconds
	Correction uint32
}

const editionLayout = "20060102T150405.999999Z"

// EditionOf returns the edition in a bulletin's name, if it has one.
func EditionOf(bulletin string) (Edition, bool) {
	cut := strings.LastIndexAny(bulletin, ":/") + 1
	stated, number, corrected := strings.Cut(bulletin[cut:], "-")
	if !strings.HasSuffix(stated, "Z") {
		return Edition{}, false
	}
	var correction uint64
	t, err := time.Parse(editionLayout, stated)
	if err == nil && corrected {
		correction, err = strconv.ParseUint(number, 10, 32)
	}
	if err != nil {
		return Edition{}, false
	}
	return Edition{bulletin[:cut], t.UnixMicro(), uint32(correction)}, true
}

// Name returns the name of the edition's bulletin.
func (e Edition) Name() string {
	name := e.Series + time.UnixMicro(e.Stated).UTC().Format(editionLayout)
	if e.Correction > 0 {
		name += "-" + strconv.FormatUint(uint64(e.Correction), 10)
	}
	return name
}

// Revises reports whether e is a later edition of the same series as old.
func (e Edition) Revises(old Edition) bool {
	return e.Series == old.Series && cmp.Or(cmp.Compare(e.Stated, old.Stated), cmp.Compare(e.Correction, old.Correction)) > 0
}

// SerialOf returns the whole number in which a bulletin's name ends, if it does, and the text before that.
// It suggests an order and proves none, since a body may begin its numbering again.
func SerialOf(bulletin string) (series string, number uint64, ok bool) {
	series = strings.TrimRight(bulletin, "0123456789")
	if series == bulletin {
		return "", 0, false
	}
	number, err := strconv.ParseUint(bulletin[len(series):], 10, 64)
	return series, number, err == nil
}
