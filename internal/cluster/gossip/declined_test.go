package gossip

import (
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
)

func TestARotationHasDeclinedDocumentsOfferedAgain(t *testing.T) {
	root, err := trust.NewRoot("norvale")
	if err != nil {
		t.Fatal(err)
	}
	missed := metadata.NewRevocation(root, "crew")
	second, behind := root.Rotate(nil)
	_, again := second.Rotate([]trust.DocumentID{missed.ID()})
	before, _ := metadata.Build(root.Anchor(), behind, missed)
	d := declined{partners: map[string]*refusals{}}
	if !d.note(before, "tessaly", []metadata.Document{missed}) {
		t.Fatal("the document was not left out")
	}
	if after, err := before.Add(again); err != nil || d.current(after, "tessaly") != nil {
		t.Errorf("it is still declined, or %v", err)
	}
}
