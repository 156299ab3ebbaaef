package httpapi

import (
	"fmt"
	"testing"

	"example.org/entente/internal/format/apitypes"
)

func TestEveryCallIsLoggedOrCountedAndNoCallerFillsTheLog(t *testing.T) {
	var r repeats
	lines := map[string]int{}
	call := func(name string, thing int) {
		if e := (&apitypes.AuditEntry{Kind: auditRead, Name: name, Query: map[string]string{"thing": fmt.Sprint(thing)}}); !r.exhausted(e) && r.first(e) {
			lines[name]++
		}
	}
	const calls = 3 * mostOfACaller
	for n := range calls {
		call("program", n)
		call("console", n%2)
	}
	if lines["program"] != mostOfACaller || lines["console"] != 2 {
		t.Errorf("the lines are %v", lines)
	}
	for _, e := range r.restart() {
		lines[e.Name] += e.Repeats
	}
	if call("console", 0); lines["program"] != calls || lines["console"] != calls+1 {
		t.Errorf("with the counts, and one call in the next window, they are %v", lines)
	}
}
