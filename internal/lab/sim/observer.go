package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/query"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

const (
	observeEvery     = time.Second
	observeCalmEvery = 300 * time.Millisecond
)

// observer is a client that no fault ends. It reads the group's offsets and the
// streams, and decides when all work is finished.
type observer struct {
	run          *run
	client       *client.Client
	queries      *query.Client
	descriptions descriptions
	finished     bool
	waitingFor   error
	// catchUpTo is a height that was decided after all rows were committed.
	catchUpTo uint64
	starts    []uint64 // of what each lane keeps
}

func (r *run) addObserver() {
	r.observer = &observer{run: r, client: r.steadyClient("observer", r.keys.Credential(0, identity.Clients))}
	r.observer.starts = make([]uint64, r.plan.lanes)
	r.observer.queries = query.NewClient(r.observer.client)
	r.observer.client.Loop.After(observeEvery, r.observer.look)
}

func (o *observer) look() {
	r, rowsLeft := o.run, o.rowsLeft()
	o.client.Describe(requestDeadline, func(info *wire.ClusterInfo, _ error) {
		for _, stream := range info.GetStreams() {
			r.witness.ordered(stream)
		}
	})
	o.client.Submit(describeTopic(identitytest.TopicID), requestDeadline, func(result *wire.Result, _ error) {
		copy(o.starts, result.GetTopic().GetStarts())
	})
	describe := &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: identitytest.Group}}}
	o.client.Submit(&wire.Request{Op: &wire.Request_Group{Group: describe}}, requestDeadline, func(result *wire.Result, err error) {
		lanes := result.GetGroup().GetInfo().GetLanes()
		if err == nil {
			o.descriptions.judge(r, result.GetGroup().GetInfo())
		}
		for number, l := range lanes {
			r.history.Committed(check.Commit{Group: identitytest.Group, Lane: uint32(number), Epoch: l.Epoch, Offset: l.Committed})
		}
		if o.waitingFor = errors.Join(err, rowsLeft, r.upgrade.left(), uncommitted(lanes)); o.waitingFor == nil {
			o.waitingFor = o.brokersBehind(result.Height)
		}
		if o.waitingFor != nil {
			o.lookAgain()
			return
		}
		o.waitingFor = errors.New("the ledger is being read")
		o.readLedger(result, func(err error) {
			o.waitingFor, o.finished = err, err == nil
			o.lookAgain()
		})
	})
}

func (r *run) wait(d time.Duration) { r.runUntil(d, func() bool { return false }) }

// retry tries something again and again, until nothing is left or the calm's time is up.
func (r *run) retry(every time.Duration, left func() error, try func()) {
	for end := r.Elapsed() + calmLimit; !r.failed() && left() != nil; r.runUntil(every, func() bool { return left() == nil }) {
		if r.Elapsed() >= end {
			r.violate(Progress, "after %v, %v", calmLimit, left())
		}
		try()
	}
}

func unless(left string, done func() bool) func() error {
	outcomes := map[bool]error{false: errors.New(left)}
	return func() error { return outcomes[done()] }
}

func (o *observer) lookAgain() {
	if o.finished {
		return
	}
	r := o.run
	r.log.Debug("waiting", "for", o.waitingFor)
	o.client.Loop.After(min(observeEvery, max(r.plan.storm-r.Elapsed(), 0)+observeCalmEvery), o.look)
}

// finishAgain waits until every honest member has got over a fault that came after the calm.
func (o *observer) finishAgain() {
	o.finished, o.catchUpTo = false, 0
	o.lookAgain()
	if !o.run.runUntil(calmLimit, func() bool { return o.finished }) {
		o.run.violate(Progress, "%v", o.waitingFor)
	}
}

func (o *observer) rowsLeft() error {
	if !o.run.calm {
		return errors.New("the storm is not over")
	}
	if box := o.run.unsentOutbox(); box != nil {
		return fmt.Errorf("%s has stored %d of %d rows", box.name(), box.stored, len(box.rows))
	}
	return nil
}

func uncommitted(lanes []*wire.GroupLaneInfo) error {
	for number, l := range lanes {
		if l.Committed < l.End {
			return fmt.Errorf("lane %d is committed up to %d of %d (worker %d, epoch %d)", number, l.Committed, l.End, l.Owner, l.Epoch)
		}
	}
	return nil
}

func (o *observer) brokersBehind(height uint64) error {
	if o.catchUpTo == 0 {
		o.catchUpTo = height - 1
	}
	var honest []*brokerNode
	for _, b := range o.run.brokers {
		if !b.character.honest() || b.lost() {
			continue
		}
		if err := b.unsettled(o.catchUpTo); err != nil {
			return err
		}
		honest = append(honest, b)
	}
	for _, b := range honest {
		if err := b.historyMissing(o.starts); err != nil {
			return fmt.Errorf("%s: %w", b.Address, err)
		}
	}
	return nil
}

// unsettled says what an honest broker has yet to do, by its own account.
func (b *brokerNode) unsettled(height uint64) error {
	if !b.alive() {
		return fmt.Errorf("%s is down", b.Address)
	}
	s := b.broker.Status()
	for _, liar := range s.Liars {
		b.run.accuse(wire.Seat(liar))
	}
	if s.State != wire.BrokerStatus_VOTING || s.Executed < height {
		return fmt.Errorf("%s is %v, and has decided %d and executed %d of %d", b.Address, s.State, s.Height, s.Executed, height)
	}
	if s.MissingBlocks > 0 {
		return fmt.Errorf("%s lacks %d blocks", b.Address, s.MissingBlocks)
	}
	return b.storesUnsettled(s)
}

// historyMissing compares a broker's checkpointed history with what consumers got.
func (b *brokerNode) historyMissing(starts []uint64) error {
	s, err := b.openKept()
	if err != nil {
		return err
	}
	// Lanes take turns, so that they read each chapter while its index is still cached.
	for next, moved := slices.Clone(starts), true; moved; {
		moved = false
		for number, delivered := range b.run.delivered {
			from := next[number]
			run, err := s.History.ReadLane(lane.ID{Topic: identitytest.TopicID, Number: uint32(number)}, from, math.MaxInt32)
			if err != nil {
				return fmt.Errorf("lane %d from %d: %w", number, from, err)
			}
			for i, entry := range run.Entries {
				if offset := from + uint64(i); !bytes.Equal(entry.Event, delivered[offset]) {
					b.run.violate(StoredByAll, "%s has another event at offset %d of lane %d", b.Address, offset, number)
				}
			}
			if len(run.Entries) > 0 {
				next[number], moved = run.After().End, true
			}
		}
	}
	return nil
}
