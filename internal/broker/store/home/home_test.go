package home_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/broker/link/homelink"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/storage/payloads"
)

func TestAnOwnersNewEventsComeWithTheirBlock(t *testing.T) {
	r := newRig(t)
	r.append(100, 0, 0, 1)
	at := r.homes[0]
	p := r.dial(r.join(), at, 0, 1)
	for range 10 {
		r.append(100, 0, 1, 1, 2)
		r.RunFor(4 * ms)
	}
	r.RunFor(wait)
	p.wantAll(0, 1)
	if at.bulk != 3 || at.live != 30 || r.homes[1].live > 0 || p.old > 0 {
		t.Errorf("the home read %d old events and %d new ones, and sent %d frames as old; the other read %d", at.bulk, at.live, p.old, r.homes[1].live)
	}
}

func TestEventsThatCameAheadOfTheirBlockAreNotAskedFor(t *testing.T) {
	r := newRig(t)
	w := r.join()
	first, second := r.dial(w, r.homes[0], 0, 1), r.dial(r.reader(), r.homes[1], 0, 1)
	r.pushed = func(payloads.Part) bool { return true }
	r.append(100, 0, 1, 1)
	r.RunFor(wait)
	first.wantAll(0, 1)
	second.wantAll(0, 1)
	if a, b := r.homes[0], r.homes[1]; a.live+a.bulk > 0 || len(a.expected) != 2 || len(b.expected) > 0 {
		t.Errorf("the owner's home asked for %d events and expects %v, and the reader's %v", a.live+a.bulk, a.expected, b.expected)
	}
	if n := r.homes[0].forgotten; n != 3 {
		t.Errorf("the home let go of %d of the 3 events that were pushed", n)
	}
	r.dial(w, r.homes[1], 0)
	r.log.Execute(nil)
	r.RunFor(wait)
	if a, b := r.homes[0], r.homes[1]; len(a.expected) > 0 || len(b.expected) != 1 {
		t.Errorf("the owner's older home expects %v, and the latest %v", a.expected, b.expected)
	}
}

func TestAHomesCacheCountsTheFramesThatItsEventsCameIn(t *testing.T) {
	for _, beside := range []int64{0, 64 << 20} {
		r := newRig(t)
		at := r.homes[0]
		r.pushed = func(payloads.Part) bool { return true }
		r.dial(r.join(), at, 0)
		for range 16 {
			at.frames += 100 + beside // of batches that are never appended
			r.append(100, 0)
			r.RunFor(4 * ms)
		}
		r.dial(r.reader(), at, 0).wantAll(0)
		if kept := at.bulk == 0; kept != (beside == 0) {
			t.Errorf("with %d bytes beside each event, %d were read again", beside, at.bulk)
		}
	}
}

func TestASlowStoreDelaysOnlyTheLanesThatNeedIt(t *testing.T) {
	r := newRig(t)
	p := r.dial(r.join(), r.homes[0], 0, 1, 2)
	is := func(part payloads.Part, n uint32) bool {
		return part.Ref == r.rows[n][0].Ref && part.At == r.rows[n][0].At
	}
	// Lane 1 has to be asked for, and the first event of lane 2 is at a store that does not answer.
	r.delay, r.pushed = 2*wait, func(part payloads.Part) bool { return !is(part, 1) }
	r.spoil = func(part payloads.Part, b []byte) []byte {
		if is(part, 2) && r.homes[0].bulk == 0 {
			return nil
		}
		return b
	}
	r.append(100, 0, 1, 2)
	r.append(100, 0, 1, 2)
	for _, want := range [][3]int{{2, 0, 0}, {2, 2, 0}, {2, 2, 0}, {2, 2, 2}} {
		r.RunFor(35 * ms)
		if got := [3]int{p.next[0], p.next[1], p.next[2]}; got != want {
			t.Fatalf("the lanes are at %v, not %v", got, want)
		}
	}
}

func TestNothingIsGatheredForAnOwnerWhileItIsFarBehind(t *testing.T) {
	r := newRig(t)
	at := r.homes[0]
	r.append(100, make([]uint32, 500)...)
	r.spoil = func(payloads.Part, []byte) []byte { return nil }
	p := r.dial(r.join(), at, 0, 1)
	for _, gathered := range []int{1, 2} {
		for range 20 {
			r.append(100, 0)
			r.RunFor(50 * ms)
		}
		if r.spoil = func(_ payloads.Part, b []byte) []byte { return b }; len(at.expected) != gathered {
			t.Errorf("the home expects %v, not %d lanes", at.expected, gathered)
		}
	}
	p.wantAll(0)
}

func TestAReadOfOldEventsStopsAtThoseThatAreBeingGathered(t *testing.T) {
	const old = 40 // more than one read brings, and not far behind
	r := newRig(t)
	w, home := r.join(), r.homes[0]
	r.append(20_000, make([]uint32, old)...)
	r.delay = 5 * wait
	p := r.dial(w, home, 0)
	for range 50 {
		r.append(10, 0)
		r.RunFor(wait)
	}
	r.RunFor(time.Second)
	if p.wantAll(0); home.bulk != old {
		t.Errorf("%d events were read as old ones, of %d", home.bulk, old)
	}
}

func TestNothingIsGatheredButForAnOwner(t *testing.T) {
	r := newRig(t)
	owner, at := r.join(), r.homes[0]
	thief := r.dial(worker{r.keys.Credential(2, identity.Worker), owner.hello}, at, 0, 1)
	peers := []*peer{r.dial(r.reader(), at, 0, 1), r.dial(r.join(), at, 0, 1)}
	r.append(100, 0, 1)
	r.RunFor(wait)
	for _, p := range peers {
		p.wantAll(0, 1)
	}
	if sent := thief.next[0] + thief.next[1]; at.live > 0 || sent > 0 {
		t.Errorf("%d events were gathered, and %d sent under another's session", at.live, sent)
	}
}

func TestALaneGoesOutAsTheLatestWheneverItIsOpened(t *testing.T) {
	r := newRig(t)
	for n := range uint32(2 * identitytest.Lanes) {
		n %= identitytest.Lanes
		r.append(100, 0, 1, 2, n)
		p := r.dial(r.reader(), r.homes[0], n)
		r.append(100, 1, n)
		r.RunFor(wait)
		if p.wantAll(n); p.old > 0 {
			t.Errorf("%d frames of lane %d passed for a backlog", p.old, n)
		}
		p.conn.Close()
		r.RunFor(wait)
	}
}

func TestOneSignatureServesAllOfAHomesConsumersForABlock(t *testing.T) {
	r := newRig(t)
	r.pushed = func(payloads.Part) bool { return true }
	peers := []*peer{r.dial(r.join(), r.homes[0], 0, 1), r.dial(r.reader(), r.homes[0], 1), r.dial(r.reader(), r.homes[0], 0)}
	for range 3 {
		r.append(100, 0, 1)
		r.RunFor(wait)
		for _, p := range peers[1:] {
			if p.root == nil || !slices.Equal(p.root.Body, peers[0].root.Body) {
				t.Fatal("the consumers were sent different roots")
			}
		}
	}
	peers[0].wantAll(0, 1)
}

func TestAReadersLanesShareTheirCalls(t *testing.T) {
	r := newRig(t)
	var all []uint32
	for n := range uint32(identitytest.Lanes) {
		all = append(all, n)
	}
	p := r.dial(r.reader(), r.homes[0], all...)
	r.append(100, all...)
	r.RunFor(wait)
	p.wantAll(all...)
	if r.calls != len(all)/8 {
		t.Errorf("%d lanes took %d calls to the stores", len(all), r.calls)
	}
}

func TestOnlyTheLatestHomeGathersForAWorker(t *testing.T) {
	r := newRig(t)
	w := r.join()
	first, second := r.dial(w, r.homes[0], 0), r.dial(w, r.homes[1], 0)
	r.append(100, 0)
	r.RunFor(wait)
	first.wantAll(0)
	second.wantAll(0)
	second.conn.Close()
	r.RunFor(wait)
	r.append(100, 0, 0)
	r.RunFor(wait)
	first.wantAll(0)
	if a, b := r.homes[0].live, r.homes[1].live; a != 2 || b != 1 {
		t.Errorf("the first home gathered %d events, and the second %d", a, b)
	}
}

func TestASecondHomeIsPaidFor(t *testing.T) {
	r := newRig(t)
	w := r.join()
	older := r.dial(w, r.homes[0], 0)
	latest := r.dial(w, r.homes[1], 0)
	// Readers of the same member use up its share at both.
	for range 30 {
		r.append(1<<20, 1)
	}
	for range 3 {
		for _, at := range r.homes {
			r.dial(worker{r.keys.Credential(1, identity.Reader), r.reader().hello}, at, 1)
		}
	}
	r.append(100, 0)
	r.RunFor(5 * ms)
	if older.next[0] != 0 || latest.next[0] != 1 {
		t.Errorf("the older home sent %d events free of charge, and the latest %d", older.next[0], latest.next[0])
	}
}

func TestAHomeSendsNoDamagedEvent(t *testing.T) {
	for _, pushed := range []bool{false, true} {
		r := newRig(t)
		r.pushed = func(payloads.Part) bool { return pushed }
		sendsNoDamagedEvent(t, r)
	}
}

func sendsNoDamagedEvent(t *testing.T, r *rig) {
	p := r.dial(r.join(), r.homes[0], 0, 1)
	r.spoil = func(part payloads.Part, b []byte) []byte {
		if bad := r.rows[0][1].Part; part.Ref == bad.Ref && part.At == bad.At {
			b = slices.Clone(b)
			b[len(b)-1]++
		}
		return b
	}
	r.append(100, 0, 0, 0, 1)
	r.append(100, 0, 1)
	r.RunFor(wait)
	p.wantAll(1)
	if p.next[0] != 1 || p.missing != 1 || r.diagnosed != 1 || r.checked != 1 {
		t.Errorf("%d events and %d notices came, and %d rows and %d bundles were checked", p.next[0], p.missing, r.diagnosed, r.checked)
	}
	r.spoil = nil
	r.RunFor(time.Second)
	p.wantAll(0)
}

func TestBlocksAreGatheredTogetherAndPublishedInOrder(t *testing.T) {
	r := newRig(t)
	at := r.homes[0]
	p := r.dial(r.join(), at, 0)
	for _, r.delay = range []time.Duration{50 * ms, 40 * ms, 0} {
		r.append(100, 0)
		r.RunFor(4 * ms)
	}
	r.RunFor(45 * ms)
	p.wantAll(0)
	if at.bulk > 0 {
		t.Errorf("%d events were read as old ones", at.bulk)
	}
}

func TestAHomeIsDelayedWhileGatheringIsSlow(t *testing.T) {
	r := newRig(t)
	p := r.dial(r.join(), r.homes[0], 0)
	for _, r.delay = range []time.Duration{ms, 30 * ms, ms} {
		for range 100 {
			r.append(100, 0)
			r.RunFor(10 * ms)
		}
		if p.delayed != (r.delay > ms) {
			t.Errorf("with stores that answer in %v, the home says delayed: %v", r.delay, p.delayed)
		}
	}
}

func TestAFrozenHomeCostsItsVoterLittleMemory(t *testing.T) {
	r := newRig(t)
	at := r.homes[0]
	p := r.dial(r.join(), at, 0)
	r.pulled = true
	at.Freeze()
	for range 40 {
		r.append(1<<20, 0)
		r.RunFor(ms)
	}
	at.Thaw()
	r.RunFor(wait)
	r.log.Execute(nil)
	r.RunFor(time.Second)
	p.wantAll(0)
	if at.bulk < 20 {
		t.Errorf("only %d MiB of 40 were left for the home to read later", at.bulk)
	}
}

func TestALaneWhoseBytesAreLateIsReadAsAnOldOne(t *testing.T) {
	r := newRig(t)
	at := r.homes[0]
	p := r.dial(r.join(), at, 0, 1)
	r.delay = 10 * ms
	r.append(100, 0, 1)
	r.RunFor(ms)
	r.spoil = func(part payloads.Part, b []byte) []byte {
		if late := r.rows[0][1].Part; part.Ref == late.Ref && part.At == late.At && at.bulk == 0 {
			return nil
		}
		return b
	}
	r.append(100, 0, 1)
	r.append(100, 0, 1)
	r.RunFor(3 * wait)
	p.wantAll(0, 1)
	// A reader now finds the hole between two runs in memory.
	reader := r.dial(r.reader(), at, 0, 1)
	reader.wantAll(0, 1)
	if at.bulk != 2 || p.missing > 0 { // the hole, once for each, and nothing that is in memory
		t.Errorf("%d events were read as old ones, and %d notices came", at.bulk, p.missing)
	}
}

func TestAVoterSendsTheBytesThatItHasItself(t *testing.T) {
	r := newRig(t)
	at := r.homes[0]
	p := r.dial(r.join(), at, 0, 1)
	r.pulled = true
	r.append(100, 0, 1)
	r.RunFor(wait)
	p.wantAll(0, 1)
	if at.live+at.bulk > 0 {
		t.Errorf("the stores were asked for %d events", at.live+at.bulk)
	}
}

func TestAHomeGathersOnlySoMuchAtOnce(t *testing.T) {
	r := newRig(t)
	at := r.homes[0]
	p := r.dial(r.join(), at, 0)
	r.delay = 50 * ms
	for range 100 {
		r.append(1<<20, 0)
	}
	r.RunFor(10 * ms)
	if at.live != 63 {
		t.Errorf("%d MiB are being gathered", at.live)
	}
	r.delay = 0
	r.RunFor(3 * time.Second)
	p.wantAll(0)
}

func TestAHomeThatMissedBlocksGoesOn(t *testing.T) {
	r := newRig(t)
	p := r.dial(r.join(), r.homes[0], 0, 1)
	r.append(100, 0, 1)
	r.skipping = true
	r.append(100, 0, 1)
	r.skipping = false
	r.append(100, 0)
	r.append(100, 0)
	r.RunFor(wait)
	p.wantAll(0, 1)
}

func TestAHomeClosesItsConsumersWithoutItsVoter(t *testing.T) {
	r := newRig(t)
	w, at := r.join(), r.homes[0]
	p := r.dial(w, at, 0)
	r.process.Kill()
	r.RunFor(wait)
	if !p.closed || !r.dial(w, at, 0).closed {
		t.Fatal("a home without a voter keeps consumers from trying another")
	}
	r.startVoter(r.process.Machine)
	r.log.Execute(nil)
	r.RunFor(time.Second)
	p = r.dial(w, at, 0)
	r.append(100, 0)
	r.RunFor(wait)
	p.wantAll(0)
	if at.live != 1 {
		t.Errorf("the new voter had %d events gathered", at.live)
	}
	at.SetServing(false)
	if r.RunFor(wait); !p.closed {
		t.Error("a store that stopped serving keeps its consumer")
	}
}

func TestAVoterAnswersOnlyItsOwnMembersKey(t *testing.T) {
	r := newRig(t)
	other := r.Machine("other").Start(identity.NewTrust(r.keys.Cluster), r.keys.Credential(1, identity.Broker))
	for _, ch := range []transport.Channel{homelink.BlocksChannel, homelink.RowsChannel} {
		closed := false
		other.Network.Dial(other.Loop, ch, transport.BrokerOf(r.keys.Cluster, 0), func(conn transport.Conn) transport.Handler {
			transport.Send(conn, &wire.RowsCall{Asks: []*wire.RowsAsk{{Topic: 1}}})
			return transport.Handler{
				Receive: func(transport.Frame) (func(), error) { return func() { t.Errorf("%s answered", ch.Name) }, nil },
				Closed:  func(error) { closed = true },
			}
		}, func(error) { closed = true })
		if r.RunFor(wait); !closed {
			t.Errorf("%s is open to another member", ch.Name)
		}
	}
}

func TestALaneThatIsKeptIsGatheredOnceWhereverItsOwnerIs(t *testing.T) {
	r := newRig(t)
	kept := []lane.ID{{Topic: identitytest.TopicID}, {Topic: identitytest.TopicID, Number: 1}}
	r.voter.Keep(kept)
	r.append(100, 0, 1, 2)
	r.RunFor(wait)
	if a, b := r.homes[0], r.homes[1]; a.live != 1 || b.live != 1 {
		t.Errorf("with no owner, the homes gathered %d events and %d", a.live, b.live)
	}
	r.dial(r.join(), r.homes[1], 0, 1)
	r.append(100, 0, 1, 2)
	r.RunFor(wait)
	if a, b := r.homes[0], r.homes[1]; a.live != 1 || !slices.Equal(b.expected, kept) {
		t.Errorf("the owner's home expects %v, and the other has gathered %d events", b.expected, a.live)
	}
}
