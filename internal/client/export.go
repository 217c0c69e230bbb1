package client

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// exportPause is the wait before the brokers are asked again.
const exportPause = 100 * time.Millisecond

// export is one call of Export.
type export struct {
	*Client
	from    *identity.Chain
	known   *identity.Cluster // that it leads to
	latest  *identity.Chain   // the fullest that any broker has shown
	stages  []identity.Stage  // by broker: where its chain ends, or zero until it has said
	asking  []bool            // by broker
	settled bool              // it waits no longer for more than f+1
	timers  []loop.Timer
	done    func(*identity.Chain, error) // nil once ended
}

// Export gets the whole chain. If it goes on after known, that takes no quorum.
//
// One proof shows that a change is final, but a liar has it before the change is in force, when
// the old key may still be needed to vote. So f+1 brokers must show the last one. That there is
// none takes the word of n-f, since f+1 may be liars and one that has a key which was replaced.
func (c *Client) Export(known *identity.Chain, deadline time.Duration, done func(*identity.Chain, error)) (cancel func()) {
	c.Connect()
	e := &export{
		Client: c, from: known, known: known.Cluster(), latest: known, done: done,
		stages: make([]identity.Stage, identity.MaxSeats), asking: make([]bool, identity.MaxSeats),
	}
	e.timers = []loop.Timer{
		loop.Every(c.Loop, exportPause, e.ask),
		c.Loop.After(min(askingPatience, deadline/2), func() {
			e.settled = true
			e.judge()
		}),
		c.Loop.After(deadline, func() {
			e.end(fmt.Errorf("%w: it takes %d brokers that have every change of keys, addresses and voters, and every recovery, and %d said so in time%s",
				ErrRefused, e.needed(), e.witnesses(), c.brokersDown()))
		}),
	}
	c.Loop.Post(e.ask)
	return e.stop
}

// ask turns to each broker that has yet to show the latest change.
func (e *export) ask() {
	if err := e.Unwelcome(); err != nil {
		e.end(fmt.Errorf("%w: %w", ErrRefused, err))
		return
	}
	for _, id := range e.Trust.Cluster().Roster().Held() {
		if e.asking[id] || e.stages[id] == e.latest.Cluster().Stage() {
			continue
		}
		e.asking[id] = true
		e.walk(e.channelTo(id), id, e.from, func(shown *identity.Chain, err error) {
			e.asking[id] = false
			// A liar can leave out a change that the later ones do not depend on.
			if cmp.Or(shown.Cluster().Stage().Compare(e.latest.Cluster().Stage()), len(shown.Links())-len(e.latest.Links())) > 0 {
				e.latest = shown
			}
			if err == nil {
				e.stages[id] = shown.Cluster().Stage()
			}
			e.judge()
		})
	}
}

// channelTo does not ask who answers for a broker whose key is replaced. That one cannot show the new key
// until it has this export, and may be among the only f+1 that have the change.
func (e *export) channelTo(id wire.Seat) transport.Channel {
	now := e.Trust.Cluster()
	if then := e.known.Member(now.MemberAt(id)); then == nil || bytes.Equal(then.BrokerKey, now.Broker(id).GetBrokerKey()) {
		return channel.Request
	}
	return channel.Members
}

func (e *export) witnesses() int {
	return quorum.Count(e.stages, func(s identity.Stage) bool { return s == e.latest.Cluster().Stage() })
}

// needed is the fewest witnesses that will do.
func (e *export) needed() int {
	if e.latest == e.from {
		return e.known.Quorum()
	}
	return e.latest.Cluster().Witnesses()
}

// judge waits a while for n-f brokers, since any f+1 may be liars and one that is behind.
func (e *export) judge() {
	if n := e.witnesses(); n >= e.latest.Cluster().Quorum() || e.settled && n >= e.needed() {
		e.end(nil)
	}
}

func (e *export) end(err error) {
	if done := e.done; done != nil {
		e.stop()
		done(e.latest, err)
	}
}

func (e *export) stop() {
	e.done = nil
	for _, t := range e.timers {
		t.Stop()
	}
}
