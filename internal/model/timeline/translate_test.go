package timeline

import (
	"testing"

	"example.org/entente/internal/model/record"
)

func TestTranslateHoldsTheTrueTime(t *testing.T) {
	const ahead = 40 * 60 * 4 // ticks by which t1 reads ahead of n1
	o := orderOf(met(n1, 0, t1, ahead*250))
	got := o.Translate("t", record.Stamp{Era: t1.Era, Earliest: ahead + 4800, Latest: ahead + 4804}, n1)
	if got.Earliest > 4800 || got.Earliest < 4795 || got.Latest < 4804 || got.Latest > 4810 {
		t.Errorf("ticks 4800 to 4804 became %+v", got)
	}
	if got = o.Translate("t", record.Stamp{Era: t1.Era, Earliest: record.NoEarliest, Latest: ahead}, n1); got.Earliest != record.NoEarliest || got.Latest > 4 {
		t.Errorf("a stamp with no earliest became %+v", got)
	}
	if got = o.Translate("p", record.Stamp{Era: p1.Era}, n1); got.Earliest != record.NoEarliest || got.Latest != record.NoLatest {
		t.Errorf("a stamp of an unrelated era became %+v", got)
	}
}
