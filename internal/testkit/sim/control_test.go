package sim

import "testing"

func TestDamagedDocumentsHideNoRevocation(t *testing.T) {
	underLoad(t, "damaged documents", "damaged documents")
}

func TestAPartnerFillsEachOfItsBudgets(t *testing.T) {
	scenario(t, func(w *world, a, b *network) {
		for _, l := range w.links {
			l.set(fibre)
		}
		defer w.load()()
		b.fillBudgets(a)
	})
}
