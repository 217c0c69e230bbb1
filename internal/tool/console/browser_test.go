//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
	"github.com/tallyway/tallylog/tallytest"
)

func TestThePageInABrowser(t *testing.T) {
	cluster := troubledCluster(t)
	server := httptest.NewServer(watch(t, cluster.Client(0)).Handler())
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
	b.shows("#workers", markupName)
	b.keys("/", "lane 1", kb.Enter)
	b.shows("#details", "Lane 1 of", markupName, markupTrouble)
	b.keys("/", "onerror")
	b.shows("#found", markupName)
	b.keys(kb.Enter)
	b.shows("#details", "Worker #1 of", markupName, markupReason)
	b.evaluate(fmt.Sprintf(`import("./address.js").then(({ go, addressOf }) => go(addressOf({ broker: "bank-0", store: %q })) ?? "")`, markupReason))
	b.shows("#details", markupReason, "neither listed")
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

// patientCluster takes a lane from a slow worker only at the stall age.
func patientCluster(t *testing.T, lanes uint32, stallAge time.Duration) *tallytest.Cluster {
	all, hour := []string{"*"}, tallylog.Duration{Duration: time.Hour}
	return tallytest.New(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: lanes, Writers: all, Readers: all}},
		Groups: []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: all, SessionTimeout: hour, HandoffDeadline: hour, StallAge: tallylog.Duration{Duration: stallAge}}},
	})
}

func TestAProposalInABrowser(t *testing.T) {
	c := New(nil)
	c.status.set(&tallylog.Status{Brokers: []tallylog.BrokerStatus{}, Problems: []tallylog.Problem{}, Proposals: []tallylog.ProposalStatus{{ID: "01ab", Awaits: []string{"bank-2", markupName}}}}, nil)
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, c)))
	b.shows("#problems", "It awaits bank-2, "+markupName, "proposal show 01ab")
}

func succeed(context.Context, tallylog.Batch) error { return nil }

func TestManyMovesAndAWorkerThatHasGoneInABrowser(t *testing.T) {
	cluster := patientCluster(t, 1024, time.Hour)
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0)))))
	leave := work(t, cluster.Client(1), "the first", succeed)
	b.shows("#moves", "vacant")
	b.shows("#workers", "the first")
	work(t, cluster.Client(2), "", succeed)
	b.shows("#moves", "balance")
	b.shows("#workers tbody tr:nth-child(2)", "512")
	leave()
	b.shows("#moves", "The newest 200", "vacant 1,024", "leave 512", "tallylog group moves "+tallytest.Group)
	b.shows("#moves tbody tr:first-child td:nth-child(5)", "leave")
	b.holds("!(" + showing("#workers", "the first") + ")")
	b.shows("#moves tbody tr:first-child td:nth-child(3)", "bank-1 #1", "the first")
	b.keys("/", "first", kb.Enter)
	b.shows("#details", "Worker #1 of", "not in the group now", "the first", "leave")
}

func TestAListSaysHowFarBackItGoesInABrowser(t *testing.T) {
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, New(nil))))
	for list, want := range map[string]string{
		`{}`:           "Reading…",
		`{read: true}`: "None.",
		`{read: true, from: "2027-01-04T09:00:00Z"}`: "None since 2027-01-04 09:00:00. For the rest: tallylog group rejected g",
	} {
		const script = `import("./lists.js").then(({ rejectedList }) => rejectedList({ name: "g" }, { entries: [], ...%s }).map((part) => part?.textContent).join(""))`
		if got := b.evaluate(fmt.Sprintf(script, list)); got != want {
			t.Errorf("%s is shown as %q, want %q", list, got, want)
		}
	}
}

func TestDeadAndWaitingBrokersDifferInABrowser(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0)))))
	for member := 1; member < 4; member++ {
		check(t, cluster.StopBroker(member))
	}
	cluster.StartBroker(1)
	b.shows("#brokers .warn:nth-child(2)", "up, not yet voting", "waiting for peers")
	b.shows("#brokers .bad:nth-child(3)", "down")
	b.holds(`document.querySelector("#brokers .bad").offsetLeft < document.querySelector("#brokers article").offsetLeft`)
}

func TestUpdatesKeepSelectedTextAndTheMenuLoadsNoPageInABrowser(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{Groups: []tallylog.GroupConfig{{Name: "other", Topic: tallytest.Topic, Members: []string{"*"}}}})
	send(t, cluster, tallytest.Topic, 2)
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0)))))
	b.shows("#behind", "nobody")
	// The row has an age in it, so each update changes it. A new page would not have the variable.
	selected := b.evaluate(`getSelection().selectAllChildren(document.querySelector("#behind tbody tr")), window.loaded = String(getSelection())`)
	for range 3 {
		b.updates()
	}
	if got := b.evaluate(`String(getSelection())`); got != selected || got == "" {
		t.Errorf("%q was selected, and now %q is", selected, got)
	}

	b.do(chromedp.Focus(chromedp.CSS("#groups")))
	b.keys(kb.ArrowDown)
	b.holds(`location.search == "?group=other" && window.loaded`)
	b.evaluate(`history.back(), ""`)
	b.holds(fmt.Sprintf(`document.getElementById("groups").value == %q && window.loaded`, tallytest.Group))
}

func TestTheVerdictCoversEveryGroupInABrowser(t *testing.T) {
	topic := func(name, reader string) tallylog.TopicConfig {
		return tallylog.TopicConfig{Name: name, Lanes: 2, Writers: []string{"*"}, Readers: []string{reader}}
	}
	cluster := tallytest.New(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{topic("open", "*"), topic("closed", "bank-1")},
		Groups: []tallylog.GroupConfig{
			{Name: "calm", Topic: "open", Members: []string{"*"}},
			{Name: "patient", Topic: "open", Members: []string{"*"}, StallAge: tallylog.Duration{Duration: 8 * time.Second}},
			{Name: "hidden", Topic: "closed", Members: []string{"bank-1"}, StallAge: tallylog.Duration{Duration: time.Second}},
		},
	})
	server := httptest.NewServer(watch(t, cluster.Client(0)).Handler())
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

	send(t, cluster, "open", 1)
	b.shows("#verdict", "4 lanes late in 3 groups")
	b.shows("#problems", "hidden2 lanes late; 2 with no worker")
	b.shows(`#problems a[href="?group=patient&lane=1"]`, "See lane 1")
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

func TestCandidatesAndParticipantsAreListedInABrowser(t *testing.T) {
	cluster, keys := tallytest.New(t, tallytest.Config{}), identitytest.New(4, 1)
	admin, err := tallylog.Dial(t.Context(), cluster.AdminProfile())
	check(t, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(t.Context(), "", tallylog.AdmitMember(
		tallylog.Card{Name: "bank-8", CA: keys.Authority(8).Certificate},
		tallylog.Card{Name: "bank-9", CA: keys.Authority(9).Certificate, BrokerKey: keys.Member(9).BrokerKey, Address: "127.0.0.1:" + strconv.Itoa(devnettest.Ports(t))}))
	check(t, err)
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0)))))
	b.shows("#standings tbody tr:first-child", "bank-9", "candidate")
	b.shows("#standings tbody tr:last-child", "bank-8", "participant", "50")
}
