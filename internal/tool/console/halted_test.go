//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAPausedGroupIsNotHealthyInABrowser(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{})
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0))) + "?lane=1"))
	b.shows("#verdict", "Healthy")
	for member := range 2 {
		check(t, cluster.Client(member).Pause(t.Context(), tallytest.Group))
	}
	send(t, cluster, tallytest.Topic, 1)
	b.shows("#verdict.warn", tallytest.Group+" is paused")
	b.shows("#about .why.warn", "It is paused")
	b.shows("#about", "bank-0, bank-1")
	b.shows("#behind", "paused")
}

func TestAGroupWithNoWorkersOrAVotedPauseOrAnEndIsCalledSoInABrowser(t *testing.T) {
	cluster := tallytest.New(t, tallytest.Config{Lanes: 2})
	vote := func(changes ...tallylog.Change) {
		p, err := cluster.Client(0).Admin().Propose(t.Context(), "", changes...)
		for member := 1; err == nil && !p.Applied; member++ {
			p, err = cluster.Client(member).Admin().Approve(t.Context(), p.ID)
		}
		check(t, err)
	}
	vote(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.StallAge.Duration = 10 * time.Minute }))
	b := newTab(t)
	b.do(chromedp.Navigate(serve(t, watch(t, cluster.Client(0))) + "?lane=1"))
	b.shows("#verdict", "Healthy")
	send(t, cluster, tallytest.Topic, 1, 1)
	b.shows("#verdict.warn", tallytest.Group+" has no workers")
	b.shows("#problems", "2 events to handle")

	vote(tallylog.PauseGroup(tallytest.Group))
	b.shows("#problems", "takes a vote, with tallylog group resume settlement --vote")
	b.shows("#about .why.warn", "paused by a vote")

	vote(tallylog.DeleteGroup(tallytest.Group))
	again := tallylog.GroupConfig{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"*"}}
	vote(tallylog.CreateGroupUntil(again, nil, tallylog.Cut{Topic: tallytest.Topic, Ends: []uint64{0, 1}}))
	work(t, cluster.Client(1), "", func(context.Context, tallylog.Batch) error { return nil })
	b.shows("#behind", "The group has finished")
	b.shows("#about .why.good", "reached the group's end")
	b.shows("#verdict.good", "Healthy")
}

// described is a console that has been told of one group.
func described(name string, info *tallylog.GroupInfo) *Console {
	c, g := New(nil), &group{Name: name}
	c.status.set(&tallylog.Status{Spare: 1, Brokers: []tallylog.BrokerStatus{}, Problems: []tallylog.Problem{}}, nil)
	c.cluster.set(&tallylog.ClusterInfo{
		Members: []tallylog.MemberInfo{}, Groups: []tallylog.GroupConfig{{Name: name, StallAge: tallylog.Duration{Duration: time.Second}}},
	}, nil)
	c.watched.Add(name, g)
	c.noteStanding(name, info)
	c.takeLanes(g, info)
	return c
}

func TestWhatHoldsALaneUpIsNamedInABrowser(t *testing.T) {
	b := newTab(t)
	page := serve(t, described("g", &tallylog.GroupInfo{
		Lanes:   []tallylog.GroupLane{{Owner: 1, End: 9, Lag: time.Minute}, {Lane: 1, End: 1, Lag: time.Minute, WaitsFor: &tallylog.Position{Offset: 9}}},
		Workers: []tallylog.GroupWorker{{ID: 1, Member: "bank-0", Unheard: true}},
	}))
	for query, want := range map[string]string{"lane=0": "heartbeats", "worker=1": "heartbeats", "lane=1": "waits for lane 0 to reach offset 9"} {
		b.do(chromedp.Navigate(page + "?group=g&" + query))
		b.shows("#about .why:not(.good)", want)
	}
	b.shows("#workers", "unheard")

	overtaken := &tallylog.GroupInfo{Overtaken: true, Lanes: []tallylog.GroupLane{{End: 9, Lag: time.Minute}}}
	b.do(chromedp.Navigate(serve(t, described("g", overtaken)) + "?group=g&lane=0"))
	b.shows("#problems .bad", "cannot go on")
	b.shows("#about .why.bad", "cannot go on")
}

func TestTheLayoutHoldsStillAndFitsAPhoneInABrowser(t *testing.T) {
	info := &tallylog.GroupInfo{Lanes: make([]tallylog.GroupLane, 12)}
	for i := range info.Lanes {
		info.Lanes[i].Lane = i
	}
	info.Lanes[10].End, info.Lanes[10].Lag, info.Lanes[10].Trouble = 1, time.Minute, strings.Repeat("it failed ", 9)
	b := newTab(t)
	b.do(chromedp.EmulateViewport(360, 900))
	b.do(chromedp.Navigate(serve(t, described(strings.Repeat("w", 64), info)) + "?lane=9"))
	const place = `JSON.stringify([...document.querySelectorAll("#subject a")].find((a) => a.textContent.includes("›")).getBoundingClientRect())`
	b.shows("#subject", "Lane 9")
	before := b.evaluate(place)
	b.evaluate(`import("./address.js").then(({ go, addressOf }) => go(addressOf({ lane: 10 })) ?? "")`)
	b.shows("#subject", "Lane 10")
	if after := b.evaluate(place); after != before {
		t.Errorf("the link to the next lane moved from %s to %s", before, after)
	}
	b.holds(`document.documentElement.scrollWidth <= innerWidth`)
	b.evaluate(`document.getElementById("freeze").click(), ""`)
	b.holds(grey("#problems"))
}
