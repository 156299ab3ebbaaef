package store_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"example.org/entente/internal/service/evidence"
)

// handedOn returns all that a thing's bundle and lineage say, but for when they were made and how their records are packed.
func (n *network) handedOn(thing string) string {
	n.Helper()
	var bundle, lineage bytes.Buffer
	n.must(n.api().Evidence(n.Context(), &bundle, thing))
	n.must(n.api().Prov(n.Context(), &lineage, thing))
	proven, err := evidence.Verify(bundle.Bytes())
	n.must(err)
	var file struct {
		Format   string
		Contents map[string]any
	}
	n.must(json.Unmarshal(bundle.Bytes(), &file))
	delete(file.Contents, "at")
	delete(file.Contents, "receipts")
	all, err := json.Marshal([]any{file, proven.Verdicts, proven.Observations()})
	n.must(err)
	return string(all) + lineage.String()
}

func TestABundleIsTheSameWithHomeOnlyReportsAsWithout(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				n, random := w.found("norvale", 1), rand.New(rand.NewPCG(seed, 2))
				w.boot()
				say := func(thing string, homeOnly bool) {
					r := n.report(fmt.Sprint("crew-", random.IntN(2)), 1+random.IntN(3), thing, []string{"open", "open", "closed", "restricted"}[random.IntN(4)])
					if r.HomeOnly = homeOnly; homeOnly && random.IntN(4) == 0 {
						r.Attribute = "guard"
					}
					n.save(r)
				}
				for i := range 12 {
					spellings := []string{fmt.Sprint("bridge/a", i), fmt.Sprint("bridge/A", i)}
					say(spellings[0], false)
					for range random.IntN(3) {
						say(spellings[random.IntN(2)], false)
					}
					without := n.handedOn(spellings[0])
					for range 1 + random.IntN(3) {
						say(spellings[random.IntN(2)], true)
					}
					if with := n.handedOn(spellings[0]); with != without {
						at := 0
						for with[at] == without[at] {
							at++
						}
						w.Errorf("the files of %s say %.200s\nand did say %.200s", spellings[0], with[max(0, at-60):], without[max(0, at-60):])
					}
				}
			})
		})
	}
}
