package metadata_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/model/sharing"
	"example.org/entente/internal/tool/admin"
)

func TestANetworkThatCanWidenNoMoreCanStillRestrictEveryKind(t *testing.T) {
	a, b := allies()
	set := func(kind, with string) error { return b.Share(must(b.ShareRule(kind, []string{with}))) }
	check(b.Add(b.Root.Document("share", map[string]any{"kind": "substation", "nonce": "edits of many years", "padding": strings.Repeat("x", 786_000)})))
	for n := range sharing.MostKinds - 1 {
		check(set(fmt.Sprint("kind", n), a.Name()))
		check(set(fmt.Sprint("kind", n), admin.WithNobody))
	}
	if err := set("kind0", a.Name()); !errors.Is(err, metadata.ErrBudget) {
		t.Errorf("a widening gives %v", err)
	}
	if !must(a.State.AddShared(b.State.ShareRules()...)).Sharing().Withholds(b.Name(), fmt.Sprint("kind", sharing.MostKinds-2), a.Name()) {
		t.Error("the partner lacks the last rule")
	}
}
