package verdict_test

import (
	"errors"
	"testing"

	"example.org/entente/internal/model/record"
	"example.org/entente/internal/model/verdict"
)

func TestAnEntrysOwnRecordIsListedOnceBesideGraverNews(t *testing.T) {
	m := plainMerge(t)
	records := []record.Record{m.says("s1", "a", 3, "open", 1, nil), m.says("s2", "a", 3, "open", 2, nil), m.says("s3", "a", 3, "closed", 3, nil)}
	err := errors.Join(m.fetch(records[:1]), m.patch("norvale", records[:1], records[:2], verdict.Question{}))
	m.beside = records[1:]
	v, inputs := m.early(), 0
	for _, in := range v.Inputs {
		if in.Role.IsInput() {
			inputs++
		}
	}
	if err != nil || !v.Hazard || v.Rank == 0 || inputs != len(records) {
		t.Errorf("%v, %s: %+v", err, gist(v), v.Inputs)
	}
}
