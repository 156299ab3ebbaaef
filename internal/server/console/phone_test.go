package console_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"example.org/entente/client"
	"example.org/entente/internal/testkit/lab/labtest"
)

// A phone is a browser with a small screen, a position, and a date that is wrong by another amount, of up to a year, whenever it is read.
type phone struct {
	*tab
	process *exec.Cmd
}

const wrongClock = `{
	const now = Date.now, wrong = () => now() + Math.round(Math.sin(now()) * 365 * 86400e3);
	Date = class extends Date { constructor(...given) { super(...(given.length ? given : [wrong()])) } static now = wrong };
}`

// switchOn starts a phone whose storage is in a folder.
func switchOn(t *testing.T, storage, url string, more ...chromedp.ExecAllocatorOption) *phone {
	t.Helper()
	p := new(phone)
	ctx, closeTab := chromedp.NewContext(launch(t, append(more, chromedp.UserDataDir(storage), chromedp.ModifyCmdFunc(func(cmd *exec.Cmd) {
		p.process, cmd.SysProcAttr = cmd, &syscall.SysProcAttr{Setpgid: true}
	}))...))
	t.Cleanup(closeTab)
	p.tab = &tab{t: t, ctx: ctx, url: url, rest: 650 * time.Millisecond}
	p.do(chromedp.EmulateViewport(390, 760, chromedp.EmulateMobile))
	t.Cleanup(p.kill)
	_, errClock := chromedp.Call(ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: wrongClock})
	_, errPlace := chromedp.Call(ctx, emulation.SetGeolocationOverride, emulation.SetGeolocationOverrideParams{Longitude: new(10.0), Latitude: new(60.0), Accuracy: new(5.0)})
	_, errLeave := chromedp.CallBrowser(ctx, browser.SetPermission, browser.SetPermissionParams{Permission: &browser.PermissionDescriptor{Name: "geolocation"}, Setting: browser.PermissionSettingGranted})
	if err := errors.Join(errClock, errPlace, errLeave); err != nil {
		t.Fatal(err)
	}
	p.load()
	return p
}

// doubleTap taps twice where an element is, with a call between the taps. They are dated 150 ms apart, however long that takes.
func (p *phone) doubleTap(selector, text string, between func()) {
	p.t.Helper()
	p.see(selector, text)
	var x, y float64
	if _, err := fmt.Sscan(p.run(aim, selector, text), &x, &y); err != nil {
		p.t.Fatal(err)
	}
	p.run(`aimed.abort()`)
	p.pause()
	first := time.Now()
	tap := func(at time.Time) {
		for _, kind := range []input.DispatchMouseEventType{input.DispatchMouseEventTypeMousePressed, input.DispatchMouseEventTypeMouseReleased} {
			event := input.DispatchMouseEventParams{Type: kind, X: x, Y: y, Button: input.MouseButtonLeft, ClickCount: 1, Timestamp: input.TimeSinceEpoch(at.UnixMilli()) / 1000}
			if _, err := chromedp.Call(p.ctx, input.DispatchMouseEvent, event); err != nil {
				p.t.Fatal(err)
			}
		}
	}
	tap(first)
	between()
	second := first.Add(150 * time.Millisecond)
	time.Sleep(time.Until(second))
	tap(second)
	p.clicked = time.Now()
}

// kill ends every process of the browser at once.
func (p *phone) kill() {
	if p.process != nil {
		_ = syscall.Kill(-p.process.Process.Pid, syscall.SIGKILL) // it may have crashed
		<-chromedp.FromContext(p.ctx).Browser.LostConnection
		p.process = nil
	}
}

// codeFor returns a one-time code.
func codeFor(t *testing.T, l labtest.Lab, name, role string) string {
	t.Helper()
	codes, err := l.Operator("norvale").Codes(t.Context(), []client.Enrolment{{Name: name, Role: role, Authority: "County Roads", Level: "responder"}})
	if err != nil || codes[0].Error != "" {
		t.Fatal(codes, err)
	}
	return codes[0].Code
}

// enrol presses the button, and waits until the page has loaded again and can do without a connection.
func (p *phone) enrol() {
	p.t.Helper()
	p.pressEnrol()
	p.see("p", "ready to work without coverage")
}

func (p *phone) pressEnrol() {
	p.t.Helper()
	p.see("button", "Enrol")
	p.pause()
	ctx, cancel := context.WithTimeout(p.ctx, time.Minute)
	defer cancel()
	// The page drops the code from its address before it reloads, and
	// chromedp.RunResponse would take that for the whole navigation.
	loading, loaded := context.WithCancel(ctx)
	defer loaded()
	replaced := false
	err := chromedp.Listen(loading, func(event any) {
		switch event.(type) {
		case *page.EventFrameNavigated:
			replaced = true
		case *page.EventLoadEventFired:
			if replaced {
				loaded()
			}
		}
	})
	if err := errors.Join(err, chromedp.Do(ctx, chromedp.Click("button.primary"))); err != nil {
		p.t.Fatal(err)
	}
	if <-loading.Done(); ctx.Err() != nil {
		p.t.Fatalf("the page did not load again: %v", ctx.Err())
	}
	p.url = p.run("location.href")
	p.load()
}

// A diary is the model: each report that was made, with the network's time just before and after.
type diary struct {
	t        *testing.T
	operator *client.Client
	made     []made
}

type made struct {
	says          string
	before, after time.Time
}

func (d *diary) note(says string, report func()) {
	before, errBefore := d.operator.Time(d.t.Context())
	report()
	after, errAfter := d.operator.Time(d.t.Context())
	if err := errors.Join(errBefore, errAfter); err != nil {
		d.t.Fatal(err)
	}
	d.made = append(d.made, made{says, before.Earliest, after.Latest})
}

// check fails unless a network has each report once, with a stamp that holds its time. It returns the stamps' widths.
func (d *diary) check(reader *client.Client, source string) []time.Duration {
	widths, count := make([]time.Duration, len(d.made)), 0
	if err := reader.Observations(d.t.Context(), func(o *client.Saved) error {
		if o.Source != source {
			return nil
		}
		if count++; o.Seq < 1 || int(o.Seq) > len(d.made) || widths[o.Seq-1] != 0 || o.Earliest == nil {
			d.t.Fatalf("this report is doubled, unknown or unbounded: %+v", o)
		}
		m := d.made[o.Seq-1]
		if says := o.Thing + " " + o.Value.String() + " " + o.Note; says != m.says || o.Earliest.After(m.after) || o.Latest.Before(m.before) {
			d.t.Errorf("%q was made from %s to %s, and is saved as %q, from %s to %s", m.says, m.before, m.after, says, o.Earliest, o.Latest)
		}
		widths[o.Seq-1] = o.Latest.Sub(*o.Earliest)
		return nil
	}); err != nil || count != len(d.made) {
		d.t.Fatalf("%d of %d reports are saved: %v", count, len(d.made), err)
	}
	return widths
}
