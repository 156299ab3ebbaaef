package labtest

import (
	"cmp"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"example.org/entente/client"
)

// A Reporter is an enrolled source, whose methods fail the test.
type Reporter struct {
	*client.Client
	t   testing.TB
	seq uint64
}

// ReporterBoot is the boot of every Reporter.
const ReporterBoot = "b1"

// Reporter enrols a source at its network's highest level.
func (l Lab) Reporter(network, name, authority string) *Reporter {
	l.t.Helper()
	operator, levels := l.Operator(network), l.Networks[network].Levels
	token, err := operator.Enrol(l.t.Context(), client.Enrolment{Name: name, Authority: authority, Level: levels[len(levels)-1]})
	if err != nil {
		l.t.Fatal(err)
	}
	return &Reporter{Client: operator.As(token), t: l.t}
}

// Say numbers observations from 1 on, and saves them. A blank attribute is "status".
func (r *Reporter) Say(observations ...client.Observation) {
	r.t.Helper()
	now, err := r.Time(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	for part := range slices.Chunk(slices.Clone(observations), 10_000) {
		for i := range part {
			r.seq++
			part[i].Seq, part[i].Attribute = r.seq, cmp.Or(part[i].Attribute, "status")
		}
		receipt, err := r.Report(r.t.Context(), &client.Batch{Header: client.Header{Boot: ReporterBoot, TimeToken: now.Token}, Observations: part})
		if err != nil {
			r.t.Fatal(err)
		}
		for _, result := range receipt.Results {
			if result.Error != "" {
				r.t.Fatal(result.Error)
			}
		}
	}
}

// Get calls a URL with a token, and returns the answer's status, type and body.
func (l Lab) Get(url, token string) (status int, contentType string, body []byte) {
	l.t.Helper()
	req, err := http.NewRequestWithContext(l.t.Context(), http.MethodGet, url, nil)
	if err != nil {
		l.t.Fatal(err)
	}
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		l.t.Fatal(err)
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(resp.Body); err != nil {
		l.t.Fatal(err)
	}
	return resp.StatusCode, resp.Header.Get("Content-Type"), body
}

// Await fails the test unless something comes true within a minute.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited a minute for " + what)
		}
	}
}

// Need skips the test unless a command succeeds, which shows that an outside
// program is installed. In CI it fails the test instead.
func Need(t testing.TB, program string, args ...string) {
	t.Helper()
	if err := exec.Command(program, args...).Run(); err != nil && os.Getenv("CI") == "true" {
		t.Fatalf("%s: %v", program, err)
	} else if err != nil {
		t.Skipf("%s: %v", program, err)
	}
}
