//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"image/png"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// tab is a page in a real Chromium, which must be on PATH.
type tab struct {
	t     *testing.T
	ctx   context.Context
	touch bool
}

func newTab(t *testing.T) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1440, 1100), chromedp.WSURLReadTimeout(mustHappen),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, closeBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return tab{t: t, ctx: ctx}
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	check(b.t, chromedp.Do(b.ctx, steps...))
}

func (b tab) evaluate(script string) string {
	b.t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](script, chromedp.EvalAwaitPromise))
	check(b.t, err)
	return result
}

// holds waits until an expression is true.
func (b tab) holds(expression string) {
	b.t.Helper()
	eventually(b.t, expression, func() bool { return b.evaluate(fmt.Sprintf("String(Boolean(%s))", expression)) == "true" })
}

func showing(selector string, texts ...string) string {
	list, _ := json.Marshal(texts) // strings always encode
	return fmt.Sprintf("%s.every((text, i, all, e = document.querySelector(%q)) => e?.checkVisibility() && e.innerText.includes(text))", list, selector)
}

func (b tab) shows(selector string, texts ...string) {
	b.t.Helper()
	b.holds(showing(selector, texts...))
}

// pauseWhen pauses the page at a moment when all the expressions are true, so that nothing
// moves between finding a place and pressing it.
func (b tab) pauseWhen(expressions ...string) {
	b.t.Helper()
	b.holds(strings.Join(expressions, " && ") + ` && !document.querySelector(".stale") && (document.getElementById("freeze").click(), true)`)
}

// updates waits until the page has shown a later second.
func (b tab) updates() {
	b.t.Helper()
	b.holds(fmt.Sprintf(`document.getElementById("clock").innerText != %q`, b.evaluate(`document.getElementById("clock").innerText`)))
}

func (b tab) keys(keys ...string) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(strings.Join(keys, "")))
}

// locate scrolls an element clear of the panel, and returns a place that is so far across and down it.
func (b tab) locate(selector string, across, down float64) (x, y float64) {
	b.t.Helper()
	_, err := fmt.Sscan(b.evaluate(fmt.Sprintf(`{
		const element = document.querySelector(%q);
		element.scrollIntoView({ block: "nearest" });
		const box = element.getClientRects()[0];
		[box.x + %v * box.width, box.y + %v * box.height].join(" ");
	}`, selector, across, down)), &x, &y)
	check(b.t, err)
	return x, y
}

func (b tab) pressAt(x, y float64) {
	b.t.Helper()
	if b.touch {
		b.do(chromedp.TapXY(x, y))
	} else {
		b.do(chromedp.MouseClickXY(x, y))
	}
}

func (b tab) press(selector string) {
	b.t.Helper()
	b.pressAt(b.locate(selector, 0.5, 0.5))
}

// search presses the search box, and types in it.
func (b tab) search(text string) {
	b.t.Helper()
	b.press("#find")
	b.holds(`document.activeElement.id == "find"`)
	b.keys(text)
}

func (b tab) isRedAt(x, y float64) bool {
	b.t.Helper()
	shot, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	check(b.t, err)
	picture, err := png.Decode(bytes.NewReader(shot))
	check(b.t, err)
	red, green, _, _ := picture.At(int(x), int(y)).RGBA()
	return red > 2*green
}

// fits checks that nothing is wider than the screen, or than the part that shows it.
func (b tab) fits() {
	b.t.Helper()
	if cut := b.evaluate(`[...document.querySelectorAll("html, .list, .list td, #about, #about dd")]
		.filter((e) => e.scrollWidth > Math.min(e.clientWidth, document.documentElement.clientWidth) + 1).map((e) => e.textContent.slice(0, 80)).join("\n")`); cut != "" {
		b.t.Errorf("this is cut off: %s", cut)
	}
}

func serve(t *testing.T, c *Console) (url string) {
	server := httptest.NewServer(c.Handler())
	t.Cleanup(server.Close)
	return server.URL
}

// onEachScreen runs a test by touch on a phone, and with a mouse on a small laptop.
func onEachScreen(t *testing.T, test func(tab)) {
	for _, screen := range []struct {
		name          string
		width, height int64
		touch         bool
	}{{"phone", 390, 844, true}, {"laptop", 1024, 768, false}} {
		t.Run(screen.name, func(t *testing.T) {
			b := newTab(t)
			var options []chromedp.EmulateViewportOption
			if b.touch = screen.touch; b.touch {
				options = append(options, chromedp.EmulateMobile, chromedp.EmulateTouch)
			}
			b.do(chromedp.EmulateViewport(screen.width, screen.height, options...))
			test(b)
		})
	}
}
