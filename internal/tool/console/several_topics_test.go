//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func TestAGroupOfTwoTopicsInABrowser(t *testing.T) {
	all, topics := []string{"*"}, []string{"orders", "cancellations"}
	cluster := tallytest.New(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{{Name: topics[0], Lanes: 4, Writers: all, Readers: all}, {Name: topics[1], Lanes: 4, Writers: all, Readers: all}},
		Groups: []tallylog.GroupConfig{{Name: tallytest.Group, Topics: topics, Members: all, StallAge: tallylog.Duration{Duration: time.Hour}}},
	})
	send(t, cluster, "orders", 3, 3, 3)
	send(t, cluster, "cancellations", 3, 3)
	send(t, cluster, "orders", 3)
	workOn(t, cluster.Client(1), tallylog.WorkerConfig{Topics: topics}, func(_ context.Context, b tallylog.Batch) error {
		switch {
		case b.Offset == 0:
			return tallylog.Reject(0, "first of "+b.Topic)
		case b.Topic == "cancellations":
			return errors.New("no database")
		}
		return nil
	})
	page := serve(t, watch(t, cluster.Client(0)))
	onEachScreen(t, func(b tab) {
		b.do(chromedp.Navigate(page))
		b.shows("#groups", "settlement (orders, cancellations)")
		b.shows("#lane", "4 lanes")
		b.shows("#moves", "vacant 4")
		b.shows("#rejected", "orders 0", "first of orders", "cancellations 0", "first of cancellations")
		b.keys("/", "lane 3", kb.Enter)
		b.shows("#details", "keeps failing at offset 1 of cancellations", "2 events", "orders\t3\t1", "cancellations\t1\t1", "consume cancellations --lanes 3 --offset 1")
		b.fits()
	})
}
