//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAGroupThatIsCatchingUpSaysWhenItWillBeLevelInABrowser(t *testing.T) {
	cluster := patientCluster(t, 1, time.Hour)
	producer, err := cluster.Client(0).OpenProducer(t.Context(), "")
	check(t, err)
	_, err = producer.Send(t.Context(), nil, slices.Repeat([]tallylog.Event{{Topic: tallytest.Topic}}, 1000)...)
	check(t, err)
	var quick atomic.Bool
	workOn(t, cluster.Client(1), tallylog.WorkerConfig{MaxBatch: 1}, func(context.Context, tallylog.Batch) error {
		if !quick.Load() {
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0)))))
	b.shows("#verdict", "Group settlement is catching up")
	b.holds(`/will be level in about [\d.]+ (s|min|h|d), at [-\d :]+ UTC: [\d,]+ uncommitted, \d+\/s arriving/.test(document.getElementById("problems").innerText)`)
	quick.Store(true)
	b.shows("#verdict", "Healthy")
	b.holds("!(" + showing("#problems", "catching up") + ")")
}

func TestAGroupThatIsNotGainingAndTheAgeOfALaneThatHasJustMovedInABrowser(t *testing.T) {
	c := described("g", &tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{}}})
	c.cluster.Value.Members = []tallylog.MemberInfo{{Card: tallylog.Card{Name: "bank-1"}}}
	moved := &tallylog.GroupInfo{
		Lanes: []tallylog.GroupLane{{Owner: 1, End: 9000, Lag: 45 * time.Second}}, Workers: []tallylog.GroupWorker{{ID: 1, Member: "bank-1"}}, ArrivalRate: 200, CommitRate: 150,
	}
	c.noteStanding("g", moved)
	c.takeLanes(c.watchedGroups()[0], moved)
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, c)))
	b.shows("#problems", "It is behind, and not gaining: 9,000 uncommitted, 200/s arriving, 150/s committed")
	for _, list := range []string{"#behind", "#workers", "#members"} {
		b.shows(list, "45 s") // as tallylog group describe has it
	}
}

func TestAKeyLeadsToItsLaneAndItsTraceInABrowser(t *testing.T) {
	const lanes, key = 64, "7" // which is also a lane, though not its own
	lane := tallylog.LaneOfKey([]byte(key), lanes)
	cluster := patientCluster(t, lanes, time.Hour)
	producer, err := cluster.Client(0).OpenProducer(t.Context(), "")
	check(t, err)
	_, err = producer.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Key: []byte(key)})
	check(t, err)
	work(t, cluster.Client(1), "", func(context.Context, tallylog.Batch) error { return errors.New("no database") })
	page := serve(t, watch(t, cluster.Client(0)))

	onEachScreen(t, func(b tab) {
		b.do(chromedp.Navigate(page))
		b.pauseWhen(showing("#behind", "no database"))
		b.search(key)
		b.shows("#found", "Lane 7", "Key 7")
		b.press(`#found a[href$="key=7"]`)
		b.shows("#details", fmt.Sprintf("It belongs in lane %d. Its owner's handler keeps failing", lane), "bank-1 #1", "tallylog trace payments --key 7")
		b.fits()
		b.press(fmt.Sprintf(`#details a[href$="lane=%d"]`, lane))
		b.shows("#details", fmt.Sprintf("tallylog trace payments --lane %d --offset 0", lane))

		b.search("20270110" + kb.Enter)
		b.shows("#details", "Key 20270110", fmt.Sprintf("lane %d.", tallylog.LaneOfKey([]byte("20270110"), lanes)))

		const awkward = `Pay  #1 'a' $HOME <b> \'`
		b.search(awkward + kb.Enter)
		b.shows("#details", fmt.Sprintf("lane %d.", tallylog.LaneOfKey([]byte(awkward), lanes)))
		_, argument, _ := strings.Cut(b.evaluate(`document.querySelector("#details code").innerText`), "--key ")
		if read, err := exec.CommandContext(t.Context(), "sh", "-c", "printf %s "+argument).Output(); err != nil || string(read) != awkward {
			b.t.Errorf("a shell reads %s as %q, %v", argument, read, err)
		}
		if !regexp.MustCompile(`^('[^'\\]*'|\\['\\])+$`).MatchString(argument) {
			b.t.Errorf("%s has a backslash within quotes, where fish takes it for an escape", argument)
		}
		b.do(chromedp.Navigate(page + "?key=" + url.QueryEscape("a\x03b")))
		b.shows("#details", "no command is shown")
	})
}

func TestAProposalsRowHasItsSubjectProposerAndCountInABrowser(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0)))))
	p, err := cluster.Client(1).Admin().Propose(t.Context(), "", tallylog.CreateTopic(tallylog.TopicConfig{Name: "refunds", Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}}))
	check(t, err)
	b.shows("#problems", "bank-1 proposes to change topic refunds, with 1 of 3 approvals. It awaits bank-0, bank-2, bank-3", p.ID)
	_, err = cluster.Client(2).Admin().Approve(t.Context(), p.ID)
	check(t, err)
	b.shows("#problems", "with 2 of 3 approvals. It awaits bank-0, bank-3")
	_, err = cluster.Client(3).Admin().Approve(t.Context(), p.ID)
	check(t, err)
	b.holds("!(" + showing("#problems", p.ID) + ")")
}

func TestALyingBrokersPanelInABrowser(t *testing.T) {
	page := serve(t, watch(t, troubledCluster(t).Client(0)))
	onEachScreen(t, func(b tab) {
		b.do(chromedp.Navigate(page))
		b.pauseWhen(showing("#problems", "Download the proof"))
		b.press(`#brokers a[href$="broker=bank-3"]`)
		b.shows("#details", "Broker 3 of bank-3")
		b.shows("#details .why.bad", "evidence")
		b.fits()
	})
}

func TestAnArchivesPanelInABrowser(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{Topics: []tallylog.TopicConfig{
		{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}, Archives: []string{"bank-2"}},
	}})
	send(t, cluster, tallytest.Topic, 0)
	page := serve(t, watch(t, cluster.Client(0)))
	onEachScreen(t, func(b tab) {
		b.do(chromedp.Navigate(page))
		b.pauseWhen(showing("#brokers article:nth-child(3)", "archive "))
		b.press(`#brokers a[href$="broker=bank-2"]`)
		b.shows("#details", "Broker 2 of bank-2", "Archives", tallytest.Topic)
		b.fits()
	})

	c := described("g", &tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{}}})
	c.status.Value.Brokers = []tallylog.BrokerStatus{{Member: "bank-1", State: tallylog.Voting, CertificateExpires: time.Now(), Stores: []tallylog.StoreStatus{}}}
	c.status.Value.Archives = []tallylog.ArchiveStatus{{Topic: "payments", Member: "bank-1", Behind: tallylog.Duration{Duration: 90 * time.Second}, Holds: true}, {Topic: "refunds", Member: "bank-1"}}
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, c) + "?broker=bank-1"))
	b.shows("#brokers", "archive 1m30s behind, holds retention")
	b.shows("#details", "payments\t1m30s behind, holds retention", "refunds\tup to date")
}
