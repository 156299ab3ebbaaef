package metadata_test

import (
	"strings"
	"testing"
)

func TestANewFormatOfTreatyIsNotSignedUntilEveryPartnerCanReadIt(t *testing.T) {
	all := signedByTheLastRelease()
	next := must(all[0].Draft())
	earlier := strings.NewReplacer("format = 3", "format = 2", "descriptive = true", "", `fresh_for = "never"`, "").Replace(string(next))
	if err := all[1].Sign([]byte(earlier)); err != nil {
		t.Errorf("a treaty that release 0.4.0 reads is refused: %v", err)
	}
	for _, behind := range all[1:] {
		if err := all[0].Sign(next); err == nil || !strings.Contains(err.Error(), behind.Name()) {
			t.Fatalf("before %s has upgraded: %v", behind.Name(), err)
		}
		check(behind.Add(behind.State.StateUpgrade(store(behind))...))
		check(all[0].Adopt(behind.State.SharedDocuments()...))
	}
	if err := all[0].Sign(next); err != nil {
		t.Error(err)
	}
}
