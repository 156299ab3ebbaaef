package store_test

import (
	"fmt"
	"testing"
	"time"
)

func TestAJoinerStillCountsAndRestoresAFormerPartnersClosures(t *testing.T) {
	inWorld(t, func(w *world) {
		joiner, former := w.found("ostia", 1), w.found("pelt", 1)
		w.link(joiner, former)
		w.boot()
		host := w.found("norvale", 1)
		w.agree(nil, host)
		w.agree(nil, host)
		joiner.save(joiner.report("passer-by", 0, "bridge/1", "open"))
		for i := range 50 {
			former.save(former.report("crew", 2, fmt.Sprint("bridge/", i), "closed"))
		}
		whole := joiner.holds(counts{joiner.name: 1, former.name: 50})
		w.await(time.Minute, whole)
		w.agree(withoutStewards(joiner.without(former)), joiner, former)
		w.await(time.Minute, parted(former, joiner))
		former.halt()
		closed := func(when string) {
			if f := joiner.fact("bridge/1"); f.Value.Text != "closed" {
				w.Errorf("%s: %s", when, f.Sentence)
			}
		}
		closed("before the join")

		text, err := host.operator.Draft(joiner.operator.Member())
		w.must(err)
		w.must(host.operator.Sign(text))
		_ = joiner.operator.Adopt(host.operator.Public()...) // they wait until it has signed
		w.must(joiner.operator.Sign(text))
		w.must(joiner.operator.Adopt(host.operator.Public()...))
		joiner.publish(joiner.operator.State.Documents()...)
		time.Sleep(2 * time.Second)
		if joiner.state().Treaty().Member(host.name) == nil {
			w.Fatal("the common treaty is not in force")
		}
		closed("after the join")
		file := joiner.backup()
		joiner.loseEveryDisk()
		joiner.restore(file)
		w.await(10*time.Second, whole)
		closed("after a restore")
	})
}
