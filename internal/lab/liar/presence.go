package liar

import (
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// slanderPeriod is how often live workers are called silent. Statements are dated that
// far back, so that they are not ahead of block time.
const slanderPeriod = 500 * time.Millisecond

// callSilent answers no heartbeat, and tells the cluster that all who send one are silent and unheard.
// It counts the statements that the cluster takes.
func callSilent(l *liar, told func()) {
	core := client.New(client.Config{Loop: l.Loop.Fork(), Network: l.Network, Trust: l.Trust, Credential: l.Credential})
	var heard []uint64
	l.tap(channel.Presence, func(link) tap {
		return tap{in: func(f transport.Frame, _ receiver) (func(), error) {
			var beat wire.Heartbeat
			err := wire.Decode(f.Head, &beat)
			core.Loop.Post(func() { heard = append(heard, beat.Worker) })
			return nil, err
		}}
	})
	slander := func() {
		if len(heard) == 0 {
			return
		}
		slices.Sort(heard)
		silence := &wire.Silence{Time: core.Loop.Wall().Add(-slanderPeriod).UnixNano(), Workers: slices.Compact(heard)}
		heard, silence.Unheard = nil, wire.PackIDs(silence.Workers...)
		request := &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: silence}}}
		core.Submit(&wire.Request{Op: request}, 4*slanderPeriod, func(_ *wire.Result, err error) {
			if err == nil {
				told()
			}
		})
	}
	core.Loop.Post(func() { loop.Every(core.Loop, slanderPeriod, slander) })
}

// misleadWorkers tells each worker that it owns lane 0, or that its session is over, and
// promises it a lease without end. All of a gang tell a worker the same.
func misleadWorkers(l *liar, told func()) {
	l.tap(channel.Presence, func(c link) tap {
		return tap{out: func(f transport.Frame) {
			var update wire.PresenceUpdate
			if wire.Decode(f.Head, &update) != nil || update.Answer == nil {
				return
			}
			worker := update.Answer.Worker
			forged := &wire.Assignment{Worker: worker, Version: math.MaxUint64, Ended: wire.Cause_CAUSE_SILENCE}
			if worker%2 == 0 {
				forged = &wire.Assignment{Worker: worker, Version: 1 << 32, Grants: []*wire.Grant{{Epoch: 1 << 32}}}
			}
			told()
			transport.Send(c, &wire.PresenceUpdate{Assignment: forged, Answer: &wire.Heartbeat{Worker: worker, Stamp: math.MaxInt64}})
		}}
	})
}
