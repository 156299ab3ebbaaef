package board

import (
	"testing"

	"entente/internal/charter"
	"entente/internal/trust"
)

func TestARotationHasDeclinedDocumentsOfferedAgain(t *testing.T) {
	root, err := trust.NewRoot("norvale")
	if err != nil {
		t.Fatal(err)
	}
	missed := charter.NewRevocation(root, "crew")
	second, behind := root.Rotate(nil)
	_, again := second.Rotate([]trust.DocumentID{missed.ID()})
	before, _ := charter.Build(root.Anchor(), behind, missed)
	d := declined{partners: map[string]*refusals{}}
	if !d.note(before, "tessaly", []charter.Document{missed}) {
		t.Fatal("the document was not left out")
	}
	if after, err := before.Add(again); err != nil || d.current(after, "tessaly") != nil {
		t.Errorf("it is still declined, or %v", err)
	}
}
