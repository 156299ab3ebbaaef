package picture

import (
	"fmt"
	"slices"
	"testing"

	"example.org/entente/internal/model/record"
)

func TestARepeatThawsWhenItsUnreadableOriginalIsSuperseded(t *testing.T) {
	policy, source := policyWith(t, "1", inStep()), tellerOf(0, 1, 3)
	first, later := report(source, 1, 0, "closed"), report(source, 2, 30, "closed")
	first.Extra, later.Extra = &record.Extra{Unknown: "?"}, &record.Extra{Unknown: "?"}
	repeat := report(tellerOf(0, 2, 3), 1, 10, "closed")
	repeat.Extra = &record.Extra{Repeats: fmt.Sprintf(`{"network":%q,"source":%q,"boot":%q,"seq":1}`, source.Network, source.Source, source.Boot)}
	p := Open(Config{Limits: Limits{BusyClaims: 1}}, policy).Partition(0)
	p.Apply([]record.Record{first, repeat, report(tellerOf(0, 3, 3), 1, 20, "open")})
	p.Fact(policy, bridge, Span{Limit: 1})
	p.Apply([]record.Record{later})
	if v, _ := p.Fact(policy, bridge, Span{Limit: 1}); !slices.Contains(v.Reasons, "repeated-hazard") {
		t.Errorf("the reasons are %v", v.Reasons)
	}
}
