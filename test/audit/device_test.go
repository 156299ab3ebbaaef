package main

import "testing"

func TestALateWarningIsNotExcusedForStayingHome(t *testing.T) {
	var r run
	r.record.Reports = []*Report{{Content: Content{Seq: 2, Withdrawn: true, HomeOnly: true}, Tries: []Try{{}}}}
	for value, excused := range map[any]bool{"open": true, 5.0: true, "closed": false, 30.0: false, -1.0: false, false: false} {
		if r.withdrawnAtHome(&Report{Content: Content{Seq: 1, Value: value}}) != excused {
			t.Errorf("%v should be excused: %t", value, excused)
		}
	}
}
