package record_test

import (
	"testing"

	"example.org/entente/internal/model/record"
)

func TestEditionsOrderOneSeries(t *testing.T) {
	var before []record.Edition
	for _, name := range []string{"a:20220928T120000Z", "a:20220928T120000Z-2", "a:20220928T120000Z-10", "a:20220928T120000.5Z", "a:20220929T000000Z"} {
		e, ok := record.EditionOf(name)
		if !ok || e.Name() != name || e.Revises(e) {
			t.Fatalf("%s gave %+v, %v", name, e, ok)
		}
		for _, old := range before {
			if !e.Revises(old) || old.Revises(e) {
				t.Errorf("%s does not follow %s", name, old.Name())
			}
		}
		before = append(before, e)
	}
	if other, _ := record.EditionOf("b:20300101T000000Z"); other.Revises(before[0]) {
		t.Error("one series revised another")
	}
	for _, name := range []string{"", "a:17", "a:loaded-1f-2", "a:20220928T120000Z-x", "a:20220928T120000Z:1"} {
		if e, ok := record.EditionOf(name); ok {
			t.Errorf("%q has the edition %+v", name, e)
		}
	}
}
