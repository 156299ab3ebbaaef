package intake

import (
	"bytes"
	"math"
	"slices"
	"strconv"
)

// An import has a point and a citation on every row, and the general checks take
// four microseconds over them. These accept only what those would accept unchanged.

// plainPoint reports whether raw is a valid point, spelt in the usual compact way.
func plainPoint(raw []byte) bool {
	const longest = 100
	pair, opens := bytes.CutPrefix(raw, []byte(`{"type":"Point","coordinates":[`))
	pair, closes := bytes.CutSuffix(pair, []byte("]}"))
	lon, lat, _ := bytes.Cut(pair, []byte(","))
	return opens && closes && len(raw) <= longest && plainDegrees(lon, 180) && plainDegrees(lat, 90)
}

func plainDegrees(number []byte, limit float64) bool {
	d, err := strconv.ParseFloat(string(number), 64)
	var buf [32]byte
	// RFC 8785 writes an exponent below this, and no minus on zero.
	const smallest = 1e-6
	return err == nil && smallest <= math.Abs(d) && math.Abs(d) <= limit && bytes.Equal(number, strconv.AppendFloat(buf[:0], d, 'f', -1, 64))
}

// plainCites reports whether raw is a list of one string of ASCII, with no escapes.
func plainCites(raw []byte) bool {
	text, opens := bytes.CutPrefix(raw, []byte(`["`))
	text, closes := bytes.CutSuffix(text, []byte(`"]`))
	return opens && closes && len(raw) <= MaxText &&
		!slices.ContainsFunc(text, func(b byte) bool { return b < ' ' || b > '~' || b == '"' || b == '\\' })
}
