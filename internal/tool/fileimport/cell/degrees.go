package cell

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// limits are those of the two axes: 0 is longitude, and 1 is latitude.
var limits = [2]float64{180, 90}

// Coordinate reads a decimal number. No coordinate has thousands, so a point and a
// comma are both the decimal mark.
func Coordinate(s string) (float64, error) {
	d, err := strconv.ParseFloat(strings.Replace(plainDigits(s), ",", ".", 1), 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a number", s)
	}
	return d, nil
}

// Degrees reads decimal degrees on an axis. They may have a hemisphere's letter in place of a sign.
func Degrees(s string, axis int) (float64, error) {
	d, err := Coordinate(s)
	if err != nil {
		if m := withHemisphere[axis].FindStringSubmatch(s); m != nil && (m[1] == "" || m[3] == "") {
			if d, err = Coordinate(m[2]); strings.ContainsAny(m[1]+m[3], "WwSs") {
				d = -d
			}
		}
	}
	if limit := limits[axis]; err != nil || !(math.Abs(d) <= limit) {
		return 0, fmt.Errorf("%.40q is not decimal degrees from -%v to %v", s, limit, limit)
	}
	return d, nil
}

var withHemisphere = [2]*regexp.Regexp{
	regexp.MustCompile(`(?i)^([EW]?) ?([\d.,]+) ?°? ?([EW]?)$`),
	regexp.MustCompile(`(?i)^([NS]?) ?([\d.,]+) ?°? ?([NS]?)$`),
}

// PackedDegrees reads unsigned degrees, minutes and hundredths of a second that
// are run together, as 38554636 is 38° 55′ 46.36″. The result has six decimals.
func PackedDegrees(s string, axis int) (float64, error) {
	n, err := strconv.ParseUint(s, 10, 32)
	minutes, seconds := float64(n/1e4%100), float64(n%1e4)/100
	d := float64(n/1e6) + minutes/60 + seconds/3600
	// Surveys that round up write 60 seconds, and do not carry.
	if err != nil || minutes >= 60 || seconds > 60 || d > limits[axis] {
		return 0, fmt.Errorf("%.40q is not degrees, minutes and seconds packed as DDMMSSss", s)
	}
	return math.Round(d*1e6) / 1e6, nil
}
