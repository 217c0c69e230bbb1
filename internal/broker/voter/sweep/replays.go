package sweep

import (
	"cmp"
	"slices"

	"github.com/tallyway/tallylog/internal/broker/link/pass"
	"github.com/tallyway/tallylog/internal/broker/link/spoollink"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// A replay leaves behind up to one lane in strayParts, since a passage for a few lanes is slow and the rest would wait for it.
const strayParts = 8

// Replays is one feed's passages. It implements spoollink.Replays, and goes only as fast as it is called.
type Replays struct {
	History *datadir.History

	slots [spoollink.MaxReplays]*datadir.Passage
}

// ServeReplays answers the member's homes.
func ServeReplays(l loop.Loop, network transport.Network, trust *identity.Trust, self wire.MemberID, history *datadir.History) {
	network.Serve(l, spoollink.ReplayChannel, pass.Siblings(trust, self, func(conn transport.Conn) transport.Handler {
		r := &Replays{History: history}
		return transport.Handler{Receive: transport.Decoding(func(m *wire.ReplayCall, _ []byte) (func(), error) {
			call, err := spoollink.ReplayCallIn(m)
			return func() {
				r.Replay(l, call, func(step spoollink.ReplayStep) { transport.Send(conn, step.Answer(call.Slot)) })
			}, err
		})}
	}))
}

// Replay implements spoollink.Replays. It must always be called on the same loop.
func (r *Replays) Replay(l loop.Loop, call *spoollink.ReplayCall, done func(spoollink.ReplayStep)) {
	p := r.slots[call.Slot]
	if r.slots[call.Slot] = nil; call.MaxBytes == 0 {
		return
	}
	var step spoollink.ReplayStep
	l.Go(func() {
		if len(call.Wants) > 0 {
			p, step.Left = openReplay(r.History, call.Wants)
		}
		if p != nil {
			step.Stretches, _ = p.Next(call.MaxBytes) // the lanes' own reads find what is wrong
		}
	}, func() {
		if len(step.Stretches) > 0 {
			r.slots[call.Slot] = p
		}
		done(step)
	})
}

// openReplay blocks. The passage is nil if none can be read.
func openReplay(history *datadir.History, wants []spoollink.Want) (_ *datadir.Passage, left []lane.ID) {
	reaches := make([]datadir.Reach, 0, len(wants))
	for _, w := range wants {
		if r, err := history.Reach(w.Lane, w.Range); err != nil {
			left = append(left, w.Lane)
		} else {
			reaches = append(reaches, r)
		}
	}
	if len(reaches) == 0 {
		return nil, left
	}
	byAge := slices.Clone(reaches)
	slices.SortStableFunc(byAge, func(a, b datadir.Reach) int { return cmp.Compare(a.Since(), b.Since()) })
	rear := &byAge[len(byAge)/strayParts]
	reaches = slices.DeleteFunc(reaches, func(r datadir.Reach) bool {
		if !r.Beside(rear) {
			left = append(left, r.Lane)
		}
		return !r.Beside(rear)
	})
	slices.SortFunc(left, lane.ID.Compare)
	p, _ := history.Passage(reaches) // as for Next
	return p, left
}
