//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func grey(selector string) string {
	return fmt.Sprintf(`(function grey(e) { return e && (getComputedStyle(e).filter != "none" || grey(e.parentElement)) })(document.querySelector(%q))`, selector)
}

func TestAPartThatIsHeldStillLooksOldInABrowser(t *testing.T) {
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, tallytest.New(t, tallytest.Config{}).Client(0)))))
	b.shows("#brokers", "leader")
	b.evaluate(`getSelection().selectAllChildren(document.querySelector("#brokers article")), ""`)
	b.holds(grey("#brokers") + ` && /since \d\d:\d\d:\d\d/.test(getComputedStyle(document.getElementById("brokers"), "::after").content)`)
	b.evaluate(`getSelection().removeAllRanges(), ""`)
	b.holds("!" + grey("#brokers"))
}

func TestAFrozenConsoleIsNotHealthyHoweverOftenOneClicksInABrowser(t *testing.T) {
	page := watch(t, tallytest.New(t, tallytest.Config{}).Client(0)).Handler()
	var frozen atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if frozen.Load() {
			<-r.Context().Done()
		} else {
			page.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	b := newTab(t)
	b.do(chromedp.Navigate(server.URL))
	b.shows("#verdict", "Healthy")
	frozen.Store(true)
	b.evaluate(`import("./address.js").then(({ go, addressOf }) => { let n = 0; setInterval(() => go(addressOf({ lane: ++n })), 200); return "" })`)
	b.shows("#verdict", "The console is not answering", "since")
	b.holds(grey("#brokers"))
	if got := b.evaluate(`dispatchEvent(new PopStateEvent("popstate")), document.getElementById("verdict").className`); got != "bad" {
		t.Errorf("after a click, the verdict is %s", got)
	}
}

func TestBrokersThatCanNoLongerBeAskedLookOldInABrowser(t *testing.T) {
	client := tallytest.New(t, tallytest.Config{}).Client(0)
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, client)) + "?broker=bank-1"))
	b.shows("#about", "It votes")
	check(t, client.Close())
	b.shows("#problems", "brokersLast known at")
	b.holds(grey("#brokers") + " && " + grey("#about"))
}

func TestALaneIsLateFromAShortStallAgeInABrowser(t *testing.T) {
	c := New(nil)
	c.cluster.set(&tallylog.ClusterInfo{
		Members: []tallylog.MemberInfo{},
		Groups:  []tallylog.GroupConfig{{Name: "brisk", StallAge: tallylog.Duration{Duration: time.Second}}},
	}, nil)
	g := &group{Name: "brisk"}
	c.watched.Add(g.Name, g)
	c.takeLanes(g, &tallylog.GroupInfo{
		Lanes:   []tallylog.GroupLane{{Owner: 1, End: 1, Lag: 2 * time.Second}},
		Workers: []tallylog.GroupWorker{{ID: 1, Member: "bank-0"}},
	})
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, c) + "?group=brisk&lane=0"))
	b.shows("#about .why.bad", "has waited 2 s")
}

func TestAnAnswerFromBeforeAPauseIsNotCurrentInABrowser(t *testing.T) {
	c := New(nil)
	c.status = answer[tallylog.Status]{Value: &tallylog.Status{Brokers: []tallylog.BrokerStatus{}, Problems: []tallylog.Problem{}}, At: time.Now().Add(-time.Minute)}
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, c)))
	b.shows("#verdict", "The brokers' state is not known")
}

func TestAnotherGroupIsNotShownWithTheFirstOnesLanesInABrowser(t *testing.T) {
	page := watch(t, tallytest.New(t, tallytest.Config{}).Client(0)).Handler()
	var down atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if down.Load() {
			http.Error(w, "down", http.StatusBadGateway)
		} else {
			page.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	b := newTab(t)
	b.do(chromedp.Navigate(server.URL))
	b.holds(`!document.getElementById("group").hidden`)
	down.Store(true)
	b.shows("#verdict", "The console is not answering")
	b.evaluate(`import("./address.js").then(({ go, addressOf }) => (go(addressOf({ group: "another" })), ""))`)
	b.holds(`document.getElementById("group").hidden`)
	b.evaluate(`document.getElementById("freeze").click(), ""`)
	b.shows("#verdict", "This page is frozen")
	b.holds(grey("#brokers") + ` && document.getElementById("group").hidden`)
}
