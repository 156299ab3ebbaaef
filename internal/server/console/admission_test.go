package console_test

import (
	"errors"
	"testing"

	"example.org/entente/internal/cluster/metadata"
	"example.org/entente/internal/platform/trust"
	"example.org/entente/internal/testkit/lab/labtest"
	"example.org/entente/internal/tool/admin"
)

func TestTheTreatyPageListsAdmissionsAndDeclinedKinds(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	check := func(errs ...error) {
		if t.Helper(); errors.Join(errs...) != nil {
			t.Fatal(errors.Join(errs...))
		}
	}
	var text []byte
	_, err := l.Amend(func(draft []byte) []byte {
		text = append(append([]byte("optional = [\"meter\"]\n"), draft...), "\n[admission]\nregistrars = [\"norvale\"]\nneeds = 1\nhighest_class = \"authoritative\"\n"...)
		return text
	})
	check(err)
	home, err := admin.Load(l.Networks["norvale"].Folder)
	check(err)
	gulf, err := admin.New("gulf-coast-power", 3, admin.Spec{Name: "store-1", Role: trust.RoleStore, Address: "store-1.invalid:1", URL: "https://store-1.invalid:2"})
	check(err)
	check(gulf.Join(text, nil))
	anchor, err := home.Admit(gulf.Public()...)
	check(err)
	declines, err := metadata.NewDecline(home.State, home.Root, "meter", true)
	check(err, home.Add(declines))
	var documents [][]byte
	for _, d := range home.State.Documents() {
		documents = append(documents, d)
	}
	check(l.Operator("norvale").Publish(t.Context(), documents...))

	b := signedIn(t, l, "norvale", enrol(t, l, "norvale", "wall.display@emergency.example.gov", "reader", 0))
	b.see(".partner", "No complete import yet", "An import will still lack meter")
	b.click("nav a", "Treaty")
	b.see("section", "Who gets what", "norvale has declined meter")
	b.see("section", "Admissions", anchor.String(), "in force", "catching up")
	b.until(`[...document.querySelectorAll("h2")].find((h) => h.textContent === "Admissions").scrollIntoView() ?? true`)
	b.fits("admissions")
}
