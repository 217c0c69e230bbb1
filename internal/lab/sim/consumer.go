package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/worker"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// deliveries is what consumers got, by lane and offset.
type deliveries []map[uint64]lane.Event

func (r *run) deliver(t *check.Tenure, first uint64, events []fetch.Event) {
	if r.delivered[t.Lane] == nil {
		r.delivered[t.Lane] = map[uint64]lane.Event{}
	}
	noted := make([]check.Event, len(events))
	for i, e := range events {
		offset := first + uint64(i)
		key, value := e.Event.KeyValue()
		noted[i] = check.Event{Offset: offset, Content: check.ContentOf(uint32(e.Origin.Member), e.Event.Timestamp(), key, value)}
		r.delivered[t.Lane][offset] = e.Event
	}
	t.Deliver(r.Elapsed(), noted)
}

// groupWorker is one process of a worker. Its handler is sometimes slow, fails or rejects.
type groupWorker struct {
	run     *run
	client  *client.Client
	tenures map[check.Owner]*check.Tenure
}

func (r *run) addWorker(index int) {
	r.addClient(fmt.Sprint("worker-", index), identity.Worker|identity.Producer, func(n *node, c *client.Client) {
		w, process := &groupWorker{r, c, map[check.Owner]*check.Tenure{}}, n.process
		observer := worker.Observer{
			Granted: func(l *worker.Lane) {
				process.Log.Info("granted", "worker", l.Worker, "lane", l.Number, "epoch", l.Epoch, "from", l.From)
				w.cheatLater(l)
				w.emitAgainLater(l)
			},
			Lost: func(l *worker.Lane, cause wire.Cause) {
				process.Log.Info("lost", "worker", l.Worker, "lane", l.Number, "epoch", l.Epoch, "cause", cause)
				if r.life.undisturbed() {
					r.violate(Seamless, "lane %d moved, for %v", l.Number, cause)
				}
			},
			Stopped: func(err error) {
				process.Log.Info("stopped", "error", err)
				if errors.Is(err, client.ErrHistoryLost) {
					r.violate(StaysUp, "%s stopped, though nothing was lost: %v", n.Address, err)
				}
				process.Kill()
			},
		}
		config := worker.Config{Client: c, Group: identitytest.Group, Name: n.Address, Observer: observer}
		n.leave = worker.Run(config, 1+r.rand.IntN(8), w.handle).Leave
	})
}

func ownerOf(lane uint32, epoch uint64, id wire.WorkerID) check.Owner {
	return check.Owner{Group: identitytest.Group, Lane: lane, Epoch: epoch, Worker: fmt.Sprint("worker ", id)}
}

// longLane is a length past which the handler's own pauses could outlast the time for settling.
const longLane = 15_000

func (w *groupWorker) handle(call worker.Call, done func(error)) func(wire.Cause) {
	r := w.run
	owner := ownerOf(call.Lane, call.Epoch, call.Worker)
	if w.tenures[owner] == nil {
		w.tenures[owner] = r.history.Tenure(owner)
	}
	r.deliver(w.tenures[owner], call.Offset, call.Events)

	var err error
	takes := between(r.rand, 10*time.Microsecond, 20*time.Millisecond)
	switch luck := r.rand.IntN(60); {
	case r.calm && call.Offset > longLane:
		takes /= 10
	case r.calm || r.life != nil:
	case luck == 0:
		takes = between(r.rand, 100*time.Millisecond, 4*time.Second)
	case luck == 1:
		err = errors.New("the database is down")
	case luck == 2:
		err = &worker.Rejection{Offset: call.Offset + r.rand.Uint64N(uint64(len(call.Events))), Reason: "poison"}
	}
	w.client.Loop.After(takes, func() { done(r.withResults(call, err)) })
	return nil
}

// addReader adds a program that follows one lane from a random offset, outside any group.
func (r *run) addReader() {
	r.reader = r.addClient("reader", identity.Reader, func(_ *node, c *client.Client) {
		number := r.rand.Uint32N(r.plan.lanes)
		tenure := r.history.Tenure(check.Owner{Lane: number, Worker: "the reader"})
		r.follow(c, identitytest.TopicID, func(_ uint32, first uint64, events []fetch.Event) { r.deliver(tenure, first, events) }, func(err error) {
			if !errors.Is(err, client.ErrTrimmed) || r.plan.retention == ampleRetention {
				r.violate(Progress, "the reader failed: %v", err)
			}
		}).Open(fetch.SoleStrand(number), 0, r.rand.Uint64N(uint64(len(r.delivered[number]))+1))
	})
}

// follow returns a fetcher that hands on events as soon as it has them.
func (r *run) follow(c *client.Client, topic wire.TopicID, take func(number uint32, first uint64, events []fetch.Event), failed func(error)) (f *fetch.Fetcher) {
	return fetch.New(fetch.Config{Client: c, Topic: topic, Copies: r.plan.copies, Failed: func(_ wire.Strand, err error) { failed(err) }, Ready: func(strand wire.Strand) {
		number := lane.NumberOf(strand)
		first, events := f.Take(strand)
		take(number, first, events)
	}})
}

// cheatLater may have a lane's owner send, behind its own back, a commit that must fail.
func (w *groupWorker) cheatLater(l *worker.Lane) {
	if r := w.run; r.rand.IntN(2) == 0 {
		w.client.Loop.After(between(r.rand, 50*time.Millisecond, 3*time.Second), func() { w.cheat(l) })
	}
}

func (w *groupWorker) cheat(l *worker.Lane) {
	r := w.run
	if r.calm {
		return
	}
	c := &wire.LaneCommit{Lane: l.Number, Epoch: l.Epoch, Offset: l.Committed()}
	commit := &wire.Commit{Worker: uint64(l.Worker), Lanes: []*wire.LaneCommit{c}}
	promise, trick := check.SafeCommits, "backward"
	gained := func(v *wire.LaneVerdict) bool { return v.To < v.From }
	switch r.rand.IntN(3) {
	case 0:
		c.Offset -= min(c.Offset, 1)
	case 1:
		// Epochs rise by one a move, so this one is far in the future.
		c.Epoch += 1 << 32
		promise, trick, gained = check.OneOwner, "with the wrong epoch", func(*wire.LaneVerdict) bool { return true }
	case 2:
		c.Offset++
		commit.Vouchers = w.forgeVouchers(l, c.Offset)
		trick, gained = "on the word of f brokers", func(v *wire.LaneVerdict) bool { return v.To > v.From }
	}
	r.result.Fired["commit "+trick]++
	request := &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}}}
	w.client.Submit(request, requestDeadline, func(result *wire.Result, _ error) {
		for _, v := range result.GetGroup().GetLanes() {
			if v.Code == wire.LaneVerdict_ACCEPTED && gained(v) {
				r.violate(promise, "lane %d: a commit %s was accepted", l.Number, trick)
			}
		}
	})
}

// forgeVouchers has f brokers vouch, each twice, for what they never sent.
func (w *groupWorker) forgeVouchers(l *worker.Lane, to uint64) (vouchers []*wire.Signed) {
	voucher := &wire.Voucher{
		Group: identitytest.Group, Worker: uint64(l.Worker), WorkerKey: w.client.Credential.Peer.Key[:],
		Ranges: []*wire.VouchedRange{{Lane: l.Number, Epoch: l.Epoch, To: to}},
		Topic:  w.client.Trust.Cluster().VouchedTopic(identitytest.Group),
	}
	for broker := range wire.Seat(w.run.keys.Cluster.Faulty()) {
		signed := w.run.keys.Notary(broker).Sign(group.DomainVoucher, voucher)
		vouchers = append(vouchers, signed, signed)
	}
	return vouchers
}
