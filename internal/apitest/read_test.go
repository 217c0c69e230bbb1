package apitest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/lab/clock"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

func TestReadYieldsExactlyItsSpan(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := madeup.Cluster(t, tallytest.Config{Members: 4, Lanes: 2}).Client(0)
		AppendPayments(t, c, 2, 0, 2)
		first, err := Collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		if err != nil || len(first) != 4 || first[0].Member != "bank-0" {
			t.Fatalf("got %+v, %v", first, err)
		}
		AppendPayments(t, c, 2, 2, 4)

		for want, span := range map[string]tallylog.Span{
			"1/0 1/1 1/2 1/3":     {Lanes: []int{1, 1}, UntilEnd: true},
			"0/3 1/0":             {From: map[int]uint64{0: 3}, To: map[int]uint64{0: 4, 1: 1}},
			"0/2 0/3 1/1 1/2 1/3": {Since: first[0].Appended.Add(1), From: map[int]uint64{1: 1}, UntilEnd: true},
			"1/3":                 {Since: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC), From: map[int]uint64{1: 3}, UntilEnd: true},
			"":                    {Since: time.Now().Add(time.Hour), UntilEnd: true},
		} {
			span.Topic = tallytest.Topic
			records, err := Collect(c.Read(t.Context(), span))
			slices.SortStableFunc(records, func(a, b tallylog.Record) int { return a.Lane - b.Lane })
			var values []string
			for _, r := range records {
				values = append(values, string(r.Value))
			}
			if got := strings.Join(values, " "); got != want || err != nil {
				t.Errorf("got %q, %v; want %q", got, err, want)
			}
		}
		for _, span := range []tallylog.Span{{Topic: "unknown"}, {Topic: tallytest.Topic, Lanes: []int{2}}} {
			if _, err := Collect(c.Read(t.Context(), span)); !errors.Is(err, tallylog.ErrNotFound) {
				t.Errorf("%+v: %v", span, err)
			}
		}

		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for record, err := range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, Lanes: []int{0}, From: map[int]uint64{0: 3}}) {
			switch {
			case err != nil && !errors.Is(err, context.Canceled):
				t.Fatal(err)
			case record.Offset == 3:
				AppendPayments(t, c, 1, 4, 5)
			case record.Offset == 4:
				cancel()
			}
		}
		if ctx.Err() == nil {
			t.Fatal("an endless read ended")
		}
	})
}

func TestTheLedgerAndAProofSayWhoSettledAnEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Members: 4, Lanes: 2})
		c := cluster.Client(0)
		AppendPayments(t, c, 2, 0, 3)
		Settle(t, cluster.Client(2), 3)

		commits, err := Collect(c.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Lane: new(1), Member: "bank-2"}))
		var next uint64
		for _, e := range commits {
			if e.From == next && e.Lane == 1 {
				next = e.To
			}
		}
		if err != nil || next != 3 {
			t.Fatalf("got %+v, %v", commits, err)
		}
		if others, err := Collect(c.Ledger(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Member: "bank-0"})); err != nil || len(others) > 0 {
			t.Fatalf("got %+v, %v", others, err)
		}

		file, err := c.Prove(t.Context(), tallytest.Topic, 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		clusterFile := filepath.Join(filepath.Dir(cluster.AdminProfile()), "cluster.toml")
		mailed := slices.Concat([]byte("\ufeff"), bytes.TrimSpace(bytes.ReplaceAll(file, []byte("\n"), []byte("\r\n"))))
		finding, err := tallylog.Verify(clusterFile, mailed)
		if err != nil {
			t.Fatal(err)
		}
		if e := finding.Event; string(e.Value) != "0/1" || e.Member != "bank-0" || e.Commits[0].Member != "bank-2" || len(e.Commits[0].WorkerKey) == 0 ||
			e.Rejections[0].Reason != "no such account" {
			t.Fatalf("got %+v", e)
		}

		other, err := c.Prove(t.Context(), tallytest.Topic, 1, 1)
		if err != nil {
			t.Fatal(err)
		}
		otherProof, _, _ := dispute.Decode(other)
		for name, forge := range map[string]func(*wire.EventProof){
			"another value":   func(p *wire.EventProof) { p.Event.Answer.Event.Event = otherProof.Event.Answer.Event.Event },
			"another offset":  func(p *wire.EventProof) { p.Event.Query.GetEvent().Offset++ },
			"another member":  func(p *wire.EventProof) { p.Event.Answer.Event.Member++ },
			"another worker":  func(p *wire.EventProof) { p.Records[0].Answer.Records[0].Member++ },
			"another commit":  func(p *wire.EventProof) { p.Records = otherProof.Records },
			"another request": func(p *wire.EventProof) { p.Requests[0][len(p.Requests[0])/4]++ },
			"one broker":      func(p *wire.EventProof) { p.Event.Attestations = slices.Repeat(p.Event.Attestations[:1], 3) },
		} {
			p, _, _ := dispute.Decode(file)
			if raw := wire.Encode(p); bytes.Contains(raw, []byte("0/2")) || bytes.Contains(raw, []byte("1/1")) {
				t.Fatal("the proof shows another payment")
			}
			forge(p)
			if _, err := tallylog.Verify(clusterFile, dispute.EncodeEvent(p)); err == nil {
				t.Errorf("a proof with %s held", name)
			}
		}
	})
}

const day = 24 * time.Hour

// calendars is how far every broker's calendar is ahead. TLS goes by the machine's own.
type calendars struct{ atomic.Int64 }

func (c *calendars) install(host *server.Host) { host.Loop = steppedLoop{host.Loop, c} }

type steppedLoop struct {
	loop.Loop
	ahead *calendars
}

func (l steppedLoop) Wall() time.Time { return l.Loop.Wall().Add(time.Duration(l.ahead.Load())) }
func (l steppedLoop) Fork() loop.Loop { return steppedLoop{l.Loop.Fork(), l.ahead} }

func TestRequestsAndAppendsGoOnWhileEveryBrokersClockSteps(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var ahead calendars
		c := DialAll(t, RunFounded(t, identity.NewestRules, ahead.install))
		end := 0
		for _, step := range []time.Duration{0, 100 * day, 0} {
			ahead.Store(int64(step))
			end = appendUntilDated(t, c, end, step)
		}
		Settle(t, c, uint64(end))
	})
}

func TestAClusterWhoseTimeJumpedPastEveryCertificateCanUpgrade(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		var ahead calendars
		dir := RunFounded(t, identity.FirstRules, ahead.install, takeAnyWork)
		c := asFirstRelease(DialAll(t, dir))
		AppendPayments(t, c, 2, 0, 1)
		ahead.Store(int64(400 * day))
		awaitDenial(t, c)
		ahead.Store(0)

		for id := range 3 {
			folder, err := member.Open(dir.Member(id))
			must(t, err)
			_, err = folder.Renew(folder.Path("client.crt"), 500*day)
			must(t, err)
		}
		renewed := DialAll(t, dir)
		_, err := renewed.Admin().Upgrade(t.Context(), "", tallylog.NewestRules)
		must(t, err)
		// Block time falls some blocks after the upgrade, and until then the first client's certificate may still be its old one.
		end := appendUntilDated(t, renewed, 1, 0)
		Settle(t, c, uint64(appendUntilDated(t, c, end, 0)))
	})
}

// awaitDenial asks briefly each time, since under the first rules a jump expires a request on its way.
func awaitDenial(t *testing.T, c *tallylog.Client) {
	t.Helper()
	for range 1000 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := c.DescribeCluster(ctx)
		if cancel(); errors.Is(err, tallylog.ErrDenied) {
			return
		}
	}
	t.Fatal("the certificate is still admitted")
}

// appendUntilDated appends to both lanes until events are dated about that far from now, and returns the lanes' end.
func appendUntilDated(t *testing.T, c *tallylog.Client, end int, ahead time.Duration) int {
	t.Helper()
	for range 1000 {
		AppendPayments(t, c, 2, end, end+1)
		end++
		records, err := Collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, Lanes: []int{0}, To: map[int]uint64{0: uint64(end)}}))
		must(t, err)
		if (time.Until(records[end-1].Appended) - ahead).Abs() < day {
			return end
		}
	}
	t.Fatalf("block time did not come to %v from now", ahead)
	return end
}

func TestAReadFromATimeSkipsNothingWhenClocksAreSetBack(t *testing.T) {
	for name, from := range map[string]time.Duration{"that is past": -2 * time.Second, "that is to come": 5 * time.Second} {
		madeup.Run(t, name, func(t *testing.T) {
			ahead := new(atomic.Int64)
			c := DialAll(t, serveWithClocks(t, ahead))
			ahead.Store(int64(time.Hour))
			time.Sleep(10 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			given := make(chan int)
			go func() {
				records, _ := Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, Since: time.Now().Add(time.Hour + from)}))
				given <- len(records)
			}()
			time.Sleep(10 * time.Second)
			ahead.Store(0)
			time.Sleep(10 * time.Second)
			AppendPayments(t, c, 2, 0, 3)
			if got := <-given; got != 6 {
				t.Errorf("it was given %d events of 6", got)
			}
		})
	}
}

// serveWithClocks runs a cluster whose brokers' calendars are all ahead.
func serveWithClocks(t *testing.T, ahead *atomic.Int64) devnet.Dir {
	return serveFoundedWithClocks(t, identity.NewestRules, ahead)
}

func serveFoundedWithClocks(t *testing.T, rules identity.Rules, ahead *atomic.Int64) devnet.Dir {
	dir := devnet.Dir(t.TempDir())
	must(t, dir.Lay(devnet.Spec{Rules: rules, Terms: devnet.DefaultTerms(2), Brokers: devnet.Loopback(7000, 4)}))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for m := range 4 {
		settings, err := config.LoadBroker(dir.Broker(m))
		must(t, cmp.Or(err, server.CreateData(settings)))
		running.Go(func() {
			stepped := func(h *server.Host) { h.Loop = clock.Stepped{Loop: h.Loop, Ahead: ahead} }
			_ = madeup.Machine(t).RunBroker(t.Context(), settings, slog.New(slog.DiscardHandler), stepped)
		})
	}
	return dir
}

func TestAReadFromATimeToComeOutlastsAnOutageAtThatTime(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		c, given := cluster.Client(0), make(chan string)
		go func() {
			records, err := Collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, Since: time.Now().Add(10 * time.Second), To: map[int]uint64{0: 5}}))
			given <- fmt.Sprint(len(records), err)
		}()
		time.Sleep(time.Second)
		AppendPayments(t, c, 1, 0, 2)
		must(t, cluster.StopBroker(1))
		must(t, cluster.StopBroker(2))
		time.Sleep(2 * time.Minute)
		cluster.StartBroker(1)
		cluster.StartBroker(2)
		AppendPayments(t, c, 1, 2, 5)
		if got := <-given; got != "3 <nil>" {
			t.Errorf("it ended with %s", got)
		}
	})
}

func TestAReadGoesOnWithAVoterThatIsYetToLeave(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a", "b")
		c := madeup.Dial(t, cluster.AdminProfile())
		_, err := c.Admin().Propose(t.Context(), "", tallylog.SwapMember(candidateCard(t, cluster), "bank-3"))
		must(t, err)
		time.Sleep(time.Second)
		must(t, errors.Join(cluster.StopBroker(1), cluster.StopBroker(2)))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if records, err := Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, To: map[int]uint64{0: 2}})); len(records) != 2 {
			t.Errorf("it was given %d events, and then %v", len(records), err)
		}
	})
}

func candidateCard(t *testing.T, cluster *tallytest.Cluster) tallylog.Card {
	profile, err := config.LoadProfile(cluster.AdminProfile())
	must(t, err)
	folder, err := member.Create(t.TempDir(), config.Card{Name: "bank-4", Address: "127.0.0.1:1"}, "", profile.Cluster.ID)
	must(t, err)
	return tallylog.Card(folder.Card)
}

// A program is started ahead of a cut-over, and asks for the events from then on. It may
// wait or be refused, but the earlier ones are another system's to settle.
func TestAReadFromATimeToComeGivesNoEarlierEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 2})
		c, cutOver := cluster.Client(0), time.Now().Add(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		given := make(chan []tallylog.Record)
		go func() {
			records, _ := Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, Since: cutOver}))
			given <- records
		}()
		time.Sleep(2 * time.Second)
		AppendPayments(t, c, 2, 0, 3)

		if records := <-given; len(records) > 0 {
			t.Errorf("it was given %d events, the first of them appended %v before Since", len(records), cutOver.Sub(records[0].Appended).Round(time.Minute))
		}
	})
}

func TestOffsetsAtATimeToComeNeverChange(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		c := madeup.Cluster(t, tallytest.Config{Lanes: 2}).Client(0)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if offsets, err := c.OffsetsAt(ctx, tallytest.Topic, time.Now().Add(time.Hour)); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("for a time past its deadline it gave %v, %v", offsets, err)
		}
		cutOff, early := time.Now().Add(2*time.Second), make(chan string, 1)
		go func() { early <- fmt.Sprint(c.OffsetsAt(ctx, tallytest.Topic, cutOff)) }()
		time.Sleep(500 * time.Millisecond)
		AppendPayments(t, c, 2, 0, 3)
		first := <-early
		AppendPayments(t, c, 2, 3, 6)
		if again := fmt.Sprint(c.OffsetsAt(ctx, tallytest.Topic, cutOff)); first != again || !strings.HasSuffix(first, "<nil>") {
			t.Errorf("it gave %s beforehand, and %s afterwards", first, again)
		}
	})
}

func TestATimeThatRetentionHasPassedIsAnErrorAndNeverAJump(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{
			Topics:   []tallylog.TopicConfig{{Name: "t", Lanes: 2, Writers: []string{"*"}, Readers: []string{"*"}}},
			Settings: tallylog.Settings{RetentionAge: tallylog.Duration{Duration: time.Second}},
		})
		ctx, client, before := t.Context(), cluster.Client(0), time.Now().Add(-time.Minute)
		p, err := client.OpenProducer(ctx, "")
		if err == nil {
			_, err = p.Send(ctx, nil, tallylog.Event{Topic: "t", Lane: new(0)})
		}
		for lanes := make([]tallylog.LaneRange, 1); err == nil && lanes[0].Start == 0; time.Sleep(50 * time.Millisecond) {
			lanes, err = client.DescribeTopic(ctx, "t")
		}
		if err != nil {
			t.Fatal(err)
		}
		read := func(span tallylog.Span) (err error) {
			span.Topic, span.UntilEnd = "t", true
			for _, err = range client.Read(ctx, span) {
				break
			}
			return err
		}
		if err := read(tallylog.Span{Since: before}); !errors.Is(err, tallylog.ErrTrimmed) {
			t.Errorf("a read from before the removed event gave %v", err)
		}
		if offsets, err := client.OffsetsAt(ctx, "t", before); !errors.Is(err, tallylog.ErrTrimmed) || !slices.Equal(offsets, []uint64{1, 0}) {
			t.Errorf("OffsetsAt gave %v, %v", offsets, err)
		}
		for name, span := range map[string]tallylog.Span{
			"with no time": {}, "from a later time": {Since: time.Now()}, "of a whole lane": {Since: before, Lanes: []int{1}},
		} {
			if err := read(span); err != nil {
				t.Errorf("a read %s gave %v", name, err)
			}
		}
	})
}

func TestStatusNamesAGroupWhoseHandlerIsStuck(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := OneLane(t, "a")
		handler, _, _ := blocking()
		client := cluster.Client(0)
		leave, _ := RunWorker(t, client, tallylog.WorkerConfig{}, handler)
		defer leave()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			status, err := client.Status(t.Context())
			if slices.ContainsFunc(status.Problems, func(p tallylog.Problem) bool { return p.Kind == tallylog.ProblemLate }) {
				return
			}
			if err != nil || time.Now().After(deadline) {
				t.Fatalf("the status is %+v, %v", status, err)
			}
		}
	})
}
