package tallylog_test

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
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
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/lab/recoverytest"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// privateRig has a topic of one lane that bank-0 and bank-1 read. bank-3 writes it.
type privateRig struct {
	*testing.T
	cluster  *tallytest.Cluster
	writer   *tallylog.Client
	producer *tallylog.Producer
}

func newPrivateRig(t *testing.T) *privateRig { return newPrivateRigOf(t, 4) }

func newPrivateRigOf(t *testing.T, members int) *privateRig {
	r := &privateRig{T: t, cluster: madeup.Cluster(t, tallytest.Config{
		Members: members,
		Topics:  []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-0", "bank-1"}}},
		Groups:  []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"bank-0"}}},
	})}
	r.writer = r.cluster.Client(3)
	var err error
	r.producer, err = r.writer.OpenProducer(t.Context(), "")
	must(t, err)
	return r
}

func (r *privateRig) wait(pending tallylog.Pending, err error) {
	r.Helper()
	must(r.T, err)
	_, err = pending.Wait(r.Context())
	must(r.T, err)
}

func (r *privateRig) send(values ...string) {
	var events []tallylog.Event
	for _, value := range values {
		events = append(events, tallylog.Event{Topic: tallytest.Topic, Value: []byte(value)})
	}
	r.wait(r.producer.Send(r.Context(), nil, events...))
}

// change returns once the running producer has heard of it.
func (r *privateRig) change(change tallylog.Change) {
	r.vote(change)
	_, err := r.writer.DescribeCluster(r.Context())
	must(r.T, err)
}

func (r *privateRig) vote(change tallylog.Change) {
	admin, err := tallylog.Dial(r.Context(), r.cluster.AdminProfile(), madeup.Dialer(r.T))
	must(r.T, err)
	defer func() { _ = admin.Close() }()
	_, err = admin.Admin().Propose(r.Context(), "", change)
	must(r.T, err)
}

func (r *privateRig) setReaders(readers ...string) {
	r.change(tallylog.UpdateTopic(tallytest.Topic, func(t *tallylog.TopicConfig) { t.Readers = readers }))
}

// shown gives each event's value, or "?" if it cannot be opened.
func shown(records []tallylog.Record) (values []string) {
	for _, record := range records {
		if values = append(values, string(record.Value)); errors.Is(record.Err, tallylog.ErrUnreadable) {
			values[len(values)-1] += "?"
		}
	}
	return values
}

func (r *privateRig) wantRead(c *tallylog.Client, want string) {
	r.Helper()
	records, err := collect(c.Read(r.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
	if got := strings.Join(shown(records), " "); err != nil || got != want {
		r.Errorf("%s read %q, %v; want %q", c.Member(), got, err, want)
	}
}

func (r *privateRig) folder(m int) string { return filepath.Dir(r.cluster.Profile(m)) }

func (r *privateRig) rejections(c *tallylog.Client) (offsets []uint64) {
	rejected, err := collect(c.Rejected(r.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
	must(r.T, err)
	for _, e := range rejected {
		offsets = append(offsets, e.Offset)
	}
	return offsets
}

func TestNoBrokersDiskHasAPrivateEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		sent := tallylog.Event{
			Topic: tallytest.Topic, Key: []byte("secret-key"), Value: []byte("secret-value"),
			Headers: []tallylog.Header{{Name: "secret-name", Value: []byte("secret-header")}},
		}
		r.wait(r.producer.Send(t.Context(), []byte("visible-cursor"), sent))
		for m := range 2 {
			records, err := collect(r.cluster.Client(m).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
			must(t, err)
			if e := records[0]; e.Err != nil || string(slices.Concat(e.Key, e.Value, []byte(e.Headers[0].Name), e.Headers[0].Value)) != "secret-keysecret-valuesecret-namesecret-header" {
				t.Errorf("bank-%d read %+v", m, e)
			}
		}
		holders := 0
		for m := range 4 {
			must(t, r.cluster.StopBroker(m))
			var disk []byte
			must(t, filepath.WalkDir(r.folder(m), func(path string, d fs.DirEntry, err error) error {
				if err != nil || d.IsDir() || strings.Contains(d.Name(), "ballast") {
					return err
				}
				content, err := os.ReadFile(path)
				disk = append(disk, bytes.Trim(content, "\x00")...)
				return err
			}))
			if bytes.Contains(disk, []byte("secret-")) {
				t.Errorf("the disk of bank-%d shows the event", m)
			}
			if bytes.Contains(disk, []byte("visible-cursor")) {
				holders++
			}
		}
		if holders < 3 {
			t.Errorf("the search found the event's batch on only %d disks", holders)
		}
	})
}

func TestAHostileWriterHoldsUpNoLaneAndNothingIsSkippedInSilence(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("a")
		for _, alter := range []func(*lane.Fields){
			func(f *lane.Fields) { f.Value[len(f.Value)-1]++ },
			func(f *lane.Fields) { f.Value = nil },
			func(f *lane.Fields) { f.Key = f.Key[:8] },
			func(f *lane.Fields) { f.Key = slices.Concat(f.Key[:9], []byte{^f.Key[9]}, f.Key[10:]) },
		} {
			r.wait(r.producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic, Value: []byte("x")}, alter))
		}
		r.send("b")
		c := r.cluster.Client(0)
		var handled []string
		leave, result := runWorker(t, c, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
			for _, e := range b.Events {
				if e.Offset == 1 && e.Err != nil {
					return tallylog.Reject(e.Offset, "unreadable")
				}
			}
			handled = append(handled, shown(b.Events)...)
			return nil
		})
		r.awaitCommitted(c, 6)
		leave()
		_ = result()
		if got := r.rejections(c); !slices.Equal(got, []uint64{1, 2, 3, 4}) || strings.Join(handled, " ") != "a ? ? ? b" {
			t.Errorf("handled %q, and rejected %v", handled, got)
		}
	})
}

func (r *privateRig) awaitGroup(c *tallylog.Client, holds func(tallylog.GroupLane) bool) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		group, err := c.DescribeGroup(r.Context(), tallytest.Group)
		if must(r.T, err); holds(group.Lanes[0]) {
			return
		}
	}
}

func (r *privateRig) awaitCommitted(c *tallylog.Client, end uint64) {
	r.awaitGroup(c, func(l tallylog.GroupLane) bool { return l.Committed == end })
}

func TestAReaderOpensWhatWasSentWhileItWasOne(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("a")
		r.setReaders("bank-0", "bank-2")
		r.send("b")
		// Listed again, bank-1 is served every event, as its own broker could serve it at any time.
		r.setReaders("*")
		r.send("c")
		for m, want := range []string{"a b c", "a ? c", "? b c", "? ? c"} {
			r.wantRead(r.cluster.Client(m), want)
		}
	})
}

func TestANewReadingKeyClosesLaterEventsAndAWorkerWaitsForIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("a")
		keyFile := filepath.Join(r.folder(0), "client.key")
		old, err := os.ReadFile(keyFile)
		must(t, err)
		folder, err := member.Open(r.folder(0))
		must(t, err)
		_, err = folder.NewReadingKey(func(identity.Peer) bool { return false })
		must(t, err)
		renewed, err := os.ReadFile(keyFile)
		must(t, err)
		r.change(tallylog.SetReadingKeys(tallylog.Card(folder.Card)))
		r.send("b")
		r.wantRead(r.cluster.Client(0), "a b")

		must(t, os.WriteFile(keyFile, old, 0o600))
		c := r.cluster.Client(0)
		records, err := collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		if !errors.Is(err, tallylog.ErrNoReadingKey) || !slices.Equal(shown(records), []string{"a"}) {
			t.Errorf("the old key read %q, %v", shown(records), err)
		}
		runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		r.awaitGroup(c, func(l tallylog.GroupLane) bool { return strings.Contains(l.Trouble, "lacks the member's reading key") })
		ring, until := news()
		reader, err := c.OpenReader(t.Context(), tallytest.Topic, ring)
		must(t, err)
		stream, err := reader.Open(0, 0)
		must(t, err)
		until(gives(stream, 0, "a"))
		until(func() bool {
			_, err := stream.Peek(1)
			return errors.Is(err, tallylog.ErrNoReadingKey)
		})
		must(t, os.WriteFile(keyFile, renewed, 0o600))
		until(gives(stream, 1, "b"))
		r.awaitCommitted(c, 2)
		if got := r.rejections(c); got != nil {
			t.Errorf("rejected %v", got)
		}
	})
}

func TestAProofDisclosesOneEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("pay 10", "pay 20")
		clusterFile, c := filepath.Join(r.folder(2), member.ClusterFile), r.cluster.Client(1)
		first, err := c.Prove(t.Context(), tallytest.Topic, 0, 0)
		must(t, err)
		second, err := c.Prove(t.Context(), tallytest.Topic, 0, 1)
		must(t, err)
		if f, err := tallylog.Verify(clusterFile, first); err != nil || string(f.Event.Value) != "pay 10" || f.Event.Member != "bank-3" {
			t.Fatalf("got %+v, %v", f.Event, err)
		}
		disclosed, _, err := dispute.Decode(first)
		must(t, err)
		other, _, err := dispute.Decode(second)
		must(t, err)
		other.EventKey = disclosed.EventKey
		if f, err := tallylog.Verify(clusterFile, dispute.EncodeEvent(other)); err == nil {
			t.Errorf("one event's key showed %+v", f.Event)
		}
		other.EventKey = nil
		if f, err := tallylog.Verify(clusterFile, dispute.EncodeEvent(other)); err != nil || f.Event.Err == nil || f.Event.Value != nil {
			t.Errorf("with no key: %+v, %v", f.Event, err)
		}
	})
}

func TestTheLargestPrivateEventIsSmallerByTheOverhead(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		largest := strings.Repeat("x", tallylog.MaxEventSize-r.writer.Overhead(tallytest.Topic))
		_, err := r.producer.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: []byte(largest + "x")})
		if !errors.Is(err, tallylog.ErrLimit) || !errors.Is(err, tallylog.ErrRefused) {
			t.Errorf("one byte more: %v", err)
		}
		r.send(largest)
		r.wantRead(r.cluster.Client(0), largest)
	})
}

// The topic's readers have never changed. The cluster turns the event back, and this producer then encrypts it.
func TestAnEventInTheClearIsNotAppendedToAPrivateTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.sendAltered(r.producer, "", func(f *lane.Fields) { f.Key, f.Value = nil, []byte("pay 10") })
		r.wantRead(r.cluster.Client(0), "pay 10")
		r.setReaders("*")
		r.wantRead(r.cluster.Client(2), "?")
	})
}

func spoilt(f *lane.Fields) { f.Value[len(f.Value)-1]++ }

// Each member was banned for one of the events, so neither can open the whole lane.
func TestALaneGoesToWhicheverMemberCanOpenItsNextEvent(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.setReaders("bank-0", "bank-1", "bank-2")
		r.change(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) {
			g.Members, g.StallAge.Duration = []string{"bank-1", "bank-2"}, time.Second
		}))
		r.send("a")
		for _, banned := range []string{"bank-2", "bank-1"} {
			r.change(tallylog.Ban(banned, true))
			r.send("without-" + banned)
			r.change(tallylog.Ban(banned, false))
		}
		var mu sync.Mutex
		var handled []string
		for _, m := range []int{1, 2} {
			runWorker(t, r.cluster.Client(m), tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
				mu.Lock()
				defer mu.Unlock()
				handled = append(handled, shown(b.Events)...)
				return nil
			})
		}
		c := r.cluster.Client(0)
		r.awaitCommitted(c, 3)
		mu.Lock()
		defer mu.Unlock()
		if got := strings.Join(handled, " "); got != "a without-bank-2 without-bank-1" || r.rejections(c) != nil {
			t.Errorf("handled %q, and rejected %v", got, r.rejections(c))
		}
	})
}

func TestAHolderListsWhatNobodyCanOpenAndWaitsAtWhatOthersCan(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newBacklogRig(t)
		r.send("a")
		r.sendAltered(r.producer, "x", spoilt)
		r.change(tallylog.Ban("bank-1", true))
		r.send("for bank-0")
		r.change(tallylog.Ban("bank-1", false))
		r.send("b")
		ring, until := news()
		c := r.cluster.Client(1)
		h, err := c.Hold(t.Context(), tallylog.HolderConfig{Group: tallytest.Group, OnChange: ring, OnEvents: ring})
		must(t, err)
		until(func() bool { return h.Lanes()[0] != nil })
		l := h.Lanes()[0]
		until(func() bool {
			records, err := l.Peek(2)
			if len(records) > 0 {
				t.Fatalf("the holder was given %q", shown(records))
			}
			return errors.Is(err, tallylog.ErrNoReadingKey)
		})
		l.Commit(4)
		until(func() bool { return l.Committed() > 0 })
		if got := r.rejections(c); l.Committed() != 2 || !slices.Equal(got, []uint64{1}) {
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
		until(gives(l.Stream, 3, "b"))
		l.Commit(4)
		until(func() bool { return l.Committed() == 4 })
		if got := r.rejections(c); !slices.Equal(got, []uint64{1, 2}) {
			t.Errorf("rejected %v", got)
		}
	})
}

// sendAltered returns the event as brokers got it.
func (r *privateRig) sendAltered(p *tallylog.Producer, value string, alter func(*lane.Fields)) (sent lane.Fields) {
	r.wait(p.SendAltered(r.Context(), tallylog.Event{Topic: tallytest.Topic, Value: []byte(value)}, func(f *lane.Fields) {
		f.Key = slices.Clone(f.Key)
		alter(f)
		sent = *f
	}))
	return sent
}

func unaltered(*lane.Fields) {}

// forNoVersion names a version of the configuration that never was.
func forNoVersion(f *lane.Fields) { f.Key[9]++ }

// dialLate returns a client that reaches no broker for a while, and so has only its cluster file.
func (r *privateRig) dialLate(m int) *tallylog.Client {
	var reachable atomic.Bool
	c, err := tallylog.Dial(r.Context(), r.cluster.Profile(m), tallylog.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
		if !reachable.Load() {
			return nil, errors.New("out of reach")
		}
		return madeup.Sockets(r.T).DialContext(ctx, network, address)
	}))
	must(r.T, err)
	r.Cleanup(func() { _ = c.Close() })
	time.AfterFunc(time.Second, func() { reachable.Store(true) })
	return c
}

func TestAnEventThatOvertakesTheNewsOfItsKeyIsNotLost(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		c := r.dialLate(0)
		folder, err := member.Open(r.folder(0))
		must(t, err)
		_, err = folder.NewReadingKey(func(identity.Peer) bool { return false })
		must(t, err)
		r.change(tallylog.SetReadingKeys(tallylog.Card(folder.Card)))
		sent := r.sendAltered(r.producer, "a", unaltered)
		records, err := c.Open(t.Context(), sent, lane.Origin{Member: 3, Producer: wire.SessionID(r.producer.Session())})
		if err != nil || !slices.Equal(shown(records), []string{"a"}) {
			t.Errorf("got %+v, %v", records, err)
		}
	})
}

func TestAProducerWithAnOldClusterFileEncryptsForThePresentReaders(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.setReaders("bank-0")
		p, err := r.dialLate(2).OpenProducer(t.Context(), "")
		must(t, err)
		if sent := r.sendAltered(p, "a", unaltered); !private.Marked(sent.Key) {
			t.Errorf("sent %q in the clear", sent.Value)
		}
		r.setReaders("*")
		r.wantRead(r.cluster.Client(0), "a")
		r.wantRead(r.cluster.Client(1), "?")
	})
}

func TestARunningProducerHearsOfARemovalThatTheRemovedReadersBrokerKeepsQuiet(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("a")
		before := r.writer.Overhead(tallytest.Topic)
		must(t, r.cluster.StopBroker(1))
		r.vote(tallylog.UpdateTopic(tallytest.Topic, func(t *tallylog.TopicConfig) { t.Readers = []string{"bank-0"} }))
		for r.writer.Overhead(tallytest.Topic) == before {
			time.Sleep(10 * time.Millisecond)
		}
		r.send("b")
		r.setReaders("*")
		r.wantRead(r.cluster.Client(1), "a ?")
	})
}

func TestAProducerThatDoubtsItsVersionAsksBeforeItEncrypts(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.setReaders("bank-0", "bank-2")
		r.writer.HearOldAnswer()
		r.send("a")
		r.wantRead(r.cluster.Client(2), "a")
	})
}

func TestACopiedEventIsNeitherReadNorDisclosed(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		original := r.sendAltered(r.producer, "a", unaltered)
		copier, err := r.cluster.Client(2).OpenProducer(t.Context(), "")
		must(t, err)
		r.sendAltered(copier, "", func(f *lane.Fields) { *f = original })
		r.wantRead(r.cluster.Client(0), "a ?")
		if e := r.proven(0, 1); e.Err == nil || e.Value != nil || e.Member != "bank-2" {
			t.Errorf("the proof of the copy shows %+v", e)
		}
	})
}

func (r *privateRig) proven(m int, offset uint64) *tallylog.ProvenEvent {
	file, err := r.cluster.Client(m).Prove(r.Context(), tallytest.Topic, 0, offset)
	must(r.T, err)
	finding, err := tallylog.Verify(r.folder(2)+"/"+member.ClusterFile, file)
	must(r.T, err)
	return finding.Event
}

func TestAnEventThatIsSpoiltForOneReaderOpensForNone(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.sendAltered(r.producer, "a", func(f *lane.Fields) { f.Key[len(f.Key)-1]++ })
		r.sendAltered(r.producer, "b", func(f *lane.Fields) { f.Key = f.Key[:len(f.Key)-16] })
		r.send("c")
		r.wantRead(r.cluster.Client(0), "? ? c")
		r.wantRead(r.cluster.Client(1), "? ? c")
	})
}

func TestNoDiskKeepsASendForAReaderThatWasRemovedMeanwhile(t *testing.T) {
	known.Limit(t)
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		var first []byte
		r.sendAltered(r.producer, "secret", func(f *lane.Fields) {
			first = slices.Clone(f.Value)
			r.setReaders("bank-0")
		})
		must(t, filepath.WalkDir(r.folder(1), func(path string, d fs.DirEntry, err error) error {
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
		r := newPrivateRig(t)
		var early []lane.Fields
		var want []string
		for i := range 20 {
			want = append(want, fmt.Sprint(i, strings.Repeat("x", 100<<10))) // so that many batches are in flight
			early = append(early, r.sendAltered(r.producer, want[i], unaltered))
		}
		r.setReaders("bank-0", "bank-2")
		var pending []tallylog.Pending
		for _, e := range early {
			p, err := r.producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic}, func(f *lane.Fields) { *f = e })
			must(t, err)
			pending = append(pending, p)
		}
		r.sendAltered(r.producer, "", func(f *lane.Fields) { f.Key, f.Value = nil, []byte("clear") })
		for i, p := range pending {
			if at, err := p.Wait(t.Context()); err != nil || at[0].Offset != uint64(len(early)+i) {
				t.Errorf("send %d is at %v, %v", i, at, err)
			}
		}
		if e := r.proven(2, 40); e.DisclosedBy != "bank-2" {
			t.Errorf("the proof of what was sent in the clear shows %+v", e)
		}
		r.setReaders("*")
		all, none := strings.Join(want, " "), strings.TrimSpace(strings.Repeat("? ", len(want)))
		r.wantRead(r.cluster.Client(1), all+" "+none+" ?")
		r.wantRead(r.cluster.Client(2), none+" "+all+" clear")
	})
}

func TestAStreamPassesEventsForVersionsThatNeverWere(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("a")
		r.sendAltered(r.producer, "x", forNoVersion)
		r.sendAltered(r.producer, "x", forNoVersion)
		r.send("b")
		reader, err := r.cluster.Client(0).OpenReader(t.Context(), tallytest.Topic, func() {})
		must(t, err)
		defer reader.Close()
		stream, err := reader.Open(0, 0)
		must(t, err)
		var got []string
		for ; len(got) < 4; time.Sleep(10 * time.Millisecond) {
			records, err := stream.Peek(uint64(len(got)))
			must(t, err)
			got = append(got, shown(records)...)
		}
		if strings.Join(got, " ") != "a ? ? b" {
			t.Errorf("got %q", got)
		}
	})
}

func TestAFloodOfUnreadableEventsIsCommittedWithFewRejections(t *testing.T) {
	t.Parallel()
	const flood = 10_000
	r := newPrivateRig(t)
	var last tallylog.Pending
	for range flood {
		var err error
		last, err = r.producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic}, func(f *lane.Fields) { f.Value = nil })
		must(t, err)
	}
	r.wait(last, nil)
	c := r.cluster.Client(0)
	runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
	r.awaitCommitted(c, flood)
	records, err := c.RejectionRecords(t.Context(), tallytest.Group)
	must(t, err)
	listed := r.rejections(c)
	if len(listed) != flood || len(slices.Compact(listed)) != flood || records > flood/10 {
		t.Errorf("%d records list %d events", records, len(listed))
	}
}

func TestBrokersAreNotToldWhatAHandlerSaysOfAPrivateEvent(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(error) error{
		"error": func(err error) error { return err },
		"panic": func(err error) error { panic(err) },
	} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newPrivateRig(t)
			r.send("secret")
			c := r.cluster.Client(0)
			runWorker(t, c, tallylog.WorkerConfig{}, func(_ context.Context, b tallylog.Batch) error {
				return fail(fmt.Errorf("cannot settle %s", b.Events[0].Value))
			})
			r.awaitGroup(c, func(l tallylog.GroupLane) bool {
				if strings.Contains(l.Trouble, "secret") {
					t.Errorf("every broker has %q", l.Trouble)
				}
				return l.Trouble != ""
			})
		})
	}
}

// The backlog is several times what a reader fetches ahead, so no one answer settles it.
func TestABacklogOfMadeUpVersionsCostsNoPauseForEachWindow(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const backlog = 40
		r := newPrivateRig(t)
		for range backlog {
			r.sendAltered(r.producer, strings.Repeat("x", 200<<10), forNoVersion)
		}
		time.Sleep(3 * tallylog.RefutedPause)
		r.send("a")
		c := r.cluster.Client(0)
		c.PauseForAnHour()
		runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
		r.awaitCommitted(c, backlog+1)
		if rejected := r.rejections(c); len(rejected) != backlog {
			t.Errorf("%d events were rejected", len(rejected))
		}
	})
}

// Under the first two rules an answer has no block time, and so settled no event but the one that was asked about.
func TestMadeUpVersionsCostNoPauseEachUnderEarlierRules(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		const backlog = 200
		c := foundedWith(t, identity.SecondRules)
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
		records, err := collect(c.Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
		if got := strings.Join(shown(records), " "); err != nil || got != strings.Repeat("? ", backlog)+"payment" {
			t.Errorf("the read gave %q, and ended with %v", got, err)
		}
	})
}

// The events name a past version, a made-up one and the present one.
func TestAPrivateTopicIsReadWithoutAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("a")
		r.setReaders("bank-0", "bank-2")
		r.sendAltered(r.producer, "x", forNoVersion)
		r.send("b")
		r.wantRead(r.cluster.Client(0), "a ? b")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // only keeps a broken test from hanging
		defer cancel()
		read := func(member int) string { return r.readThree(ctx, r.cluster.Client(member)) }
		must(t, r.cluster.StopBroker(2))
		read(0) // so that all three have decided the events' blocks
		must(t, r.cluster.StopBroker(3))
		if got := read(2); got != "? ? b" {
			t.Errorf("the later reader read %q", got)
		}
		if got := read(0); got != "a ? b" {
			t.Errorf("the reader of both versions read %q", got)
		}
	})
}

func TestABacklogOfManyVersionsWaitsOnlyOnceForAQuorum(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		for _, other := range []string{"bank-2", "bank-3", "bank-2"} {
			r.send("a")
			r.setReaders("bank-0", other)
		}
		r.wantRead(r.cluster.Client(0), "a a a")
		time.Sleep(time.Second)
		must(t, errors.Join(r.cluster.StopBroker(2), r.cluster.StopBroker(3)))
		start := time.Now()
		if got := r.readThree(t.Context(), r.cluster.Client(0)); got != "a a a" || time.Since(start) >= 3*time.Second { // one is for the outline
			t.Errorf("read %q in %v", got, time.Since(start))
		}
	})
}

// A recovery gives up a version, and its number goes to one with other readers.
func TestAPrivateTopicIsReadWithoutAQuorumAfterARecovery(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		r.send("a")
		backup := recoverytest.BackUp(t, r.cluster)
		r.setReaders("bank-0", "bank-3")
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // only keeps a broken test from hanging
		defer cancel()
		misled := r.cluster.Client(0)
		_, err := misled.DescribeCluster(ctx)
		must(t, err)
		reconnect := r.cluster.Disconnect(misled)
		backup.Recover()
		r.writer = r.cluster.Client(3)
		r.setReaders("bank-0", "bank-2")
		r.producer, err = r.writer.OpenProducer(ctx, "")
		must(t, err)
		r.send("b")
		r.sendAltered(r.producer, "x", forNoVersion)

		must(t, r.cluster.StopBroker(2))
		r.readThree(ctx, r.cluster.Client(0)) // so that all three have decided the events' blocks
		must(t, r.cluster.StopBroker(3))
		if got := r.readThree(ctx, r.cluster.Client(2)); got != "? b ?" {
			t.Errorf("the later reader read %q", got)
		}
		reconnect()
		if got := r.readThree(ctx, misled); got != "a b ?" {
			t.Errorf("the reader that knew the lost version read %q", got)
		}
	})
}

func (r *privateRig) readThree(ctx context.Context, c *tallylog.Client) string {
	r.Helper()
	var records []tallylog.Record
	for record, err := range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
		must(r.T, err)
		if records = append(records, record); len(records) == 3 {
			break
		}
	}
	return strings.Join(shown(records), " ")
}

// The members follow docs/private-topics.md: the new reader joins the group when nothing is uncommitted.
// The writer's session is opened only after that, so its event cannot be an honest one that came late.
func TestAWriterCannotHaveAGroupSkipAPaymentThatAReaderSees(t *testing.T) {
	t.Parallel()
	for name, hostile := range map[string]bool{"present version": false, "first version": true} {
		madeup.Run(t, name, func(t *testing.T) {
			r := newPrivateRig(t)
			r.setReaders("bank-0", "bank-1", "bank-2")
			r.change(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.Members = []string{"bank-0", "bank-2"} }))
			p, err := r.writer.OpenProducer(t.Context(), "")
			must(t, err)
			profile, err := config.LoadProfile(r.cluster.Profile(3))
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
				records, err := collect(r.cluster.Client(m).Read(t.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
				must(t, err)
				saw = append(saw, strings.Join(shown(records), " "))
			}
			if len(slices.Compact(slices.Clone(saw))) > 1 {
				t.Errorf("the three readers of the topic read %q", saw)
			}
			c := r.cluster.Client(2)
			runWorker(t, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
			r.awaitGroup(c, func(l tallylog.GroupLane) bool { return l.Committed == 1 || l.Trouble != "" })
			if got := r.rejections(c); got != nil && saw[0] != "?" {
				t.Errorf("the group passed over offsets %v for good, though its member bank-0 reads %q there", got, saw[0])
			}
		})
	}
}

func TestASendThatOutgrowsItsLimitForANewReaderIsRefusedAfterThoseBeforeIt(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := newPrivateRig(t)
		largest := strings.Repeat("x", tallylog.MaxEventSize-r.writer.Overhead(tallytest.Topic))
		early := []lane.Fields{r.sendAltered(r.producer, strings.Repeat("x", 200<<10), unaltered), r.sendAltered(r.producer, largest, unaltered)}
		r.setReaders("bank-0", "bank-1", "bank-2")
		var pending []tallylog.Pending
		for _, e := range early {
			p, err := r.producer.SendAltered(t.Context(), tallylog.Event{Topic: tallytest.Topic}, func(f *lane.Fields) { *f = e })
			must(t, err)
			pending = append(pending, p)
		}
		r.wait(pending[0], nil)
		if _, err := pending[1].Wait(t.Context()); !errors.Is(err, tallylog.ErrRefused) || !errors.Is(err, tallylog.ErrLimit) || errors.Is(err, tallylog.ErrUnknown) {
			t.Errorf("got %v", err)
		}
	})
}

// wantBacklogNotSkipped runs bank-1's worker on a lane whose one event is an honest "pay 10", which bank-0 can open.
// The worker may handle it, or leave it to another.
func wantBacklogNotSkipped(r *privateRig) {
	r.Helper()
	c := r.cluster.Client(1)
	runWorker(r.T, c, tallylog.WorkerConfig{}, func(context.Context, tallylog.Batch) error { return nil })
	r.awaitGroup(c, func(l tallylog.GroupLane) bool { return l.Committed == 1 || l.Trouble != "" })
	rejected, err := collect(c.Rejected(r.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
	must(r.T, err)
	r.wantRead(r.cluster.Client(0), "pay 10")
	for _, e := range rejected {
		r.Errorf("an honest worker of %s passed over an honest payment for good: %s", e.Member, e.Reason)
	}
}

func newBacklogRig(t *testing.T) *privateRig {
	r := newPrivateRig(t)
	r.change(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.Members = []string{"bank-0", "bank-1"} }))
	return r
}

// dropBacklogReadingKeys leaves a holder only its own key, as tallylog cert request does.
func dropBacklogReadingKeys(r *privateRig, m int) {
	path := filepath.Join(r.folder(m), "client.key")
	text, err := os.ReadFile(path)
	must(r.T, err)
	own, _ := pem.Decode(text)
	must(r.T, os.WriteFile(path, pem.EncodeToMemory(own), 0o600))
}

func TestNobodyIsHostileAndNoPrivatePaymentIsSkipped(t *testing.T) {
	t.Parallel()
	madeup.Run(t, "with no change", func(t *testing.T) {
		r := newBacklogRig(t)
		r.send("pay 10")
		wantBacklogNotSkipped(r)
	})
	// docs/operations.md: "Lift the ban once the member is clean." The member never left the group or the readers.
	madeup.Run(t, "after a ban is lifted", func(t *testing.T) {
		r := newBacklogRig(t)
		r.change(tallylog.Ban("bank-1", true))
		r.send("pay 10")
		r.change(tallylog.Ban("bank-1", false))
		wantBacklogNotSkipped(r)
	})
	// docs/private-topics.md: "If a client lacks its member's present key, its lanes wait."
	madeup.Run(t, "without the present key", func(t *testing.T) {
		r := newBacklogRig(t)
		r.send("pay 10")
		dropBacklogReadingKeys(r, 1)
		wantBacklogNotSkipped(r)
	})
	madeup.Run(t, "without the present key, once the topic is open to all", func(t *testing.T) {
		r := newBacklogRig(t)
		r.send("pay 10")
		r.setReaders("*")
		dropBacklogReadingKeys(r, 1)
		wantBacklogNotSkipped(r)
	})
	// docs/setup.md replaces a member's keys when they are lost, and its new folder has only a new reading key.
	madeup.Run(t, "with only a new key", func(t *testing.T) {
		r := newBacklogRig(t)
		r.send("pay 10")
		dropBacklogReadingKeys(r, 1)
		must(t, os.Remove(filepath.Join(r.folder(1), "reading.key")))
		folder, err := member.Open(r.folder(1))
		must(t, err)
		_, err = folder.NewReadingKey(func(identity.Peer) bool { return false })
		must(t, err)
		r.change(tallylog.SetReadingKeys(tallylog.Card(folder.Card)))
		wantBacklogNotSkipped(r)
	})
}
