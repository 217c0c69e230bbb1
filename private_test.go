package tallylog_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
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

func newPrivateRig(t *testing.T) *privateRig {
	t.Parallel()
	r := &privateRig{T: t, cluster: tallytest.New(t, tallytest.Config{
		Topics: []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-0", "bank-1"}}},
		Groups: []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"bank-0"}}},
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
	admin, err := tallylog.Dial(r.Context(), r.cluster.AdminProfile())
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
}

func TestAHostileWriterHoldsUpNoLaneAndNothingIsSkippedInSilence(t *testing.T) {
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
}

func TestANewReadingKeyClosesLaterEventsAndAWorkerWaitsForIt(t *testing.T) {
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
	r.awaitGroup(c, func(l tallylog.GroupLane) bool { return strings.Contains(l.Trouble, "reading.key") })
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
}

func TestAProofDisclosesOneEvent(t *testing.T) {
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
}

func TestTheLargestPrivateEventIsSmallerByTheOverhead(t *testing.T) {
	r := newPrivateRig(t)
	largest := strings.Repeat("x", tallylog.MaxEventSize-r.writer.Overhead(tallytest.Topic))
	_, err := r.producer.Send(t.Context(), nil, tallylog.Event{Topic: tallytest.Topic, Value: []byte(largest + "x")})
	if !errors.Is(err, tallylog.ErrLimit) || !errors.Is(err, tallylog.ErrRefused) {
		t.Errorf("one byte more: %v", err)
	}
	r.send(largest)
	r.wantRead(r.cluster.Client(0), largest)
}
