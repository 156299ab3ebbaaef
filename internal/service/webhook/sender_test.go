package webhook_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A post is a network with two sources that can contest any bridge, and a desk that is yet to be added.
type post struct {
	*desk
	t            *testing.T
	lab          labtest.Lab
	operator     *client.Client
	crew, patrol *labtest.Reporter
}

func newPost(t *testing.T) *post {
	l := labtest.Start(t, 1, 1, "norvale", "tessaly")
	return &post{newDesk(t, 0), t, l, l.Operator("norvale"), l.Reporter("norvale", "crew", "Roads"), l.Reporter("norvale", "patrol", "Police")}
}

func (p *post) contest(things ...string) {
	var open, closed []client.Observation
	for _, thing := range things {
		open, closed = append(open, status(thing, "open", false)), append(closed, status(thing, "closed", false))
	}
	p.crew.Say(open...)
	p.patrol.Say(closed...)
}

func (p *post) add() { must(p.t, p.operator.SetWebhook(p.t.Context(), p.Webhook)) }

// recorded waits until the sender has recorded so many messages.
func (p *post) recorded(n uint64) {
	labtest.Await(p.t, "a message to be recorded", func() bool {
		hooks, err := p.operator.Webhooks(p.t.Context())
		return err == nil && hooks.Webhooks[0].Senders[0].Sent == n
	})
}

func (p *post) attempts() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.ids)
}

func TestAWebhookThatIsAddedAgainIsNew(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.contest("bridge/7")
	p.add()
	p.recorded(1)
	must(t, p.operator.RemoveWebhook(t.Context(), p.Name))
	p.add()
	labtest.Await(t, "the open case again", func() bool { return len(p.await(t, 1)) == 2 })
}

func TestAChangedWebhookKeepsItsCasesAndItsInterval(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.contest("bridge/7")
	p.EverySeconds = 8
	began := time.Now()
	p.add()
	named := p.await(t, 1)[0].Cases[0].Case
	p.recorded(1)
	p.patrol.Say(status("bridge/7", "open", false))
	p.HomeOnly = true
	p.add()
	if all, took := p.await(t, 0), time.Since(began); !slices.Equal(all[1].ClosedCases, []string{named}) || took < 8*time.Second {
		t.Errorf("after %v came %+v", took, all[1])
	}
}

func TestAMessageThatIsTooLargeIsMadeSmaller(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.limit = 8 << 10
	var things []string
	for i := range 100 {
		things = append(things, fmt.Sprint("bridge/", i))
	}
	p.contest(things...)
	p.add()
	if m := p.await(t, 100)[0]; m.Raised != 100 || len(m.Cases) == 0 {
		t.Errorf("%d were raised and %d described", m.Raised, len(m.Cases))
	}
}

// The desk checks the bodies. The import point in them moves between the senders.
func TestTheNextSenderRepeatsAMessageWordForWord(t *testing.T) {
	t.Parallel()
	p := newPost(t)
	p.mute = true
	p.contest("bridge/7")
	p.add()
	p.await(t, 1)
	p.lab.Reporter("tessaly", "lineman", "Police").Say(status("road/1", "open", false))
	p.lab.Settle()
	p.lab.Do("kill", "norvale-store-1")
	before := len(p.attempts())
	p.lab.Do("start", "norvale-store-1")
	labtest.Await(t, "the next sender", func() bool { return len(p.attempts()) > before+1 })
	if ids := slices.Compact(p.attempts()); len(ids) != 1 {
		t.Errorf("the same news came as %q", ids)
	}
}

func TestAfterALossTheReceiverIsToldSoAndDropsNothing(t *testing.T) {
	t.Parallel()
	const store = "norvale-store-1"
	p := newPost(t)
	disk, snapshot := filepath.Join(p.lab.Dir, "data", store), filepath.Join(t.TempDir(), "snapshot")
	p.add()
	p.lab.Do("kill", store)
	must(t, os.CopyFS(snapshot, os.DirFS(disk)))
	p.lab.Do("start", store)
	p.lab.Settle()
	p.contest("bridge/7")
	p.await(t, 1)
	p.patrol.Say(status("bridge/7", "open", false))
	before := len(p.await(t, 0))
	p.lab.Settle()

	p.lab.Do("kill", store)
	must(t, os.RemoveAll(disk))
	must(t, os.CopyFS(disk, os.DirFS(snapshot)))
	p.lab.Do("start", store)
	labtest.Await(t, "the loss to be accepted", func() bool { return p.operator.AcceptLoss(t.Context()) == nil })
	labtest.Await(t, "word of the loss", func() bool {
		return slices.ContainsFunc(p.await(t, 0)[before:], func(m client.Escalation) bool { return m.AfterLoss })
	})
	p.patrol.Say(status("bridge/7", "closed", false))
	if all := p.await(t, 1); len(all[len(all)-1].Cases) != 1 || all[len(all)-1].AfterLoss {
		t.Errorf("the new contest came as %+v", all[len(all)-1])
	}
}
