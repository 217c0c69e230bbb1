package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/storelink"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

var firstLane = []lane.ID{{Topic: 1}}

func TestEventsArePushedOnlyToHomesThatExpectThem(t *testing.T) {
	r := newRig(t, 3)
	home, other := r.stores[1], r.stores[2]
	other.Live().Expect([]lane.ID{{Topic: 1, Number: 1}})
	number := uint64(0)
	check := func(when string, want bool) {
		t.Helper()
		r.RunFor(storelink.TickEvery)
		number++
		b := r.bundle(number, 100)
		r.relay(1, r.stores[0].Process).conn.Send(nil, b.Bytes)
		r.RunFor(storelink.TickEvery)
		part, event := eventOf(b)
		if got := home.peek(t, part); bytes.Equal(got, event) != want || other.peek(t, part) != nil {
			t.Errorf("%s, the home has %d bytes, and the other %d", when, len(got), len(other.peek(t, part)))
		}
	}
	check("before it expects the lane", false)
	home.Live().Expect(firstLane)
	check("once it does", true)
	r.stores[0].Kill()
	r.stores[0] = r.startStore(r.stores[0].Machine, r.stores[0].cfg.Address)
	r.awaitServing()
	check("after the sibling's restart", true)
	r.voter.answer = func(at payloads.ID, b *batch.Bundle) { r.voter.Skip(at, 1, b.Ref) }
	check("when the voter turns the bundle away", false)
	r.voter.answer = nil
	home.Live().Expect(nil)
	check("once it no longer does", false)
}

func TestAnEventThatIsAskedForAheadOfItsPushCrossesOnce(t *testing.T) {
	r := newRig(t, 2)
	from, home := r.stores[0], r.stores[1]
	home.Live().Expect(firstLane)
	r.RunFor(storelink.TickEvery)
	from.pusher.sentAt = r.Now().Add(time.Hour)
	b := r.bundle(0, 100)
	if err := r.send(from.Process, b); err != nil {
		t.Fatal(err)
	}
	part, event := eventOf(b)
	if home.peek(t, part) != nil {
		t.Fatal("the event did not wait for its frame")
	}
	got, pushed := r.read(home.live(), home.Loop, part)[0], home.peek(t, part)
	if !bytes.Equal(got, event) || pushed == nil || &got[0] != &pushed[0] {
		t.Errorf("the read gave %d bytes that are not the %d pushed", len(got), len(pushed))
	}
	from.pusher.delay = func() time.Duration { return time.Second }
	from.pusher.sentAt = time.Time{}
	hurried := from.pusher.wait()
	if r.RunFor(hurryFor); hurried != pushGap || from.pusher.wait() != maxPushWait {
		t.Errorf("bundles then waited %v, and later %v", hurried, from.pusher.wait())
	}
}

func TestALiveReadTellsOfWhatHasComeWhileAStoreIsFrozen(t *testing.T) {
	r := newRig(t, 3)
	var parts []payloads.Part
	for i, s := range r.stores[:2] {
		b := r.bundle(uint64(i), 100)
		if err := r.send(s.Process, b); err != nil {
			t.Fatal(err)
		}
		part, _ := eventOf(b)
		parts = append(parts, part)
	}
	r.stores[0].Freeze()
	home, found, over := r.stores[2], make([][]byte, 2), false
	home.Live().Await(home.Loop, parts, func(f [][]byte, o bool) { found, over = f, o })
	if r.RunFor(10 * time.Millisecond); found[0] != nil || found[1] == nil || over {
		t.Errorf("%d and %d bytes came, and the read is over: %v", len(found[0]), len(found[1]), over)
	}
}

func TestAPushedEventWaitsForALateBlockAndThenGoes(t *testing.T) {
	r := newRig(t, 2)
	from, home := r.stores[0], r.stores[1]
	home.Live().Expect(firstLane)
	r.RunFor(storelink.TickEvery)
	for number := range uint64(2) { // the second would push out an expired one
		if err := r.send(from.Process, r.bundle(number, 100)); err != nil {
			t.Fatal(err)
		}
		r.RunFor(time.Second)
	}
	part, event := eventOf(r.bundle(0, 100))
	kept := home.peek(t, part)
	if home.Live().Forget(part.Ref); !bytes.Equal(kept, event) || home.peek(t, part) != nil {
		t.Errorf("the home had %d bytes for the block, and %d after it", len(kept), len(home.peek(t, part)))
	}
}

func TestALiveReadOutwaitsACrowdedLink(t *testing.T) {
	r := newRig(t, 2)
	from, home := r.stores[0], r.stores[1]
	home.Live().Expect(firstLane)
	r.RunFor(storelink.TickEvery)
	home.Machine.Link = &simhost.Link{BytesPerSecond: 1 << 20}
	var part payloads.Part
	var event []byte
	for number := range uint64(8) { // 400 ms of that link
		b := r.bundle(number, 50<<10)
		if err := r.send(from.Process, b); err != nil {
			t.Fatal(err)
		}
		part, event = eventOf(b)
	}
	began := r.Now()
	if got := r.read(home.live(), home.Loop, part)[0]; !bytes.Equal(got, event) || r.Now().Sub(began) < 2*liveWait {
		t.Errorf("the read gave %d bytes after %v", len(got), r.Now().Sub(began))
	}
}

func (s *testStore) peek(t *testing.T, p payloads.Part) []byte {
	found := s.Live().Peek(p.Ref)(p.At, p.Length)
	if found == nil {
		return nil
	}
	if found.Digest != found.Event.Digest() {
		t.Error("an event came with another's digest")
	}
	return found.Event
}

func TestBundlesShareFramesForLongerWhereOrderingIsSlow(t *testing.T) {
	const ms = time.Millisecond
	for delay, gap := range map[time.Duration]time.Duration{0: pushGap, 24 * ms: 8 * ms, time.Second: maxPushWait} {
		r := newRig(t, 2)
		from, home := r.stores[0], r.stores[1]
		home.Live().Expect(firstLane)
		r.RunFor(storelink.TickEvery)
		from.pusher.delay = func() time.Duration { return delay }
		from.Loop.Post(func() {
			from.pusher.push(r.bundle(0, 100))
			from.pusher.push(r.bundle(1, 100))
		})
		first, _ := eventOf(r.bundle(0, 100))
		second, _ := eventOf(r.bundle(1, 100))
		if r.RunFor(gap - ms); (home.peek(t, first) != nil) != (delay == 0) || home.peek(t, second) != nil {
			t.Errorf("with a delay of %v, both bundles must wait, or the second if there is none", delay)
		}
		if r.RunFor(2 * ms); home.peek(t, first) == nil || home.peek(t, second) == nil {
			t.Errorf("with a delay of %v, a bundle waited over %v", delay, gap)
		}
	}
}
