//go:build browser

package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// tab is a page in a real Chromium, which must be on PATH.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func newTab(t *testing.T) tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.WindowSize(1440, 1100), chromedp.WSURLReadTimeout(mustHappen),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0))
	ctx, closeBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return tab{t, ctx}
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

func (b tab) shows(selector, text string) {
	b.t.Helper()
	eventually(b.t, fmt.Sprintf("%q in %s", text, selector), func() bool {
		return strings.Contains(b.evaluate(fmt.Sprintf(`document.querySelector(%q)?.innerText ?? ""`, selector)), text)
	})
}

func TestThePageInABrowser(t *testing.T) {
	cluster := troubledCluster(t)
	server := httptest.NewServer(watch(t, cluster).Handler())
	defer server.Close()
	b := newTab(t)
	messages := chromedp.Console(b.ctx)
	b.do(chromedp.Navigate(server.URL))

	b.shows("#verdict", "Cannot take another fault")
	b.shows("#brokers", "leader")
	b.shows("#brokers article:last-child", "lied")
	b.shows(fmt.Sprintf(`#problems a[href="evidence/%d"]`, forger), "Download the proof")
	b.shows("#lag .latest", "1uncommitted")
	b.shows("#rate .latest", "0appended")
	b.shows("#moves", "vacant")

	b.shows("#rejected", markupReason)
	b.shows("#behind", markupName)
	b.shows("#behind", markupTrouble)
	b.do(chromedp.Click(chromedp.CSS(`#by-lag [data-lane="1"]`)))
	b.shows("#lane", "Lane 1, epoch")
	b.shows("#lane", markupName)
	if owned := b.evaluate(`String(window.owned ?? document.querySelector("main img, main script"))`); owned != "null" {
		t.Errorf("a member's text became %s", owned)
	}

	// Up to this mark, the browser must have had nothing to complain of.
	b.evaluate(`console.log("mark"), ""`)
	for message, err := range messages {
		if check(t, err); message.Text == "mark" {
			break
		}
		t.Errorf("the browser says: %v", message)
	}
	if got := b.evaluate(`try { document.createElement("p").innerHTML = "<b>" } catch (e) { e.name }`); got != "TypeError" {
		t.Errorf("the policy lets a string become markup: %s", got)
	}

	check(t, cluster.StopBroker(1))
	check(t, cluster.StopBroker(2))
	b.shows("#verdict", "No quorum")
	b.shows("#problems", "Last known at")
	cluster.StartBroker(1)
	cluster.StartBroker(2)
	b.shows("#verdict", "Cannot take another fault")

	server.Close()
	b.shows("#verdict", "The console is not answering")
}

func TestAgesInABrowser(t *testing.T) {
	server := httptest.NewServer(New(nil).Handler())
	defer server.Close()
	b := newTab(t)
	b.do(chromedp.Navigate(server.URL))
	const want = "0 s, 250 ms, 59 s, 4.08 min, 2.5 h, 3 d"
	if got := b.evaluate(`import("./format.js").then(({ age }) => [0, 0.25, 59, 245, 9000, 259200].map(age).join(", "))`); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestManyMovesInABrowser(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{Lanes: maxRecent, SessionTimeout: mustHappen})
	server := httptest.NewServer(watch(t, cluster).Handler())
	defer server.Close()
	b := newTab(t)
	b.do(chromedp.Navigate(server.URL))
	work := func(ctx context.Context, member int) error {
		worker, err := cluster.Client(member).NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(context.Context, tallylog.Batch) error { return nil })
		return cmp.Or(err, worker.Run(ctx))
	}
	first, leave := context.WithCancel(t.Context())
	defer leave()
	background(t, func(context.Context) error { return work(first, 1) })
	b.shows("#moves", "vacant")
	background(t, func(ctx context.Context) error { return work(ctx, 2) })
	b.shows("#moves", "balance")
	leave()
	b.shows("#moves", "The newest 1,024")
	b.shows("#moves tbody tr:first-child td:nth-child(5)", "leave")
	b.shows("#moves tbody tr:first-child td:nth-child(3)", "bank-1 #1")
}

func TestTheVerdictCoversEveryGroupInABrowser(t *testing.T) {
	topic := func(name, reader string) tallylog.TopicConfig {
		return tallylog.TopicConfig{Name: name, Lanes: 2, Writers: []string{"*"}, Readers: []string{reader}}
	}
	cluster := tallytest.New(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{topic("open", "*"), topic("closed", "bank-1")},
		Groups: []tallylog.GroupConfig{
			{Name: "calm", Topic: "open", Members: []string{"*"}},
			{Name: "hidden", Topic: "closed", Members: []string{"bank-1"}, StallAge: tallylog.Duration{Duration: time.Second}},
		},
	})
	server := httptest.NewServer(watch(t, cluster).Handler())
	defer server.Close()
	b := newTab(t)
	b.do(chromedp.Navigate(server.URL + "?group=hidden"))
	b.shows("#verdict", "The group cannot be read")
	b.do(chromedp.Navigate(server.URL + "?group=calm"))
	b.shows("#verdict", "Healthy")

	producer, err := cluster.Client(0).OpenProducer(t.Context(), "")
	check(t, err)
	_, err = producer.Send(t.Context(), nil, tallylog.Event{Topic: "closed"}, tallylog.Event{Topic: "closed"})
	check(t, err)
	b.shows("#verdict", "2 lanes late in hidden")
}

func TestAnotherSiteGetsNothingInABrowser(t *testing.T) {
	server := httptest.NewServer(New(nil).Handler())
	defer server.Close()
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><a href=%q>console</a>`, server.URL)
	}))
	defer other.Close()
	b := newTab(t)
	b.do(chromedp.Navigate(other.URL))
	for _, mode := range []string{"cors", "no-cors"} {
		if got := b.evaluate(fmt.Sprintf(`fetch("%s/view", {mode: %q}).then(() => "answered", () => "refused")`, server.URL, mode)); got != "refused" {
			t.Errorf("another site's fetch in mode %s was %s", mode, got)
		}
	}
	_, err := chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS("a")))
	check(t, err)
	b.shows("#clock", "UTC")
}
