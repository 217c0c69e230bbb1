package transport

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	firstBackoff = 10 * time.Millisecond
	maxBackoff   = 250 * time.Millisecond
	// A server that is full says so only after a handshake, and a crowd's would take half its processors.
	fullBackoff = 8 * time.Second
	// One that is busy says so sooner. A newcomer then stays away for between these.
	firstBusyBackoff, busyBackoff = 500 * time.Millisecond, 4 * time.Second
	// A connection that lasted this long was no failure, so the back-off starts anew.
	settledAfter = time.Second
	// An open link looks this often whether its server has moved.
	retargetEvery = time.Second
	// Patience is how long a link that has a choice waits for a handshake, or for any part of a frame.
	// It doubles each time that it runs out, so that a slow network is waited for in the end. It
	// goes back once a server has been prompt for that long, or each frozen one would cost more than the last.
	Patience, maxPatience = 1500 * time.Millisecond, 24 * time.Second
	// silentLooks in a row use up the first patience. Counting them keeps a pause of this process from passing for silence.
	silentLooks = 6
)

// ErrSilent is why a caller left a server that it had stopped hearing.
var ErrSilent = errors.New("the server has gone silent")

// ErrEmptySeat is why there is no connection to a seat that nobody holds.
var ErrEmptySeat = errors.New("the seat is empty")

// Link is a connection that is dialled again whenever it is down. Use it only on its loop.
type Link struct {
	loop    loop.Loop
	network Network
	channel Channel
	choice  choice
	open    Opener

	conn     Conn
	left     Conn // by the last move
	opens    int  // so far, which tells conn from those before it
	err      error
	backoff  time.Duration
	patience time.Duration
	retry    loop.Timer
	moving   bool
	closed   bool
}

// Keep starts a link. It asks target again and again, so that it follows a server
// that moves, and calls open for each new connection.
func Keep(l loop.Loop, network Network, ch Channel, target func() Target, open Opener) *Link {
	return KeepAny(l, network, ch, func() []Target { return []Target{target()} }, open)
}

// KeepAny is Keep for a service that any of several servers gives. The link stays with one until
// that fails or is no longer among the targets. Each must send a frame well within Patience.
func KeepAny(l loop.Loop, network Network, ch Channel, targets func() []Target, open Opener) *Link {
	k := &Link{
		loop: l, network: network, channel: ch, choice: choice{loop: l, targets: targets}, open: open,
		backoff: firstBackoff, patience: Patience,
	}
	k.dial()
	return k
}

// KeepBroker starts a link to the part of a seat's broker that answers a channel, whoever trust says that is and wherever it listens.
func KeepBroker(l loop.Loop, network Network, ch Channel, trust *identity.Trust, seat wire.Seat, open Opener) *Link {
	return KeepAny(l, network, ch, func() []Target {
		c := trust.Cluster()
		if ch.Attended {
			return ch.ServersOf(c, c.Roster().RunnerAt(seat))
		}
		return ch.ServersOf(c, c.MemberAt(seat))
	}, open)
}

// KeepOwnVoter starts a store's link to the voter of its member.
func KeepOwnVoter(l loop.Loop, network Network, ch Channel, trust *identity.Trust, self wire.MemberID, open Opener) *Link {
	return Keep(l, network, ch, func() Target { return BrokerOf(trust.Cluster(), self) }, open)
}

// Conn returns the connection, or nil while the link is down.
func (k *Link) Conn() Conn { return k.conn }

// Address returns that of the connection, or else of the last dial.
func (k *Link) Address() string { return k.choice.current.Address }

// Err returns why the link is down. It is nil while the link is up, and during the first dial.
func (k *Link) Err() error { return k.err }

// InLine reports whether the link is down only because its turn has yet to come: it is in its first dial, or its server has no room.
func (k *Link) InLine() bool {
	return k.conn == nil && !k.closed && (k.err == nil || errors.Is(k.err, ErrBusy) || isFull(k.err))
}

// Close ends the link for good. If it was up, the handler's Closed still runs.
func (k *Link) Close() {
	k.closed = true
	if k.retry != nil {
		k.retry.Stop()
	}
	if k.leave(nil); k.conn != nil {
		k.conn.Close()
		k.conn = nil
	}
}

// Move takes an open link to the target at an address, if there is one and it answers. The link is
// never down for it. The old connection stays open for what it still carries, until either end closes it or the link moves again.
func (k *Link) Move(address string) {
	targets, opens := k.choice.targets(), k.opens
	i := slices.IndexFunc(targets, func(t Target) bool { return t.Address == address })
	if i < 0 || k.conn == nil || k.moving || targets[i] == k.choice.current {
		return
	}
	k.moving = true
	k.attempt(targets[i], func(c Conn) Handler {
		if k.moving = false; k.conn == nil || k.opens != opens {
			return turnAway(c)
		}
		k.leave(k.conn)
		k.choice.current = targets[i]
		return k.opened(c)
	}, func(error) { k.moving = false })
}

func (k *Link) leave(c Conn) {
	if k.left != nil {
		k.left.Close()
	}
	k.left = c
}

func (k *Link) dial() {
	k.retry = nil
	k.attempt(k.choice.pick(), k.opened, k.down)
}

// attempt is Network.Dial, cut short if there is another server to try.
func (k *Link) attempt(to Target, open Opener, failed func(error)) {
	if to.Member == wire.NoMember {
		k.loop.Post(func() { failed(ErrEmptySeat) })
		return
	}
	if !k.choice.several() {
		k.network.Dial(k.loop, k.channel, to, open, failed)
		return
	}
	late := false
	deadline := k.loop.After(k.patience, func() {
		late = true
		failed(k.losePatience(to))
	})
	k.network.Dial(k.loop, k.channel, to, func(c Conn) Handler {
		if deadline.Stop(); late {
			return turnAway(c)
		}
		return open(c)
	}, func(err error) {
		if deadline.Stop(); !late {
			failed(err)
		}
	})
}

func (k *Link) losePatience(with Target) error {
	k.patience = loop.Backoff(k.patience, Patience, maxPatience)
	return fmt.Errorf("%s: %w", with.Address, ErrSilent)
}

func turnAway(c Conn) Handler {
	c.Close()
	return Handler{}
}

func (k *Link) opened(c Conn) Handler {
	if k.closed {
		return turnAway(c)
	}
	k.conn, k.err, k.channel.Newcomers = c, nil, false
	k.opens++
	since, opens := k.loop.Now(), k.opens
	retarget := loop.Every(k.loop, retargetEvery, func() {
		if !k.choice.stands() {
			c.Close()
		}
	})
	inner := k.open(c)
	outer := Handler{Receive: inner.Receive, Closed: func(err error) {
		retarget.Stop()
		if k.loop.Now().Sub(since) >= settledAfter {
			k.backoff = firstBackoff
		}
		if k.opens == opens {
			k.down(err)
		}
		if inner.Closed != nil {
			inner.Closed(err)
		}
	}}
	if k.choice.several() {
		return k.watch(c, outer)
	}
	return outer
}

// watch closes a connection that falls silent.
func (k *Link) watch(c Conn, h Handler) Handler {
	var (
		silent  atomic.Int32  // looks since the last frame
		prompt  time.Duration // for which the first patience would have done
		silence error
	)
	server, strained, every := k.choice.current, c.Strain().Until, (Patience-k.channel.Haste)/silentLooks
	look := func() {
		if at := c.Strain().Until; at.After(strained) { // a frame is on its way
			strained = at
			silent.Store(0)
		}
		looks := silent.Add(1)
		if silence == nil && time.Duration(looks)*every > k.patience-k.channel.Haste {
			silence = k.losePatience(server)
			c.Close()
			return
		}
		if prompt += every; looks > silentLooks {
			prompt = 0
		} else if looks == 1 && prompt > k.patience {
			k.patience = Patience
		}
	}
	look()
	next := loop.Every(k.loop, every, look)
	return Handler{
		Receive: func(f Frame) (func(), error) {
			if silent.Store(0); h.Receive == nil {
				return nil, nil
			}
			return h.Receive(f)
		},
		Closed: func(err error) {
			next.Stop()
			h.Closed(cmp.Or(silence, err))
		},
	}
}

func (k *Link) down(err error) {
	k.conn, k.err = nil, err
	if k.closed {
		return
	}
	k.choice.pass()
	most := maxBackoff
	if isFull(err) {
		most = fullBackoff
	} else if errors.Is(err, ErrBusy) && k.channel.Newcomers || errors.As(err, new(canWait)) {
		k.backoff, most = max(k.backoff, firstBusyBackoff), busyBackoff
	}
	half := min(k.backoff, most) / 2
	k.retry = k.loop.After(half+time.Duration(k.loop.Rand().Int64N(int64(half))), k.dial)
	k.backoff = loop.Backoff(k.backoff, firstBackoff, most)
}

func isFull(err error) bool {
	return errors.Is(err, Refusal{Reason: errNoDescriptors.Error()}) || errors.Is(err, Refusal{Reason: errNoMemory.Error()})
}

// choice is the server that a link uses. Each link ranks the servers in an order of its
// own, so that the callers of one that fails spread over all the rest.
type choice struct {
	loop    loop.Loop
	targets func() []Target
	salt    []byte
	current Target
}

func (c *choice) several() bool { return len(c.targets()) > 1 }

// stands reports whether the current server is still a target.
func (c *choice) stands() bool { return slices.Contains(c.targets(), c.current) }

// pick returns the server to dial.
func (c *choice) pick() Target {
	if !c.stands() {
		c.pass()
	}
	return c.current
}

// pass takes the next server in rank, or the first if the current one has none.
func (c *choice) pass() {
	ranked := slices.SortedFunc(slices.Values(c.targets()), func(a, b Target) int { return bytes.Compare(c.rank(a), c.rank(b)) })
	c.current = ranked[(slices.Index(ranked, c.current)+1)%len(ranked)]
}

func (c *choice) rank(t Target) []byte {
	if c.salt == nil {
		c.salt = loop.Random(c.loop, 8)
	}
	hash := sha256.Sum256(slices.Concat(c.salt, []byte(t.Address)))
	return hash[:]
}

// FollowSeats calls each for every seat in order: before it returns, and on l after each change of the roster. Changed says
// that the seat is new, has another member, or has begun or ceased to vote, so that all which it said must be forgotten.
func FollowSeats(l loop.Loop, trust *identity.Trust, each func(seat wire.Seat, changed bool)) (stop func()) {
	var before *identity.Roster
	var seats wire.Seat
	stopped := false
	follow := func() {
		now := trust.Cluster().Roster()
		for seat := wire.Seat(0); seat < max(seats, now.Seats()) && !stopped; seat++ {
			each(seat, seat >= seats || now.MemberAt(seat) != before.MemberAt(seat) || now.RunnerAt(seat) != before.RunnerAt(seat))
		}
		before, seats = now, max(seats, now.Seats())
	}
	unwatch := trust.WatchRoster(func() { l.Post(follow) })
	follow()
	return func() {
		stopped = true
		unwatch()
	}
}

// Retarget acts at once on a change of the link's targets.
func (k *Link) Retarget() {
	switch {
	case k.closed || k.choice.stands():
	case k.conn != nil:
		k.conn.Close()
	case k.retry != nil:
		k.retry.Stop()
		k.backoff, k.err = firstBackoff, nil
		k.dial()
	}
}
