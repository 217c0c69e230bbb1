package apitest

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// PrivateRig has a topic of one lane that bank-0 and bank-1 read. bank-3 writes it.
type PrivateRig struct {
	*testing.T
	Cluster  *tallytest.Cluster
	Writer   *tallylog.Client
	Producer *tallylog.Producer
}

// NewPrivateRig has four members.
func NewPrivateRig(t *testing.T) *PrivateRig { return NewPrivateRigOf(t, 4) }

// NewPrivateRigOf has any number of members.
func NewPrivateRigOf(t *testing.T, members int) *PrivateRig {
	r := &PrivateRig{T: t, Cluster: madeup.Cluster(t, tallytest.Config{
		Members: members,
		Topics:  []tallylog.TopicConfig{{Name: tallytest.Topic, Lanes: 1, Writers: []string{"*"}, Readers: []string{"bank-0", "bank-1"}}},
		Groups:  []tallylog.GroupConfig{{Name: tallytest.Group, Topic: tallytest.Topic, Members: []string{"bank-0"}}},
	})}
	r.Writer = r.Cluster.Client(3)
	var err error
	r.Producer, err = r.Writer.OpenProducer(t.Context(), "")
	must(t, err)
	return r
}

// Wait requires a send to succeed.
func (r *PrivateRig) Wait(pending tallylog.Pending, err error) {
	r.Helper()
	must(r.T, err)
	_, err = pending.Wait(r.Context())
	must(r.T, err)
}

// Send appends the values as one batch.
func (r *PrivateRig) Send(values ...string) {
	var events []tallylog.Event
	for _, value := range values {
		events = append(events, tallylog.Event{Topic: tallytest.Topic, Value: []byte(value)})
	}
	r.Wait(r.Producer.Send(r.Context(), nil, events...))
}

// Change returns once the running producer has heard of it.
func (r *PrivateRig) Change(change tallylog.Change) {
	Carry(r.T, r.Cluster, change)
	_, err := r.Writer.DescribeCluster(r.Context())
	must(r.T, err)
}

// SetReaders changes them as Change does.
func (r *PrivateRig) SetReaders(readers ...string) {
	r.Change(tallylog.UpdateTopic(tallytest.Topic, func(t *tallylog.TopicConfig) { t.Readers = readers }))
}

// Shown gives each event's value, or "?" if it cannot be opened.
func Shown(records []tallylog.Record) (values []string) {
	for _, record := range records {
		if values = append(values, string(record.Value)); errors.Is(record.Err, tallylog.ErrUnreadable) {
			values[len(values)-1] += "?"
		}
	}
	return values
}

// WantRead compares the whole topic, as Shown gives it.
func (r *PrivateRig) WantRead(c *tallylog.Client, want string) {
	r.Helper()
	records, err := Collect(c.Read(r.Context(), tallylog.Span{Topic: tallytest.Topic, UntilEnd: true}))
	if got := strings.Join(Shown(records), " "); err != nil || got != want {
		r.Errorf("%s read %q, %v; want %q", c.Member(), got, err, want)
	}
}

// Folder holds a member's keys and settings.
func (r *PrivateRig) Folder(m int) string { return filepath.Dir(r.Cluster.Profile(m)) }

// Rejections lists the offsets that the group has rejected.
func (r *PrivateRig) Rejections(c *tallylog.Client) (offsets []uint64) {
	rejected, err := Collect(c.Rejected(r.Context(), tallylog.HistoryFilter{Group: tallytest.Group}))
	must(r.T, err)
	for _, e := range rejected {
		offsets = append(offsets, e.Offset)
	}
	return offsets
}

// AwaitGroup waits for a condition of the only lane.
func (r *PrivateRig) AwaitGroup(c *tallylog.Client, holds func(tallylog.GroupLane) bool) {
	for ; ; time.Sleep(20 * time.Millisecond) {
		group, err := c.DescribeGroup(r.Context(), tallytest.Group)
		if must(r.T, err); holds(group.Lanes[0]) {
			return
		}
	}
}

// AwaitCommitted waits for the group to reach an offset.
func (r *PrivateRig) AwaitCommitted(c *tallylog.Client, end uint64) {
	r.AwaitGroup(c, func(l tallylog.GroupLane) bool { return l.Committed == end })
}

// DialLate returns a client that reaches no broker for a while, and so has only its cluster file.
func (r *PrivateRig) DialLate(m int) *tallylog.Client {
	var reachable atomic.Bool
	c, err := tallylog.Dial(r.Context(), r.Cluster.Profile(m), tallylog.WithDialer(func(ctx context.Context, network, address string) (net.Conn, error) {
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

// Proven returns what a member's proof of an event shows to one that is no reader.
func (r *PrivateRig) Proven(m int, offset uint64) *tallylog.ProvenEvent {
	file, err := r.Cluster.Client(m).Prove(r.Context(), tallytest.Topic, 0, offset)
	must(r.T, err)
	finding, err := tallylog.Verify(r.Folder(2)+"/"+member.ClusterFile, file)
	must(r.T, err)
	return finding.Event
}

// ReadThree gives the first three events as Shown does, without asking where the topic ends.
func (r *PrivateRig) ReadThree(ctx context.Context, c *tallylog.Client) string {
	r.Helper()
	var records []tallylog.Record
	for record, err := range c.Read(ctx, tallylog.Span{Topic: tallytest.Topic}) {
		must(r.T, err)
		if records = append(records, record); len(records) == 3 {
			break
		}
	}
	return strings.Join(Shown(records), " ")
}

// NewBacklogRig lets both readers work in the group.
func NewBacklogRig(t *testing.T) *PrivateRig {
	r := NewPrivateRig(t)
	r.Change(tallylog.UpdateGroup(tallytest.Group, func(g *tallylog.GroupConfig) { g.Members = []string{"bank-0", "bank-1"} }))
	return r
}
