package kafka_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/kafka/records"
	"github.com/tallyway/tallylog/tallytest"
)

// soon fetches a single event of lane 0, and asks again after an empty answer, as clients do.
func (w *wire) soon(offset int64) (record *kgo.Record) {
	w.Helper()
	eventually(w, fmt.Sprint("offset ", offset, " is served"), func() bool {
		records, code := w.fetch(offset, 1, time.Second)
		if wantCode(w, code, nil); len(records) > 0 {
			record = records[0]
		}
		return record != nil
	})
	return record
}

func TestReaderWithTheOwnersClientIDGetsNoEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 3)...)
	owner := r.join("same", group)
	wantEpoch(t, owner.one(0), "1")
	wantEpoch(t, r.dial("same").second(1, owner))
	wantCode(t, owner.commit(2), kerr.PolicyViolation)
}

func TestExpiredConsumerGetsNoSuccessorsEpoch(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	frozen := r.joinBriefly("same")
	successor := r.join("same", group)
	wantEpoch(t, frozen.second(0, successor))
	wantEpoch(t, successor.one(0), fmt.Sprint(r.group().Lanes[0].Epoch))
}

func TestConnectionThatTookAnEpochFirstCostsItsOwnerANewOne(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, tallylog.Event{})
	owner, fetcher := r.join("same", group), r.dial("same")
	wantEpoch(t, r.dial("same").soon(0), "1")
	eventually(t, "the owner is asked to rejoin", func() bool {
		if records, _ := fetcher.fetch(0, 1, 100*time.Millisecond); len(records) > 0 {
			t.Fatalf("a second connection got the event, with epoch %q", header(records[0], epochHeader))
		}
		return owner.heartbeat() == kerr.RebalanceInProgress.Code
	})
	wantCode(t, owner.commit(1), kerr.RebalanceInProgress)
	owner.lanes = nil
	owner.awaitLanes()
	wantEpoch(t, fetcher.soon(0), "2")
	wantCode(t, owner.commit(1), nil)
}

func TestOwnerKeepsItsEpochOnANewConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	owner, fetcher := r.join("c", group), r.dial("c")
	wantEpoch(t, fetcher.soon(0), "1")
	must(0, fetcher.Close())(t)
	wantEpoch(t, r.dial("c").soon(1), "1")
	wantCode(t, owner.commit(2), nil)
}

func (r *rig) allowSkips() {
	admin := must(tallylog.Dial(r.Context(), r.cluster.AdminProfile()))(r)
	must(admin.Admin().Propose(r.Context(), "", tallylog.UpdateGroup(group, func(g *tallylog.GroupConfig) { g.AllowSkips = true })))(r)
	must(0, admin.Close())(r)
}

func TestSkippingNeedsTheGroupsLeave(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 100)...)
	c := r.join("c", group)
	_, code := c.fetch(100, 1, patience) // as kcat -G -o end does
	wantCode(t, code, kerr.TopicAuthorizationFailed)
	wantCode(t, c.commit(100), kerr.PolicyViolation)
	r.wantCommitted(0)

	r.allowSkips()
	c.skipToEnd(100)
}

// skipToEnd seeks to the end of lane 0 and commits there. An empty answer does not show that the
// gateway has noted the seek, which it does only while it has a lease.
func (c *classic) skipToEnd(end int64) {
	c.Helper()
	eventually(c, "the lane's end is committed", func() bool {
		_, code := c.fetch(end, 1, 0)
		return code == 0 && c.commit(end) == 0
	})
}

// A client may commit after a single fetch. Each try has a new end, so none gains from the fetch of an earlier one.
func TestOneFetchAtTheLanesEndIsASeek(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.allowSkips()
	c := r.join("c", group)
	eventually(t, "an end is committed after one fetch", func() bool {
		r.fill(0, tallylog.Event{})
		end := c.listOffset(0, -1).Offset
		_, code := c.fetch(end, 1, 0)
		return code == 0 && c.commit(end) == 0
	})
}

func TestEventsThatASeekPassesAreListedAsRejected(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.allowSkips()
	r.fill(0, make([]tallylog.Event, 600)...)
	c := r.join("c", group)
	wantEpoch(t, c.one(1), "1")
	wantCode(t, c.commit(2), nil)
	wantEpoch(t, c.one(500), "1") // more than one commit can reject
	wantEpoch(t, c.one(3), "1")
	wantCode(t, c.commit(502), kerr.PolicyViolation)
	wantCode(t, c.commit(501), nil)
	c.skipToEnd(600)
	r.wantCommitted(600)

	rejected := map[uint64]bool{}
	for e, err := range r.client.Rejected(t.Context(), tallylog.HistoryFilter{Group: group}) {
		rejected[must(e, err)(t).Offset] = true
	}
	for offset := range uint64(600) {
		if served := offset == 1 || offset == 3 || offset == 500; served == rejected[offset] {
			t.Errorf("offset %d: served is %v, and so is rejected", offset, served)
		}
	}
}

func TestSeekTooFarToListIsAnError(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.allowSkips()
	r.fill(0, make([]tallylog.Event, 20_000)...)
	c := r.join("c", group)
	_, code := c.fetch(19_999, 1, patience)
	wantCode(t, code, kerr.TopicAuthorizationFailed)
	wantEpoch(t, c.one(0), "1")
}

// The two consumers and the reader all have franz-go's default client id, and ask for the same lanes.
func TestEachEpochReachesOnlyItsOwnConsumer(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1, Groups: []tallylog.GroupConfig{{Name: "audit", Topic: topic, Members: []string{"*"}}}})
	clients := map[string]*kgo.Client{}
	for _, name := range []string{group, "audit"} {
		clients[name] = r.franz(kgo.ConsumerGroup(name), kgo.ConsumeTopics(topic), kgo.HeartbeatInterval(200*time.Millisecond),
			kgo.AutoCommitInterval(200*time.Millisecond))
	}
	for offset := range int64(4) {
		if offset == 2 {
			clients["none"] = r.franz(kgo.ConsumeTopics(topic))
		}
		r.fill(0, tallylog.Event{})
		for name, client := range clients {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			for reached := int64(-1); reached < offset; {
				fetches := client.PollFetches(ctx)
				must(0, fetches.Err())(t)
				for _, record := range fetches.Records() {
					for _, other := range []string{group, "audit"} {
						if got := header(record, records.EpochHeader+other); (len(got) == 1) != (name == other) {
							t.Errorf("the consumer of group %s got offset %d with epoch %q of %s", name, record.Offset, got, other)
						}
					}
					reached = record.Offset
				}
			}
			cancel()
		}
	}
}

// kafka-python keeps its position in any lane that two assignments in a row have.
func TestConsumerThatReadWithoutEpochsIsMadeToStartAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	c := &classic{wire: r.dial("c"), group: group}
	wantEpoch(t, c.one(0))
	c.awaitLanes()
	r.insistUntilEpoch(c, 1, 2)
	c.lanes = nil
	if c.rejoin(); len(c.lanes) > 0 {
		t.Fatal("it kept the lane, and so its position")
	}
	c.awaitLanes()
	wantEpoch(t, c.one(0), "2")
}

func TestEagerRebalanceRejectsNothingThatWasServed(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.fill(0, make([]tallylog.Event, 2)...)
	c := r.join("c", group)
	c.one(0)
	c.lanes = nil
	c.rejoin()
	wantEpoch(t, c.one(1), "1")
	wantCode(t, c.commit(2), nil)
	for e, err := range r.client.Rejected(t.Context(), tallylog.HistoryFilter{Group: group}) {
		t.Errorf("%+v is rejected (%v)", e, err)
	}
}

func TestPositionKeptFromAClosedConnectionIsNoSeek(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1})
	r.allowSkips()
	r.fill(0, make([]tallylog.Event, 2)...)
	first := r.dial("c")
	wantEpoch(t, first.one(0))
	must(0, first.Conn.(*net.TCPConn).CloseWrite())(t)
	must(io.ReadAll(first))(t) // until the gateway has hung up too
	c := r.join("c", group)
	r.insistUntilEpoch(c, 1, 2)
	c.lanes = nil
	c.rejoin()
	c.awaitLanes()
	wantEpoch(t, c.one(1), "2") // it has dropped its position, so this is a seek
}
