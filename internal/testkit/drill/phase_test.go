package drill

import (
	"fmt"
	"testing"
	"time"

	"example.org/entente/internal/testkit/lab/machine"
)

func TestAPhaseShowsItsTailAndWhereTheTimeWent(t *testing.T) {
	t.Parallel()
	spells, first, second := map[string][]spell{}, map[string]float64{}, map[string]float64{}
	for i := range 10 {
		store := fmt.Sprint("store-", i)
		spells[store] = []spell{{0, 2, Split{Computing: 2}}, {2, 100, Split{Disk: 98}}}
		first[store], second[store] = 2, float64(3+i)
	}
	second["store-9"] = 50
	got := phasesOf(spells, ending{"first", first}, ending{"none", nil}, ending{"second", second})
	want := Phase{Name: "second", Half: 7, Ninety: 11, Last: 50, Split: Split{Disk: 54}, LastStore: "store-9", LastSplit: Split{Disk: 48}}
	if len(got) != 2 || got[0].Split != (Split{Computing: 20}) || fmt.Sprint(got[1]) != fmt.Sprint(want) {
		t.Errorf("got %+v, want the second to be %+v", got, want)
	}
}

func TestASplitAccountsForEveryCore(t *testing.T) {
	t.Parallel()
	is := machine.Usage{Cores: 8, CPU: 4 * time.Second, Queued: 2 * time.Second, Blocked: 1}
	if got, want := splitOf(machine.Usage{}, is, 2, 0.75, true), (Split{4, 2, 2, 6, 2, 0}); got != want {
		t.Errorf("got %#v, want %#v", got, want)
	}
}
