package webhook_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

func TestACallThatAPausedStoreHeldBringsBackNoWebhook(t *testing.T) {
	if t.Parallel(); runtime.GOOS != "linux" {
		t.Skip("only Linux says how long it has held a request")
	}
	l := labtest.Start(t, 3, 1, "norvale")
	operator, hook, access := l.Operator("norvale"), newDesk(t, 0).Webhook, l.Networks["norvale"]
	body, err := json.Marshal(hook)
	must(t, err)
	late, err := http.NewRequestWithContext(t.Context(), http.MethodPost, access.URLs[2]+"/v1/webhooks", bytes.NewReader(body))
	must(t, err)
	late.Header = http.Header{"Authorization": {"Bearer " + access.OperatorToken}, "Content-Type": {"application/json"}}

	l.Do("pause", "norvale-store-3")
	conn, err := net.Dial("tcp", late.Host)
	must(t, err)
	defer conn.Close()
	must(t, late.Write(conn))
	for sent := time.Now(); time.Since(sent) < 100*time.Millisecond; {
		must(t, operator.SetWebhook(t.Context(), hook))
	}
	must(t, operator.RemoveWebhook(t.Context(), hook.Name))
	l.Do("resume", "norvale-store-3")
	answer, err := http.ReadResponse(bufio.NewReader(conn), late)
	must(t, err)
	defer answer.Body.Close()
	listed, err := operator.Webhooks(t.Context())
	if must(t, err); len(listed.Webhooks) > 0 {
		t.Errorf("the late call got %s, and the webhook is back", answer.Status)
	}
}

func TestARestoredWebhookGetsNothingHomeOnlyUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	const store = "norvale-store-1"
	l := labtest.Start(t, 1, 1, "norvale")
	operator, inside, crew := l.Operator("norvale"), newDesk(t, 0), l.Reporter("norvale", "crew", "Roads")
	inside.HomeOnly = true
	must(t, operator.SetWebhook(t.Context(), inside.Webhook))
	var file bytes.Buffer
	must(t, operator.Backup(t.Context(), &file))
	l.Do("kill", store)
	must(t, os.RemoveAll(filepath.Join(l.Dir, "data", store)))
	l.Do("start", store)
	labtest.Await(t, "the restore", func() bool {
		_, err := operator.Restore(t.Context(), bytes.NewReader(file.Bytes()))
		return err == nil
	})
	crew.Say(status("bridge/7", "open", false))
	crew.Say(status("bridge/7", "closed", true))
	asked := func() bool {
		all, err := operator.Alarms(t.Context())
		must(t, err)
		return slices.ContainsFunc(all.Alarms, func(a client.Alarm) bool { return a.Kind == "webhook_unconfirmed" })
	}
	named := func() bool {
		return slices.ContainsFunc(inside.await(t, 1), func(m client.Escalation) bool { return len(m.Cases) > 0 })
	}
	if named() {
		t.Fatal("a home-only case was named")
	}
	labtest.Await(t, "the alarm", asked)
	must(t, operator.ConfirmWebhook(t.Context(), inside.Name))
	labtest.Await(t, "the case, and the alarm's end", func() bool { return named() && !asked() })
}
