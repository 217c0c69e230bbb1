package tallylog_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/private"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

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
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	must(r.T, err)
	r.Cleanup(func() { _ = c.Close() })
	time.AfterFunc(time.Second, func() { reachable.Store(true) })
	return c
}

func TestAnEventThatOvertakesTheNewsOfItsKeyIsNotLost(t *testing.T) {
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
}

func TestAProducerWithAnOldClusterFileEncryptsForThePresentReaders(t *testing.T) {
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
}

func TestARunningProducerHearsOfARemovalThatTheRemovedReadersBrokerKeepsQuiet(t *testing.T) {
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
}

func TestAProducerThatDoubtsItsVersionAsksBeforeItEncrypts(t *testing.T) {
	r := newPrivateRig(t)
	r.setReaders("bank-0", "bank-2")
	r.writer.HearOldAnswer()
	r.send("a")
	r.wantRead(r.cluster.Client(2), "a")
}

func TestACopiedEventIsNeitherReadNorDisclosed(t *testing.T) {
	r := newPrivateRig(t)
	original := r.sendAltered(r.producer, "a", unaltered)
	copier, err := r.cluster.Client(2).OpenProducer(t.Context(), "")
	must(t, err)
	r.sendAltered(copier, "", func(f *lane.Fields) { *f = original })
	r.wantRead(r.cluster.Client(0), "a ?")
	if e := r.proven(0, 1); e.Err == nil || e.Value != nil || e.Member != "bank-2" {
		t.Errorf("the proof of the copy shows %+v", e)
	}
}

func (r *privateRig) proven(m int, offset uint64) *tallylog.ProvenEvent {
	file, err := r.cluster.Client(m).Prove(r.Context(), tallytest.Topic, 0, offset)
	must(r.T, err)
	finding, err := tallylog.Verify(r.folder(2)+"/"+member.ClusterFile, file)
	must(r.T, err)
	return finding.Event
}

func TestAnEventThatIsSpoiltForOneReaderOpensForNone(t *testing.T) {
	r := newPrivateRig(t)
	r.sendAltered(r.producer, "a", func(f *lane.Fields) { f.Key[len(f.Key)-1]++ })
	r.sendAltered(r.producer, "b", func(f *lane.Fields) { f.Key = f.Key[:len(f.Key)-16] })
	r.send("c")
	r.wantRead(r.cluster.Client(0), "? ? c")
	r.wantRead(r.cluster.Client(1), "? ? c")
}

// Each send was encrypted before the change, and reaches the cluster after it.
func TestSendsForFormerReadersAreEncryptedAgainInOrder(t *testing.T) {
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
}

func TestAStreamPassesEventsForVersionsThatNeverWere(t *testing.T) {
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
}

func TestAFloodOfUnreadableEventsIsCommittedWithFewRejections(t *testing.T) {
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
	for name, fail := range map[string]func(error) error{
		"error": func(err error) error { return err },
		"panic": func(err error) error { panic(err) },
	} {
		t.Run(name, func(t *testing.T) {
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
