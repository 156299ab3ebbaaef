package store

import "testing"

func TestAPointIsShownNoLaterThanItsBoundInTheSameEra(t *testing.T) {
	for _, c := range [][3]point{
		{{Era: 1, MS: 9}, {Era: 1, MS: 5}, {Era: 1, MS: 5}}, {{Era: 1, MS: 4}, {Era: 1, MS: 5}, {Era: 1, MS: 4}},
		{{Era: 1, MS: 9}, {Era: 2, MS: 5}, {Era: 1, MS: 9}}, {{Era: 1, MS: 9}, {}, {Era: 1, MS: 9}}, {{}, {Era: 1, MS: -5}, {}},
	} {
		if got := noLater(c[0], c[1]); got != c[2] {
			t.Errorf("%v within %v is %v", c[0], c[1], got)
		}
	}
}
