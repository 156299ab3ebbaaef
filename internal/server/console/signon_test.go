package console_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

const signOnTable = `issuer = %q
client_id = "entente"
client_secret = "the client's secret"
shift = "8h"
group = [
  { name = "duty", role = "officer", authority = "EOC", level = "commander" },
  { name = "roads", role = "crew", authority = "County Roads", level = "responder" },
  { name = "it", role = "operator" },
]`

// arrive is until for a tab that is moving between sites.
func (b *tab) arrive(expression string) {
	b.t.Helper()
	labtest.Await(b.t, expression, func() bool {
		is, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](`document.readyState === "complete" && !!(`+expression+")"))
		return is
	})
}

// leave presses a button that takes the tab to another page.
func (b *tab) leave(text string) {
	b.t.Helper()
	b.see("button", text)
	b.pause()
	b.run(`window.left = true, setTimeout(() => `+element+`.click())`, "button", text)
	b.arrive(`!window.left`)
}

// logIn fills in the provider's own pages.
func (b *tab) logIn(login string) {
	b.t.Helper()
	b.logInAgain(login)
	b.leave("Continue")
}

// logInAgain is logIn for somebody who has given their consent before.
func (b *tab) logInAgain(login string) {
	b.t.Helper()
	b.arrive(`document.querySelector("[name=login]")`)
	b.fill("[name=login]", login)
	b.fill("[name=password]", "any")
	b.leave("Sign-in")
}

func (b *tab) back() {
	b.t.Helper()
	b.arrive(`document.querySelector("#app main") && !location.search`)
	b.run(`window.troubles = []`)
}

func TestPeopleSignInThroughARealProvider(t *testing.T) {
	t.Parallel()
	l := labtest.Start(t, 1, 1, "norvale")
	store, back := l.Networks["norvale"].URLs[0], fmt.Sprint(labtest.Ports(t, 1))
	provider := labtest.Node(t, "provider.js", store+"/", store+"/field/", "http://127.0.0.1:"+back+"/")
	out, _ := provider.StdoutPipe()
	if err := provider.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = provider.Wait() })
	issuer, _ := bufio.NewReader(out).ReadString('\n')
	table, entente := filepath.Join(t.TempDir(), "sign-on.toml"), filepath.Join(labtest.Install(t), "entente")
	if err := os.WriteFile(table, fmt.Appendf(nil, signOnTable, strings.TrimSpace(issuer)), 0o600); err != nil {
		t.Fatal(err)
	}
	if said, err := exec.Command(entente, "sign-on", "set", l.Networks["norvale"].Folder, table).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	report(t, l, "norvale", "survey", 0, named("bridge/1", "Chain Bridge", 60.2), status("bridge/1", "closed"))

	b := browse(t, store+"/#/totals")
	b.step("an officer signs in, and is on the page that they asked for", func() {
		b.see("button", "Sign in with 127.0.0.1")
		b.fits("sign in")
		b.leave("Sign in with")
		b.logIn("ann+duty")
		b.back()
		b.see(".me", "ann@example.gov", "commander")
		b.see("nav a[aria-current]", "Totals")
	})
	p := switchOn(t, labtest.Dir(t), store+"/field/")
	p.step("field-sign-in", func() { p.see("button", "Sign in with") })
	p.leave("Sign in with")
	p.logIn("bo+roads")
	p.back()
	p.see("p", "bo@example.gov: ready to work without coverage")

	b.step("the banner warns of the shift's end", func() {
		l.Do("advance", "7h40m")
		b.run(`document.dispatchEvent(new Event("visibilitychange"))`)
		b.see(".partner", "Your sign-in ends in")
		b.fits("shift ends")
		b.leave("Sign in again")
		b.logInAgain("ann+duty")
		b.back()
		b.see(".me", "ann@example.gov")
	})
	p.step("field-expired", func() {
		l.Do("advance", "1h")
		p.fill("[name=find]", "chain")
		p.click(".places button", "Chain")
		p.click(".values button", "closed")
		p.click("button.primary", "Report: ")
		p.see(".warning", "Your sign-in has expired")
	})
	p.click("a", "sign in again")
	p.leave("Sign in with")
	p.logInAgain("bo+roads")
	p.back()
	labtest.Await(t, "the report that waited", func() bool {
		fact, err := l.Operator("norvale").Fact(t.Context(), "bridge/1", "status")
		return err == nil && strings.Contains(fmt.Sprint(fact.Inputs), "bo@example.gov")
	})

	b.step("signing out ends the token, and the next person is asked who they are", func() {
		signedOut := strings.Trim(b.run(`sessionStorage.getItem("entente.token")`), `"`)
		b.click("button", "Sign out")
		labtest.Await(t, "the token to end", func() bool {
			_, err := l.Operator("norvale").As(signedOut).Me(t.Context())
			return strings.Contains(fmt.Sprint(err), "signing out")
		})
		b.leave("Sign in with")
		b.logInAgain("di+duty")
		b.arrive(`[...document.querySelectorAll("button")].some((b) => b.textContent === "Continue" && b.classList.contains("login-submit"))`)
		b.leave("Continue")
		b.back()
		b.see(".me", "di@example.gov")
	})

	command := exec.CommandContext(t.Context(), entente, "sign-in", "--url", store, "--port", back)
	prompt, _ := command.StderrPipe()
	var token strings.Builder
	command.Stdout = &token
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(prompt)
	for lines.Scan() && !strings.Contains(lines.Text(), "http") {
		t.Log(lines.Text())
	}
	terminal := browse(t, strings.TrimSpace(lines.Text()))
	terminal.logIn("cy+it")
	terminal.arrive(`document.body.innerText.includes("back to the terminal")`)
	terminal.run(`window.troubles = []`)
	if err := command.Wait(); err != nil {
		t.Fatal(err)
	}

	b.step("a shift outlives the provider", func() {
		_ = provider.Process.Kill()
		operator := l.Operator("norvale").As(strings.TrimSpace(token.String()))
		if _, err := operator.Enrol(t.Context(), client.Enrolment{Name: "wall", Role: "reader"}); err != nil {
			t.Error(err)
		}
		b.why("bridge/1", "status")
		b.rule("open", "inspected")
		said, err := exec.Command(entente, "audit", "--since", "100h", "--url", store, "--token", strings.TrimSpace(token.String())).CombinedOutput()
		for _, want := range []string{"sign-on of norvale", "wall: reader", "bridge/1 status", "token has expired", "thing=bridge/1"} {
			if !strings.Contains(string(said), want) {
				t.Errorf("the audit log lacks %q: %v\n%s", want, err, said)
			}
		}
		l.Do("advance", "8h")
		b.see(".signin", "Your sign-in has expired")
	})
}
