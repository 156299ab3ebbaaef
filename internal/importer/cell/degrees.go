package cell

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Degrees reads decimal degrees, of at most limit either way. No coordinate has
// thousands, so a point and a comma are both the decimal mark.
func Degrees(s string, limit float64) (float64, error) {
	d, err := strconv.ParseFloat(strings.Replace(plainDigits(s), ",", ".", 1), 64)
	if err != nil || !(math.Abs(d) <= limit) {
		return 0, fmt.Errorf("%.40q is not decimal degrees from -%v to %v", s, limit, limit)
	}
	return d, nil
}

// PackedDegrees reads unsigned degrees, minutes and hundredths of a second that
// are run together, as 38554636 is 38° 55′ 46.36″. The result has six decimals.
func PackedDegrees(s string, limit float64) (float64, error) {
	n, err := strconv.ParseUint(s, 10, 32)
	minutes, seconds := float64(n/1e4%100), float64(n%1e4)/100
	d := float64(n/1e6) + minutes/60 + seconds/3600
	// Surveys that round up write 60 seconds, and do not carry.
	if err != nil || minutes >= 60 || seconds > 60 || d > limit {
		return 0, fmt.Errorf("%.40q is not degrees, minutes and seconds packed as DDMMSSss", s)
	}
	return math.Round(d*1e6) / 1e6, nil
}
