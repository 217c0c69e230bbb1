package tallylog_test

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/apitest"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

func TestADeletedTopicEndsItsClientsFreesItsEventsAndKeepsItsName(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := apitest.OneLane(t, "a")
		c := cluster.Client(1)
		p, err := c.OpenProducer(t.Context(), "")
		must(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for _, err = range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
			if err == nil {
				apitest.ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.DeleteTopic(tallytest.Topic),
					tallylog.UpdateSettings(func(s *tallylog.Settings) { s.RetentionAge.Duration = 12 * time.Second }))
			}
		}
		if !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrNotFound) || !strings.Contains(err.Error(), "has been deleted") {
			t.Errorf("the reader ended with %v", err)
		}
		must(t, p.AddAsIs(lane.Fields{Lane: lane.ID{Topic: 1}}))
		if err := p.Flush(ctx); !errors.Is(err, tallylog.ErrNotFound) {
			t.Errorf("a send that was under way: %v", err)
		}
		again := tallylog.CreateTopic(tallylog.TopicConfig{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"*"}})
		for _, change := range []tallylog.Change{again, tallylog.UpdateTopic(tallytest.Topic, func(*tallylog.TopicConfig) {})} {
			if _, err := c.Admin().Propose(ctx, "", change); !errors.Is(err, tallylog.ErrInvalid) {
				t.Errorf("bringing the topic back: %v", err)
			}
		}
		time.Sleep(8 * time.Second) // two checkpoints, and less than the age
		if _, err := sdk.Of(c).Ask(ctx, &wire.Query{Question: &wire.Query_Event{Event: &wire.EventQuery{Topic: 1}}}); !errors.Is(err, tallylog.ErrTrimmed) {
			t.Errorf("asking for its event: %v", err)
		}
	})
}

func TestADamagedValueIsListedAsRejectedAndOneForNoDictionaryIsRefused(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		cluster := madeup.Cluster(t, tallytest.Config{Lanes: 1})
		apitest.ApplyChanges(t, cluster, tallylog.AddDictionary(tallytest.Topic, apitest.SomePayments(2, 200)))
		p, err := cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		forge := func(value []byte) error {
			must(t, p.AddAsIs(lane.Fields{Lane: lane.ID{Topic: 1}, Value: value, Packed: true}))
			return p.Flush(t.Context())
		}
		for _, value := range [][]byte{nil, lane.AppendPackedHead(nil, 1, 1<<20), append(lane.AppendPackedHead(nil, 1, 20), "no such frame"...)} {
			must(t, forge(value))
		}
		apitest.SendValues(t, p, apitest.SomePayments(1, 1))
		must(t, p.Flush(t.Context()))
		if err := forge(lane.AppendPackedHead(nil, 2, 20)); !errors.Is(err, tallylog.ErrInvalid) {
			t.Errorf("an event for a dictionary that is yet to come: %v", err)
		}
		committed := make(chan uint64, 4)
		apitest.RunWorker(t, cluster.Client(1), tallylog.WorkerConfig{OnCommit: func(c tallylog.Commit) { committed <- c.To }}, func(context.Context, tallylog.Batch) error { return nil })
		for to := uint64(0); to < 4; {
			to = <-committed
		}
		rejected, err := apitest.Collect(cluster.Client(1).Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
		if len(rejected) != 3 || !strings.Contains(rejected[2].Reason, "damaged") {
			t.Errorf("the group rejected %+v: %v", rejected, err)
		}
	})
}

func TestAHostileWriterHoldsUpNoLaneAndNothingIsSkippedInSilence(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		r.Send("a")
		for _, alter := range []func(*lane.Fields){
			func(f *lane.Fields) { f.Value[len(f.Value)-1]++ },
			func(f *lane.Fields) { f.Value = nil },
			func(f *lane.Fields) { f.Key = f.Key[:8] },
			func(f *lane.Fields) { f.Key = slices.Concat(f.Key[:9], []byte{^f.Key[9]}, f.Key[10:]) },
		} {
			r.Wait(r.Producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic, Value: []byte("x")}, alter))
		}
		r.Send("b")
		c := r.Cluster.Client(0)
		var handled []string
		leave, result := apitest.RunWorker(t, c, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			for _, e := range b.Events {
				if e.Offset == 1 && e.Err != nil {
					return tallylog.Reject(e.Offset, "unreadable")
				}
			}
			handled = append(handled, apitest.Shown(b.Events)...)
			return nil
		})
		r.AwaitCommitted(c, 6)
		leave()
		_ = result()
		if got := r.Rejections(c); !slices.Equal(got, []uint64{1, 2, 3, 4}) || strings.Join(handled, " ") != "a ? ? ? b" {
			t.Errorf("handled %q, and rejected %v", handled, got)
		}
	})
}

// The topic's readers have never changed. The cluster turns the event back, and this producer then encrypts it.
func TestAnEventInTheClearIsNotAppendedToAPrivateTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		sendAltered(r, r.Producer, "", func(f *lane.Fields) { f.Key, f.Value = nil, []byte("pay 10") })
		r.WantRead(r.Cluster.Client(0), "pay 10")
		r.SetReaders("*")
		r.WantRead(r.Cluster.Client(2), "?")
	})
}

func spoilt(f *lane.Fields) { f.Value[len(f.Value)-1]++ }

func TestAHolderListsWhatNobodyCanOpenAndWaitsAtWhatOthersCan(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewBacklogRig(t)
		r.Send("a")
		sendAltered(r, r.Producer, "x", spoilt)
		r.Change(tallylog.Ban("bank-1", true))
		r.Send("for bank-0")
		r.Change(tallylog.Ban("bank-1", false))
		r.Send("b")
		ring, until := apitest.News()
		c := r.Cluster.Client(1)
		h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
		must(t, err)
		until(func() bool { return h.Lanes()[0] != nil })
		l := h.Lanes()[0]
		until(func() bool {
			records, err := l.Peek(2)
			if len(records) > 0 {
				t.Fatalf("the holder was given %q", apitest.Shown(records))
			}
			return errors.Is(err, tallylog.ErrNoReadingKey)
		})
		l.Commit(4)
		until(func() bool { return l.Committed() > 0 })
		if got := r.Rejections(c); l.Committed() != 2 || !slices.Equal(got, []uint64{1}) {
			t.Fatalf("committed %d, and rejected %v", l.Committed(), got)
		}

		_, _ = l.Peek(3)
		time.Sleep(3 * time.Second)
		l.Commit(4)
		time.Sleep(time.Second)
		if _, err := l.Peek(3); !errors.Is(err, tallylog.ErrNoReadingKey) || l.Committed() != 2 {
			t.Fatalf("a look past the event gives %v, and lets a commit reach %d", err, l.Committed())
		}

		// A caller may reject it by name, as it may any event.
		l.CommitPast(3, []tallylog.Gap{{From: 2, To: 3}}, "not wanted")
		until(apitest.Gives(l.Stream, 3, "b"))
		l.Commit(4)
		until(func() bool { return l.Committed() == 4 })
		if got := r.Rejections(c); !slices.Equal(got, []uint64{1, 2}) {
			t.Errorf("rejected %v", got)
		}
	})
}

// sendAltered returns the event as brokers got it.
func sendAltered(r *apitest.PrivateRig, p *tallylog.Producer, value string, alter func(*lane.Fields)) (sent lane.Fields) {
	r.Wait(p.SendAltered(r.Context(), tallylog.Event{Topic: tallytest.Topic, Value: []byte(value)}, func(f *lane.Fields) {
		f.Key = slices.Clone(f.Key)
		alter(f)
		sent = *f
	}))
	return sent
}

func unaltered(*lane.Fields) {}

// forNoVersion names a version of the configuration that never was.
func forNoVersion(f *lane.Fields) { f.Key[9]++ }

func TestAnEventThatOvertakesTheNewsOfItsKeyIsNotLost(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		c := r.DialLate(0)
		folder, err := member.Open(r.Folder(0))
		must(t, err)
		_, err = folder.NewReadingKey(func(identity.Peer) bool { return false })
		must(t, err)
		r.Change(tallylog.SetReadingKeys(tallylog.Card(folder.Card)))
		sent := sendAltered(r, r.Producer, "a", unaltered)
		records, err := c.Open(t.Context(), sent, lane.Origin{Member: 3, Producer: wire.SessionID(r.Producer.Session())})
		if err != nil || !slices.Equal(apitest.Shown(records), []string{"a"}) {
			t.Errorf("got %+v, %v", records, err)
		}
	})
}

func TestAProducerWithAnOldClusterFileEncryptsForThePresentReaders(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		r.SetReaders("bank-0")
		p, err := r.DialLate(2).OpenProducer(t.Context(), "")
		must(t, err)
		if sent := sendAltered(r, p, "a", unaltered); !private.Marked(sent.Key) {
			t.Errorf("sent %q in the clear", sent.Value)
		}
		r.SetReaders("*")
		r.WantRead(r.Cluster.Client(0), "a")
		r.WantRead(r.Cluster.Client(1), "?")
	})
}

func TestAProducerThatDoubtsItsVersionAsksBeforeItEncrypts(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		r.SetReaders("bank-0", "bank-2")
		r.Writer.HearOldAnswer()
		r.Send("a")
		r.WantRead(r.Cluster.Client(2), "a")
	})
}

func TestACopiedEventIsNeitherReadNorDisclosed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		original := sendAltered(r, r.Producer, "a", unaltered)
		copier, err := r.Cluster.Client(2).OpenProducer(t.Context(), "")
		must(t, err)
		sendAltered(r, copier, "", func(f *lane.Fields) { *f = original })
		r.WantRead(r.Cluster.Client(0), "a ?")
		if e := r.Proven(0, 1); e.Err == nil || e.Value != nil || e.Member != "bank-2" {
			t.Errorf("the proof of the copy shows %+v", e)
		}
	})
}

func TestAnEventThatIsSpoiltForOneReaderOpensForNone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		sendAltered(r, r.Producer, "a", func(f *lane.Fields) { f.Key[len(f.Key)-1]++ })
		sendAltered(r, r.Producer, "b", func(f *lane.Fields) { f.Key = f.Key[:len(f.Key)-16] })
		r.Send("c")
		r.WantRead(r.Cluster.Client(0), "? ? c")
		r.WantRead(r.Cluster.Client(1), "? ? c")
	})
}

func TestNoDiskKeepsASendForAReaderThatWasRemovedMeanwhile(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		var first []byte
		sendAltered(r, r.Producer, "secret", func(f *lane.Fields) {
			first = slices.Clone(f.Value)
			r.SetReaders("bank-0")
		})
		must(t, filepath.WalkDir(r.Folder(1), func(path string, d fs.DirEntry, err error) error {
			if err != nil || d.IsDir() || strings.Contains(d.Name(), "ballast") {
				return nil //nolint:nilerr // a running broker renames files
			}
			if content, _ := os.ReadFile(path); bytes.Contains(content, first) {
				t.Errorf("the former reader has a copy that it can open, in %s", d.Name())
			}
			return nil
		}))
	})
}

// Each send was encrypted before the change, and reaches the cluster after it.
func TestSendsForFormerReadersAreEncryptedAgainInOrder(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		var early []lane.Fields
		var want []string
		for i := range 20 {
			want = append(want, fmt.Sprint(i, strings.Repeat("x", 100<<10))) // so that many batches are in flight
			early = append(early, sendAltered(r, r.Producer, want[i], unaltered))
		}
		r.SetReaders("bank-0", "bank-2")
		var pending []tallylog.Pending
		for _, e := range early {
			p, err := r.Producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic}, func(f *lane.Fields) { *f = e })
			must(t, err)
			pending = append(pending, p)
		}
		sendAltered(r, r.Producer, "", func(f *lane.Fields) { f.Key, f.Value = nil, []byte("clear") })
		for i, p := range pending {
			if at, err := p.Wait(t.Context()); err != nil || at[0].Offset != uint64(len(early)+i) {
				t.Errorf("send %d is at %v, %v", i, at, err)
			}
		}
		if e := r.Proven(2, 40); e.DisclosedBy != "bank-2" {
			t.Errorf("the proof of what was sent in the clear shows %+v", e)
		}
		r.SetReaders("*")
		all, none := strings.Join(want, " "), strings.TrimSpace(strings.Repeat("? ", len(want)))
		r.WantRead(r.Cluster.Client(1), all+" "+none+" ?")
		r.WantRead(r.Cluster.Client(2), none+" "+all+" clear")
	})
}

func TestAStreamPassesEventsForVersionsThatNeverWere(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		r.Send("a")
		sendAltered(r, r.Producer, "x", forNoVersion)
		sendAltered(r, r.Producer, "x", forNoVersion)
		r.Send("b")
		reader, err := r.Cluster.Client(0).OpenReader(t.Context(), tallytest.Topic, func() {})
		must(t, err)
		defer reader.Close()
		stream, err := reader.Open(0, 0)
		must(t, err)
		var got []string
		for ; len(got) < 4; time.Sleep(10 * time.Millisecond) {
			records, err := stream.Peek(uint64(len(got)))
			must(t, err)
			got = append(got, apitest.Shown(records)...)
		}
		if strings.Join(got, " ") != "a ? ? b" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAFloodOfUnreadableEventsIsCommittedWithFewRejections(t *testing.T) {
	t.Parallel()
	const flood = 10_000
	r := apitest.NewPrivateRig(t)
	var last tallylog.Pending
	for range flood {
		var err error
		last, err = r.Producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic}, func(f *lane.Fields) { f.Value = nil })
		must(t, err)
	}
	r.Wait(last, nil)
	c := r.Cluster.Client(0)
	apitest.RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
	r.AwaitCommitted(c, flood)
	records, err := c.RejectionRecords(t.Context(), tallytest.Group)
	must(t, err)
	listed := r.Rejections(c)
	if len(listed) != flood || len(slices.Compact(listed)) != flood || records > flood/10 {
		t.Errorf("%d records list %d events", records, len(listed))
	}
}

// The backlog is several times what a reader fetches ahead, so no one answer settles it.
func TestABacklogOfMadeUpVersionsCostsNoPauseForEachWindow(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const backlog = 40
		r := apitest.NewPrivateRig(t)
		for range backlog {
			sendAltered(r, r.Producer, strings.Repeat("x", 200<<10), forNoVersion)
		}
		time.Sleep(3 * tallylog.RefutedPause)
		r.Send("a")
		c := r.Cluster.Client(0)
		c.PauseForAnHour()
		apitest.RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		r.AwaitCommitted(c, backlog+1)
		if rejected := r.Rejections(c); len(rejected) != backlog {
			t.Errorf("%d events were rejected", len(rejected))
		}
	})
}

// Under the first two rules an answer has no block time, and so settled no event but the one that was asked about.
func TestMadeUpVersionsCostNoPauseEachUnderEarlierRules(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const backlog = 200
		c := apitest.FoundedWith(t, identity.SecondRules)
		p, err := c.OpenProducer(t.Context(), "")
		must(t, err)
		event := tallylog.Event{Topic: tallytest.Topic, Lane: new(0), Value: []byte("payment")}
		for range backlog {
			_, err = p.SendAltered(t.Context(), event, func(f *lane.Fields) {
				f.Key, f.Value = slices.Concat([]byte("\xf7\x9c\x00tlp\xc1\x01"), []byte{9, 0, 0, 0}, make([]byte, 32)), make([]byte, 40<<10)
			})
			must(t, err)
		}
		_, err = p.Send(t.Context(), nil, event)
		must(t, err)
		must(t, p.Flush(t.Context()))
		time.Sleep(3 * tallylog.RefutedPause)
		c.PauseForAnHour()
		records, err := apitest.Collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		if got := strings.Join(apitest.Shown(records), " "); err != nil || got != strings.Repeat("? ", backlog)+"payment" {
			t.Errorf("the read gave %q, and ended with %v", got, err)
		}
	})
}

// The events name a past version, a made-up one and the present one.
func TestAPrivateTopicIsReadWithoutAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		r.Send("a")
		r.SetReaders("bank-0", "bank-2")
		sendAltered(r, r.Producer, "x", forNoVersion)
		r.Send("b")
		r.WantRead(r.Cluster.Client(0), "a ? b")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // only keeps a broken test from hanging
		defer cancel()
		read := func(member int) string { return r.ReadThree(ctx, r.Cluster.Client(member)) }
		must(t, r.Cluster.StopBroker(2))
		read(0) // so that all three have decided the events' blocks
		must(t, r.Cluster.StopBroker(3))
		if got := read(2); got != "? ? b" {
			t.Errorf("the later reader read %q", got)
		}
		if got := read(0); got != "a ? b" {
			t.Errorf("the reader of both versions read %q", got)
		}
	})
}

// A recovery gives up a version, and its number goes to one with other readers.
func TestAPrivateTopicIsReadWithoutAQuorumAfterARecovery(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		r.Send("a")
		backup := recoverytest.BackUp(t, r.Cluster)
		r.SetReaders("bank-0", "bank-3")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // only keeps a broken test from hanging
		defer cancel()
		misled := r.Cluster.Client(0)
		_, err := misled.DescribeCluster(ctx)
		must(t, err)
		reconnect := r.Cluster.Disconnect(misled)
		backup.Recover()
		r.Writer = r.Cluster.Client(3)
		r.SetReaders("bank-0", "bank-2")
		r.Producer, err = r.Writer.OpenProducer(ctx, "")
		must(t, err)
		r.Send("b")
		sendAltered(r, r.Producer, "x", forNoVersion)

		must(t, r.Cluster.StopBroker(2))
		r.ReadThree(ctx, r.Cluster.Client(0)) // so that all three have decided the events' blocks
		must(t, r.Cluster.StopBroker(3))
		if got := r.ReadThree(ctx, r.Cluster.Client(2)); got != "? b ?" {
			t.Errorf("the later reader read %q", got)
		}
		reconnect()
		if got := r.ReadThree(ctx, misled); got != "a b ?" {
			t.Errorf("the reader that knew the lost version read %q", got)
		}
	})
}

// The members follow docs/private-topics.md: the new reader joins the group when nothing is uncommitted.
// The writer's session is opened only after that, so its event cannot be an honest one that came late.
func TestAWriterCannotHaveAGroupSkipAPaymentThatAReaderSees(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]bool{"present version": false, "first version": true} {
		madeup.Run(t, name, func(t *testing.T) {
			r := apitest.NewPrivateRig(t)
			r.SetReaders("bank-0", "bank-1", "bank-2")
			r.Change(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.Members = []string{"bank-0", "bank-2"} }))
			p, err := r.Writer.OpenProducer(t.Context(), "")
			must(t, err)
			profile, err := config.LoadProfile(r.Cluster.Profile(3))
			must(t, err)
			pending, err := p.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic, Value: []byte("pay 1000")}, func(f *lane.Fields) {
				if hostile {
					w := private.Writer{Member: 3, Session: wire.SessionID(p.Session())}
					*f, _, err = w.Encrypt(nil, profile.Genesis, lane.Fields{Lane: f.Lane, Timestamp: f.Timestamp, Value: []byte("pay 1000")})
					must(t, err)
				}
			})
			if err == nil {
				_, err = pending.Wait(t.Context())
			}
			if err != nil && hostile {
				return // to refuse it is right
			}
			must(t, err)

			var saw []string
			for m := range 3 {
				records, err := apitest.Collect(r.Cluster.Client(m).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
				must(t, err)
				saw = append(saw, strings.Join(apitest.Shown(records), " "))
			}
			if len(slices.Compact(slices.Clone(saw))) > 1 {
				t.Errorf("the three readers of the topic read %q", saw)
			}
			c := r.Cluster.Client(2)
			apitest.RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
			r.AwaitGroup(c, func(l tallylog.GroupLane) bool { return l.Committed == 1 || l.Trouble != "" })
			if got := r.Rejections(c); got != nil && saw[0] != "?" {
				t.Errorf("the group passed over offsets %v for good, though its member bank-0 reads %q there", got, saw[0])
			}
		})
	}
}

func TestASendThatOutgrowsItsLimitForANewReaderIsRefusedAfterThoseBeforeIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		largest := strings.Repeat("x", tallylog.MaxEventSize-r.Writer.Overhead(tallytest.Topic))
		early := []lane.Fields{sendAltered(r, r.Producer, strings.Repeat("x", 200<<10), unaltered), sendAltered(r, r.Producer, largest, unaltered)}
		r.SetReaders("bank-0", "bank-1", "bank-2")
		var pending []tallylog.Pending
		for _, e := range early {
			p, err := r.Producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic}, func(f *lane.Fields) { *f = e })
			must(t, err)
			pending = append(pending, p)
		}
		r.Wait(pending[0], nil)
		if _, err := pending[1].Wait(t.Context()); !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrLimit) || errors.Is(err, tallylog.ErrUnknown) {
			t.Errorf("got %v", err)
		}
	})
}

// Guarantee 5 says that the ledger lists every rejected event, and docs/private-topics.md that a
// reader's own proof of an event that nobody could open has its rejection.
func TestEveryEventThatAWorkerCouldNotOpenIsProvedRejected(t *testing.T) {
	t.Parallel()
	for _, count := range []uint64{16, 20} {
		madeup.Run(t, fmt.Sprint(count), func(t *testing.T) {
			r := apitest.NewPrivateRig(t)
			for range count {
				sendAltered(r, r.Producer, "pay 1000", func(f *lane.Fields) { f.Key[len(f.Key)-1]++ })
			}
			c := r.Cluster.Client(0)
			apitest.RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
			r.AwaitCommitted(c, count)
			for offset := range count {
				listed, err := apitest.Collect(c.Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Lane: new(0), Offset: &offset}))
				must(t, err)
				if e := r.Proven(0, offset); len(e.Rejections) == 0 || len(listed) == 0 {
					t.Errorf("no worker could open offset %d, yet the ledger has %d rejections of it, and the reader's own proof has %d, beside a commit signed by %x",
						offset, len(listed), len(e.Rejections), e.Commits[0].WorkerKey)
				}
			}
		})
	}
}

func TestAnEventBetweenTwoThatShareARejectionIsNotRejected(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		for range 3 {
			sendAltered(r, r.Producer, "x", spoilt)
			r.Send("pay 10")
		}
		c := r.Cluster.Client(0)
		apitest.RunWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		r.AwaitCommitted(c, 6)
		for offset := range uint64(6) {
			listed, err := apitest.Collect(c.Rejected(t.Context(), tallylog.HistoryFilter{Group: tallytest.Group, Lane: new(0), Offset: &offset}))
			must(t, err)
			proved := r.Proven(0, offset).Rejections
			if !slices.Equal(listed, proved) || len(listed) != int(1-offset%2) || len(listed) > 0 && listed[0].Offset != offset {
				t.Errorf("for offset %d the ledger has %+v, and the proof %+v", offset, listed, proved)
			}
		}
	})
}

// The writer puts a sound envelope around contents that are under a key of its own choice.
func TestAWriterCannotProveContentsThatNoReaderCouldOpen(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		ownKey := slices.Repeat([]byte{7}, 32)
		block, err := aes.NewCipher(ownKey)
		must(t, err)
		gcm, err := cipher.NewGCM(block)
		must(t, err)
		sendAltered(r, r.Producer, "", func(f *lane.Fields) {
			hash := proof.Sum(proof.KindEventKey, ownKey)
			contents := (&lane.Fields{Value: []byte("pay 1000")}).AppendContents(nil)
			f.Value = gcm.Seal(slices.Concat(f.Value[:4], hash[:]), make([]byte, gcm.NonceSize()), contents, nil)
		})
		r.WantRead(r.Cluster.Client(0), "?")
		r.WantRead(r.Cluster.Client(1), "?")

		// The writer may be a reader too, or may have been shown a reader's proof.
		file, err := r.Cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		p, _, err := dispute.Decode(file)
		must(t, err)
		p.EventKey = ownKey

		if f, err := tallylog.Verify(filepath.Join(r.Folder(2), member.ClusterFile), dispute.EncodeEvent(p)); err == nil && f.Event.Err == nil {
			t.Errorf("the proof holds, and shows the value %q as it would that of any event that the readers had", f.Event.Value)
		}
	})
}

func TestOnlyAnotherReadersWordMakesContentsMoreThanAClaim(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := apitest.NewPrivateRig(t)
		p, err := r.Cluster.Client(0).OpenProducer(t.Context(), "")
		must(t, err)
		sendAltered(r, p, "pay 10", unaltered)
		if e := r.Proven(1, 0); e.Err != nil || string(e.Value) != "pay 10" || e.DisclosedBy != "bank-1" || e.Claimed != nil {
			t.Errorf("another reader's proof shows %+v", e)
		}
		wantClaim := func(whose string, e *tallylog.ProvenEvent) {
			if e.Err == nil || e.Value != nil || e.Claimed == nil || string(e.Claimed.Value) != "pay 10" {
				t.Errorf("%s proof shows %+v", whose, e)
			}
		}
		wantClaim("the writer's own", r.Proven(0, 0))

		file, err := r.Cluster.Client(1).Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		shown, _, err := dispute.Decode(file)
		must(t, err)
		verify := func() (tallylog.Finding, error) { return r.Writer.Verify(dispute.EncodeEvent(shown)) }
		shown.Disclosures[0].Signature[0]++
		if _, err := verify(); err == nil {
			t.Error("a forged signature holds")
		}
		outsider, err := config.LoadProfile(r.Cluster.Profile(2))
		must(t, err)
		e, err := dispute.EventOf(shown)
		must(t, err)
		shown.Disclosures = nil
		must(t, dispute.Disclose(outsider.Cluster, outsider.Credential, shown, e, private.EventKey(shown.EventKey)))
		f, err := verify()
		must(t, err)
		wantClaim("an outsider's", f.Event)
	})
}

func TestASavedClaimIsBelievedOnceItIsRenewedAfterARecovery(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r, ctx := apitest.NewPrivateRigOf(t, 7), t.Context()
		producer, err := r.Cluster.Client(0).OpenProducer(ctx, "")
		must(t, err)
		sendAltered(r, producer, "pay 10", unaltered)
		must(t, errors.Join(producer.Close(ctx), r.Producer.Close(ctx)))
		file, err := r.Cluster.Client(1).Prove(ctx, tallytest.Topic, 0, 0)
		must(t, err)
		p, _, _ := dispute.Decode(file)
		p.Readers = nil // as under the fifth rules
		recoverytest.BackUp(t, r.Cluster).Recover()
		file, err = r.Cluster.Client(1).RenewProof(ctx, dispute.EncodeEvent(p))
		must(t, err)
		exported := apitest.ExportFile(t, r.Cluster)
		f, err := tallylog.Verify(exported, file)
		if must(t, err); string(f.Event.Value) != "pay 10" {
			t.Errorf("the proof shows %+v", f.Event)
		}
		p, _, _ = dispute.Decode(file)
		p.Readers.Answer.Readership.Keys[0] = nil
		if _, err := tallylog.Verify(exported, dispute.EncodeEvent(p)); err == nil {
			t.Error("it holds with a reader left out")
		}
	})
}

// Clients get the release before the members vote for its rules. A hostile writer marks one event of an ordinary
// topic as encrypted. Consumers then ask the cluster a question that the second rules refuse, and ask again for ever.
func TestAnEventMarkedAsEncryptedHoldsUpNoLaneUnderEarlierRules(t *testing.T) {
	t.Parallel()
	for _, rules := range []identity.Rules{identity.FirstRules, identity.SecondRules, identity.ThirdRules} {
		madeup.Run(t, fmt.Sprint("rules ", rules), func(t *testing.T) {
			c := apitest.FoundedWith(t, rules)
			p, err := c.OpenProducer(t.Context(), "")
			must(t, err)
			event := tallylog.Event{Topic: tallytest.Topic, Lane: new(0), Value: []byte("payment")}
			_, err = p.SendAltered(t.Context(), event, func(f *lane.Fields) {
				f.Key, f.Value = slices.Concat([]byte("\xf7\x9c\x00tlp\xc1\x01"), []byte{9, 0, 0, 0}, make([]byte, 32)), make([]byte, 64)
			})
			must(t, err)
			_, err = p.Send(t.Context(), nil, event)
			must(t, err)
			must(t, p.Flush(t.Context()))

			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			records, err := apitest.Collect(c.Read(ctx, tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
			if got := strings.Join(apitest.Shown(records), " "); got != "? payment" {
				t.Errorf("the read gave %q, and ended with %v", got, err)
			}
		})
	}
}

func TestACallWithResultsAndManyUnreadableEventsIsMadeOnce(t *testing.T) {
	t.Parallel()
	const flood = 600
	r := apitest.NewPrivateRig(t)
	all := []string{"*"}
	apitest.Carry(t, r.Cluster, tallylog.CreateTopic(tallylog.TopicConfig{Name: apitest.Netted, Lanes: 1, Writers: all, Readers: all}))
	var last tallylog.Pending
	for range flood {
		var err error
		last, err = r.Producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic}, func(f *lane.Fields) { f.Value = nil })
		must(t, err)
	}
	r.Wait(last, nil)
	c := r.Cluster.Client(0)
	apitest.RunWorker(t, c, tallylog.WorkerConfig{}, apitest.NeverBack(t, func(_ context.Context, b tallylog.Batch) error {
		return b.Emit(tallylog.Event{Topic: apitest.Netted, Value: fmt.Append(nil, b.Offset)})
	}))
	r.AwaitCommitted(c, flood)
}

const outlastedProfile = "TALLYLOG_TEST_OUTLASTED_PROFILE"

// A hostile writer sends one burst of small events whose envelopes are spoilt, and then stops. Each costs
// the reader its key exchanges, so opening a batch takes longer than a lease lasts. The worker's lease is
// renewed all along, but a call is judged by the one that it was made with, and so is thrown away each time.
// Every setting is the default. The worker has a process of its own, with one processor.
func TestABurstOfSpoiltEventsDoesNotStopAWorkerForGood(t *testing.T) {
	if profile := os.Getenv(outlastedProfile); profile != "" {
		c, err := tallylog.Dial(t.Context(), profile)
		must(t, err)
		w, err := c.NewWorker(tallylog.WorkerConfig{Group: tallytest.Group}, func(context.Context, tallylog.Batch) error { return nil })
		must(t, err)
		must(t, w.Run(t.Context()))
		return
	}
	if testing.Short() {
		t.Skip("this takes over 20 s of one processor")
	}
	const lanes, burst, patience = 24, 1024, 2 * time.Minute
	readers := []string{"bank-0", "bank-1", "bank-2", "bank-3", "bank-4", "bank-5"}
	cluster := tallytest.New(t, tallytest.Config{
		Members: 7,
		Topics:  []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: lanes, Writers: []string{"*"}, Readers: readers}},
		Groups:  []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: readers}},
	})
	hostile, err := cluster.Client(6).OpenProducer(t.Context(), "")
	must(t, err)
	honest, err := cluster.Client(1).OpenProducer(t.Context(), "")
	must(t, err)
	for number := range lanes {
		for range burst {
			_, err := hostile.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic, Lane: &number}, func(f *lane.Fields) {
				f.Key = slices.Clone(f.Key)
				f.Key[len(f.Key)-1]++
			})
			must(t, err)
		}
		must(t, hostile.Flush(t.Context()))
		_, err := honest.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Lane: &number, Value: []byte("payment")})
		must(t, err)
	}
	must(t, honest.Flush(t.Context()))

	worker := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	worker.Env = append(os.Environ(), outlastedProfile+"="+cluster.Profile(0), "GOMAXPROCS=1")
	must(t, worker.Start())
	t.Cleanup(func() { _ = worker.Wait() })

	watcher := cluster.Client(1)
	for began := time.Now(); ; time.Sleep(time.Second) {
		info, err := watcher.DescribeGroup(t.Context(), tallytest.Group)
		must(t, err)
		stuck := slices.DeleteFunc(info.Lanes, func(l tallylog.GroupLane) bool { return l.Committed == l.End })
		if len(stuck) == 0 {
			t.Logf("every payment was handled after %v", time.Since(began))
			return
		}
		if time.Since(began) > patience {
			t.Fatalf("after %v, the payments of %d lanes of %d are not handled; one is %+v", patience, len(stuck), lanes, stuck[0])
		}
	}
}
