//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/tallyway/tallylog"
)

// visit shows a console that nothing updates, after a change to what it knows.
func (b tab) visit(info *tallylog.GroupInfo, query string, change func(*Console, *group)) *Console {
	c := described("g", info)
	change(c, c.watchedGroups()[0])
	c.status.At = time.Now().Add(time.Hour) // so that it stays current, however slow the browser is
	c.cluster.At, c.watchedGroups()[0].Lanes.At = c.status.At, c.status.At
	b.do(chromedp.Navigate(serve(b.t, c) + "?group=g&" + query))
	return c
}

func TestThePageGivesTheCommandsVerdictsInABrowser(t *testing.T) {
	b, workers := newTab(t), []tallylog.GroupWorker{{ID: 1, Member: "bank-0"}}
	asItIs := func(*Console, *group) {}

	b.visit(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Owner: 1, End: 1, Trouble: "no database"}}, Workers: workers}, "", asItIs)
	b.shows("#verdict.warn", "1 lane failing in g")
	b.shows("#problems", "Handlers keep failing in 1 of its 1 lane")

	backlog := &tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{End: 9, Lag: time.Minute}}, Workers: workers}
	b.visit(backlog, "worker=1", func(c *Console, g *group) {
		backlog.Lanes[0].Owner = 1
		c.takeLanes(g, backlog)
		standing := c.standings["g"]
		standing.at = time.Date(2000, 1, 1, 9, 30, 0, 0, time.UTC)
		c.standings["g"] = standing
	})
	b.shows("#about .why.warn", "working off a backlog")
	b.shows("#verdict", "1 lane late in g (as of 09:30:00)")
	b.shows("#problems", "(as of 09:30:00)")

	b.visit(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Paused: true, PausedByVote: true, PauseAskedBy: []string{"bank-0"}}}}, "", asItIs)
	b.shows("#problems", "takes a vote, with tallylog group resume g --vote")
	b.holds("!(" + showing("#problems", "members that ask") + ")")

	c := b.visit(&tallylog.GroupInfo{Lanes: []tallylog.GroupLane{{Topic: "a"}, {Topic: "b"}}}, "", func(c *Console, g *group) {
		c.cluster.Value.Groups[0].Topics = []string{"a", "b"}
		g.moves.from, g.rejected.from = time.Now(), time.Now()
		g.rejected.entries = []tallylog.RejectedEvent{{Approvers: "bank-0,bank-1"}}
	})
	b.shows("#moves", "tallylog group moves g --topic a")
	b.shows("#rejected", "tallylog group rejected g --topic a", "tallylog group rejected g --topic b", "a vote of bank-0, bank-1")

	const freeze = `document.getElementById("freeze").click(), ""`
	b.evaluate(freeze)
	c.mu.Lock()
	c.cluster.Value = &tallylog.ClusterInfo{Members: []tallylog.MemberInfo{}}
	c.mu.Unlock()
	b.evaluate(`import("./address.js").then(({ go, addressOf }) => go(addressOf({ lane: 0 })) ?? "")`)
	b.shows("#about", "group g has been deleted")
	b.evaluate(freeze)
	b.shows("#problems", "Group g has been deleted")
}
