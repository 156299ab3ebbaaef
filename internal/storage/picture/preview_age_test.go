package picture

import (
	"bytes"
	"testing"
	"time"

	"example.org/entente/internal/format/answer"
	"example.org/entente/internal/model/timeline"
	"example.org/entente/internal/model/treaty"
)

func TestAPreviewListsWhatADraftMakesFresh(t *testing.T) {
	t.Parallel()
	text := treaty.Example([]treaty.Member{{Name: networks[0], RootKey: "a"}, {Name: networks[1], RootKey: "b"}})
	draft, err := treaty.Parse(bytes.ReplaceAll(text, []byte(`fresh_for = "12h"`), []byte(`fresh_for = "120h"`)))
	if err != nil {
		t.Fatal(err)
	}
	policy, open := policyWith(t, "1", inStep()), report(tellerOf(0, 0, 3), 1, 0, "open")
	open.Thing = "road/1"
	p := filled(policy, open)
	p.now.Store(&timeline.Instant{EraKey: eraKey(0, 0), MS: (13 * time.Hour).Milliseconds()})
	var listed answer.Difference
	if p.Compare(policy, policy.WithTreaty(draft, "2"), func(d answer.Difference) { listed = d }); listed.Now.Clear || !listed.Draft.Clear {
		t.Errorf("the preview lists %+v", listed)
	}
}
