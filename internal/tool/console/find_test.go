//go:build browser

// The tag browser tests the page in a real browser (gain not measured). It is off, since it needs
// Chromium. Turn it on after a change to the page. See journal/decisions/monitoring.md.

package console

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
	"github.com/tallyway/tallylog/tallytest"
)

func TestFindingWhyOneOfManyLanesIsLateInABrowser(t *testing.T) {
	const late, columns = 137, 64
	name, trouble := "ledger-"+strings.Repeat("x", 50), "no database at "+strings.Repeat("y", 200)
	cluster := patientCluster(t, identity.MaxLanes, 5*time.Second)
	send(t, cluster, tallytest.Topic, late, late)
	work(t, cluster.Client(1), name, func(_ context.Context, b tallylog.Batch) error {
		if b.Offset == 0 {
			return tallylog.Reject(0, "account closed")
		}
		return errors.New(trouble)
	})
	page := serve(t, watch(t, cluster.Client(0)))

	onEachScreen(t, func(b tab) {
		explains := func() {
			b.t.Helper()
			b.shows("#details", "Lane 137 of", "keeps failing at offset 1", "bank-1 #1", name, trouble, "Committed offset\n1\n", "vacant", "account closed")
			b.shows(`#details [data-lag="3"]`, " ")
			b.fits()
		}
		dismiss := func() {
			b.t.Helper()
			b.press("#details .close")
			b.holds(`document.getElementById("details").hidden`)
		}
		b.do(chromedp.Navigate(page))
		square := func(lane int) (x, y float64) {
			return b.locate("#by-lag", (float64(lane%columns)+0.5)/columns, (float64(lane/columns)+0.5)/columns)
		}
		b.shows(`#behind [data-lag="3"]`, " ")
		eventually(b.t, "the map pick out the late lane", func() bool { return b.isRedAt(square(late)) && !b.isRedAt(square(late+1)) })
		b.pauseWhen(showing("#behind", name, trouble), showing(`#behind [data-lag="3"]`, " "), showing("#moves", "vacant"), showing("#rejected", "account closed"))
		b.fits()

		b.pressAt(square(late))
		explains()
		b.press(`#details a[href$="worker=1"]`)
		b.shows("#details", "Worker #1 of", "keeps failing in 1 lane", "4,096", trouble, "vacant")
		b.fits()
		dismiss()

		b.press(`#behind a[href$="lane=137"]`)
		explains()
		dismiss()

		b.search("LEDGER-x")
		b.shows("#found a", "Worker 1")
		b.press("#found a")
		b.shows("#details", "Worker #1 of")

		b.keys("/", "4095", kb.Enter)
		b.shows("#details", "Lane 4095 of", "Every event is committed")
		b.keys(kb.Escape)
		b.holds(`document.getElementById("details").hidden`)
		b.keys("/", "1", kb.ArrowDown, kb.ArrowDown, kb.ArrowDown, kb.Enter) // past lane 1 and broker 1
		b.shows("#details", "Worker #1 of")
		b.do(chromedp.Focus(chromedp.CSS("#by-lag")))
		b.keys(kb.ArrowDown, strings.Repeat(kb.ArrowDown, late/columns), strings.Repeat(kb.ArrowRight, late%columns))
		explains()

		link := b.evaluate("location.href")
		if want := page + "/?group=settlement&lane=137"; link != want {
			b.t.Errorf("the link is %s, want %s", link, want)
		}
		b.do(chromedp.Navigate(link + "000"))
		b.shows("#details", "has lanes 0 to 4095")
		b.do(chromedp.Navigate(link))
		explains()
	})
}

// clusterWithStores has bank-2 list two stores, of which only the first runs.
func clusterWithStores(t *testing.T) (*tallylog.Client, []devnet.Server) {
	const brokers = 4
	port, dir, quiet := devnettest.Ports(t), devnet.Dir(t.TempDir()), slog.New(slog.DiscardHandler)
	stores := devnet.Loopback(port+brokers, 2)
	check(t, dir.Lay(devnet.Spec{Terms: devnet.DefaultTerms(4), Brokers: devnet.Loopback(port, brokers), Stores: [][]devnet.Server{2: stores, 3: nil}}))
	for member := range brokers {
		settings, err := config.LoadBroker(dir.Broker(member))
		check(t, err)
		check(t, server.CreateData(settings))
		background(t, func(ctx context.Context) error { return server.RunBroker(ctx, settings, quiet) })
	}
	settings, err := config.LoadStore(dir.Store(2, 0))
	check(t, err)
	background(t, func(ctx context.Context) error { return server.RunStore(ctx, settings, quiet) })
	client, err := tallylog.Dial(t.Context(), dir.Profile())
	check(t, err)
	t.Cleanup(func() { check(t, client.Close()) })
	return client, stores
}

func TestFindingAStoreInABrowser(t *testing.T) {
	client, stores := clusterWithStores(t)
	running, absent := stores[0].Address, stores[1].Address
	_, port, _ := strings.Cut(running, ":")
	page := serve(t, watch(t, client))
	onEachScreen(t, func(b tab) {
		b.do(chromedp.Navigate(page))
		b.pauseWhen(showing("#brokers", "1 of 2 stores serving"), showing("#problems", absent), showing("#members", "bank-2"))
		b.press(".stores a.bad")
		b.shows("#details", "Store 1 of bank-2", "It is not connected", absent)
		b.fits()
		b.search(port)
		b.shows("#found a", "Store 0", running)
		b.press("#found a")
		b.shows("#details", "Store 0 of bank-2", "It takes new events", "free of")
		b.keys("/", "bank-2 store 1", kb.Enter)
		b.shows("#details", "Store 1 of bank-2")

		link := b.evaluate("location.href")
		if want := fmt.Sprint(page, "/?group=settlement&broker=bank-2&store=", url.QueryEscape(absent)); link != want {
			b.t.Errorf("the link is %s, want %s", link, want)
		}
		b.do(chromedp.Navigate(link))
		b.shows("#details", "Store 1 of bank-2", "It is not connected")
	})
}
