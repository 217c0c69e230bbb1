package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
)

func TestALoneConsumerGetsAllItsLanesAtOnceUnderTheBlocksOwnRoot(t *testing.T) {
	r := newRig(t, Config{})
	p := r.reader(1)
	p.subscribe(plenty, 0, 1, 2)
	r.append(10, 0, 1, 2, 3)
	r.RunFor(ms)
	if len(p.deliveries) != 1 || len(p.deliveries[0].Parts) != 3 || p.deliveries[0].OnDemand || r.reads != 0 {
		t.Fatalf("got %v, with %d reads of the disk", p.deliveries, r.reads)
	}
}

func TestTurnsSpreadEvenlyOverBlocksAndAfterEach(t *testing.T) {
	const workers = 600
	turns := audience{busy: workers, blockGap: 12 * ms}.turnsFor(0)
	served := map[uint64]int{}
	for height := range turns.every {
		perMillisecond := make([]int, turns.spread/ms)
		for worker := range uint64(workers) {
			if wait, now := turns.until(worker+1, height); now {
				perMillisecond[wait/ms]++
				served[worker]++
			}
		}
		if slices.Min(perMillisecond) < 18 || slices.Max(perMillisecond) > 22 {
			t.Fatalf("turns in each millisecond after block %d: %v", height, perMillisecond)
		}
	}
	if len(served) != workers {
		t.Fatalf("%d workers had a turn in %d blocks", len(served), turns.every)
	}
}

func TestEventsWaitForTheirConsumersBlockButNotForOneThatNeverComes(t *testing.T) {
	r := newRig(t, Config{})
	p := r.worker()
	p.subscribe(plenty, 0)
	r.RunFor(2 * ms)
	r.feed.pace.turns = turns{every: 4, tick: 20 * ms}
	for range 8 {
		r.append(10, 0)
		r.RunFor(5 * ms)
	}
	for _, down := range p.deliveries {
		if len(p.deliveries) != 2 || (down.Height+p.hello.Worker)%4 != 0 {
			t.Fatalf("one of %d frames is of height %d", len(p.deliveries), down.Height)
		}
	}
	r.append(10, 0)
	if r.RunFor(45 * ms); len(p.deliveries) != 3 || p.lastPart().End != 9 {
		t.Fatalf("%d frames reach %d", len(p.deliveries), p.lastPart().End)
	}
}

func TestCreditStopsALaneAndSaysWhatItNeeds(t *testing.T) {
	r := newRig(t, Config{})
	r.append(1000, 0, 0, 0)
	cost := delivery.Cost(r.truth[payments(0)][0].Event)
	p := r.reader(1)
	p.subscribe(3*cost-1, 0)
	if down := p.deliveries[0]; p.lastPart().End != 2 || !down.OnDemand || down.Notices[0].GetNeeds() != cost {
		t.Fatalf("got %v", p.deliveries)
	}
	r.append(1000, 0)
	if r.RunFor(10 * ms); len(p.deliveries) != 1 {
		t.Fatalf("got %d frames with no credit", len(p.deliveries)-1)
	}
	if p.subscribe(3*cost, 0); p.lastPart().End != 3 {
		t.Fatalf("got %v", p.lastPart())
	}
}

func TestCreditForALaneThatWasSentWholeTakesNoTurn(t *testing.T) {
	r := newRig(t, Config{})
	r.append(1000, 0)
	p := r.reader(1)
	p.subscribe(plenty, 0)
	due := r.feed.consumers[0].turn.Due()
	if p.subscribe(2*plenty, 0); !r.feed.consumers[0].turn.Due().Equal(due) {
		t.Error("the feed set a timer with nothing to send")
	}
	r.append(1000, 0)
	if r.RunFor(10 * ms); p.lastPart().End != 2 {
		t.Fatalf("got %v", p.lastPart())
	}
}

func TestTheCacheIsBoundedInBytesAndAge(t *testing.T) {
	r := newRig(t, Config{CacheBytes: 100_000})
	for range 50 {
		r.append(10_000, 0)
	}
	r.RunFor(ms)
	id := lane.ID{Topic: identitytest.TopicID}
	older, _ := r.feed.Cached(id, 40)
	newer, _ := r.feed.Cached(id, 45)
	if c := &r.feed.cache; c.bytes > 100_000 || older != nil || newer == nil {
		t.Fatalf("it holds %d bytes in %d blocks", c.bytes, len(c.blocks))
	}
	r.RunFor(cacheAge + time.Second)
	if c := &r.feed.cache; c.bytes != 0 || len(r.feed.watchersOf(id).runs) != 0 {
		t.Fatalf("it still holds %d bytes", c.bytes)
	}
}

func TestAReaderThatIsBehindGetsAllAndKeepsNothingInMemory(t *testing.T) {
	r := newRig(t, Config{})
	p := r.reader(1)
	p.subscribe(1, 0)
	for range 5 {
		r.append(1000, 0)
		r.RunFor(cacheAge)
	}
	held := len(r.feed.cache.blocks)
	p.subscribe(plenty, 0)
	r.RunFor(time.Second)
	if end := p.lastPart().End; end != 5 || r.reads > 6 || held > 1 {
		t.Fatalf("%d events came, after %d reads of the disk, and %d blocks were held", end, r.reads, held)
	}
}

func TestNothingIsAddedToADeepQueue(t *testing.T) {
	r := newRig(t, Config{CacheBytes: 1})
	p := r.reader(1)
	p.subscribe(plenty, 0)
	p.conn.Hold(true)
	for range 30 {
		r.append(500_000, 0)
		r.RunFor(10 * ms)
	}
	if queued := r.feed.consumers[0].conn.Queued(); queued > deepQueue+delivery.Channel.Down.Body {
		t.Fatalf("%d bytes are queued", queued)
	}
	p.conn.Hold(false)
	if r.RunFor(time.Second); p.lastPart().End != 30 {
		t.Fatalf("it got to %d", p.lastPart().End)
	}
}

func TestOnlyARightReceiptIsVouchedFor(t *testing.T) {
	edits := map[string]func(*rig, *wire.FeedReceipt){
		"right":              nil,
		"past what it got":   func(_ *rig, m *wire.FeedReceipt) { m.To++ },
		"before what it got": func(_ *rig, m *wire.FeedReceipt) { m.From-- },
		"another epoch":      func(_ *rig, m *wire.FeedReceipt) { m.Epoch++ },
		"another lane":       func(_ *rig, m *wire.FeedReceipt) { m.Lane++ },
		"no seal":            func(_ *rig, m *wire.FeedReceipt) { m.Seal = nil },
		"a public hash":      func(r *rig, m *wire.FeedReceipt) { m.Hash = r.truth[payments(0)][2].Chain[:] },
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			r.append(10, 0, 0, 0)
			p := r.worker()
			p.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, Epoch: 1, From: 1, Credit: plenty}}})
			receipt := delivery.NewReceipt(p.hello, 0, 1, 1)
			receipt.Add(&r.truth[payments(0)][1].Digest)
			receipt.Add(&r.truth[payments(0)][2].Digest)
			hash := receipt.Sum()
			m := &wire.FeedReceipt{Epoch: 1, From: 1, To: 3, Hash: hash[:], Seal: p.lastPart().Seal}
			if edit != nil {
				edit(r, m)
			}
			up := &wire.FeedUp{Receipts: &wire.FeedReceipts{Lanes: []*wire.FeedReceipt{m}}}
			p.send(up)
			if edit != nil {
				if len(p.vouchers) != 0 || !p.closed {
					t.Fatalf("got %d vouchers; closed: %v", len(p.vouchers), p.closed)
				}
				return
			}
			var v wire.Voucher
			if err := r.keys.Cluster.Open(group.DomainVoucher, p.vouchers[0], &v); err != nil || v.Ranges[0].To != 3 || v.Worker != p.hello.Worker {
				t.Fatalf("got %v, %v", &v, err)
			}
			thief := r.dial(r.keys.Credential(2, identity.Worker), p.hello)
			if thief.send(up); len(thief.vouchers) != 0 {
				t.Fatal("a receipt worked on another connection")
			}
		})
	}
}

func TestAWorkerCannotSkipTheBytesWhereCopiesAreFull(t *testing.T) {
	r := newRig(t, Config{})
	r.append(10, 0)
	p := r.worker()
	p.send(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, Credit: plenty, HeadsOnly: true}}})
	if len(p.deliveries) != 0 || !p.closed {
		t.Fatalf("got %v", p.deliveries)
	}
}

func TestRolesAndAccessListsDenyByDefault(t *testing.T) {
	r := newRig(t, Config{}, func(c *wire.Cluster) {
		c.Topics[0].Readers, c.Groups[0].Members = []uint32{0, 1}, []uint32{0}
		c.Topics = append(c.Topics, &wire.Topic{Id: 2, Name: "other", Lanes: 1, Readers: []uint32{0}})
	})
	r.append(10, 0)
	for _, test := range []struct {
		member  wire.MemberID
		role    identity.Roles
		topic   uint32
		group   string
		allowed bool
	}{
		{1, identity.Reader, 1, "", true},
		{0, identity.Worker, 1, identitytest.Group, true},
		{2, identity.Reader, 1, "", false},
		{0, identity.Worker, 1, "", false},
		{0, identity.Reader, 1, identitytest.Group, false},
		{1, identity.Worker, 1, identitytest.Group, false},
		{0, identity.Worker, 2, identitytest.Group, false},
		{0, identity.Worker, 1, "unknown", false},
		{0, identity.Reader, 9, "", false},
	} {
		credential := r.keys.Credential(test.member, test.role)
		p := r.dial(credential, &wire.FeedHello{Topic: test.topic, Group: test.group, Worker: r.join(credential)})
		if p.subscribe(plenty, 0); (p.bytes > 0) != test.allowed || (p.status.Refusal == nil) != test.allowed {
			t.Errorf("%+v got %d bytes, and the refusal %v", test, p.bytes, p.status.Refusal)
		}
	}
}

func TestAMemberWithTooManyLanesOpenIsToldSoAndOthersAreNot(t *testing.T) {
	const lanes = 4096
	r := newRig(t, Config{}, func(c *wire.Cluster) { c.Topics[0].Lanes = lanes })
	var all []uint32
	for n := range uint32(lanes) {
		all = append(all, n)
	}
	open := func(member wire.MemberID) *wire.Refusal {
		p := r.reader(member)
		p.subscribe(plenty, all...)
		return p.status.Refusal
	}
	for range maxNewSubscriptions / lanes {
		if refusal := open(1); refusal != nil {
			t.Fatal(refusal)
		}
	}
	if over, other := open(1), open(2); over.GetCode() != wire.Refusal_LIMIT || other != nil {
		t.Fatalf("got %v and %v", over, other)
	}
}

func TestARecoveringBrokerSaysNothing(t *testing.T) {
	r := newRig(t, Config{})
	r.append(10, 0)
	r.feed.SetServing(false)
	patient, hasty := r.reader(1), r.reader(1)
	hasty.subscribe(plenty, 0)
	if r.RunFor(time.Second); patient.status != nil || hasty.bytes > 0 {
		t.Fatalf("got the status %v, and %d bytes", patient.status, hasty.bytes)
	}
	r.feed.SetServing(true)
	if r.RunFor(5 * ms); patient.status == nil {
		t.Fatal("no status once it has recovered")
	}
}

func TestAFloodOfOldReadsGetsOneShareAndDelaysNoOwner(t *testing.T) {
	r := newRig(t, Config{SendBytes: minSpare})
	for range 20 {
		r.append(200_000, 0, 0)
	}
	owner, modest := r.worker(), r.reader(2)
	owner.subscribe(plenty, 1)
	var flood []*peer
	for range 10 {
		flood = append(flood, r.reader(1))
	}
	// Each reader starts again from the beginning, as fast as it is served.
	replay := func(d time.Duration) {
		for range d / (10 * ms) {
			for _, p := range append(flood, modest) {
				if part := p.lastPart(); len(p.deliveries) == 0 && p.bytes == 0 || part.GetEnd() == 40 {
					p.deliveries = nil
					up := &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: part.GetSubscription() + 1, Credit: plenty}}}
					p.conn.Send(wire.Encode(up))
				}
			}
			r.append(10, 1)
			r.RunFor(5 * ms)
			if owner.lastPart().GetEnd() != uint64(len(r.truth[payments(1)])) {
				t.Fatal("the lane's owner had to wait")
			}
			r.RunFor(5 * ms)
		}
	}
	flooded := func() (bytes int) {
		for _, p := range flood {
			bytes += p.bytes
		}
		return bytes
	}
	replay(500 * ms)
	many, one := flooded(), modest.bytes
	replay(time.Second)
	many, one = flooded()-many, modest.bytes-one
	if one < minSpare*4/10 || many < minSpare*4/10 || one+many > minSpare*11/10 {
		t.Fatalf("in a second, ten connections got %d MiB and one got %d MiB", many>>20, one>>20)
	}
}

func FuzzCalls(f *testing.F) {
	f.Add(wire.Encode(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 1, Credit: 200}, {Lane: 1, Id: 1, From: 1, Credit: plenty}}}),
		wire.Encode(&wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: 2, From: 1 << 63, Credit: plenty}, {Lane: 1}}}))
	f.Add(wire.Encode(&wire.FeedUp{Receipts: &wire.FeedReceipts{Lanes: []*wire.FeedReceipt{{To: 1}}}}), []byte{})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		r := newRig(t, Config{CacheBytes: 1000})
		p := r.worker()
		for _, head := range [][]byte{first, second} {
			r.append(10, 0, 0, 1, 1)
			p.conn.Send(head)
			r.RunFor(2 * ms)
		}
		p.conn.Close()
		r.RunFor(2 * readRetry)
		if a := r.feed.accountOf(1); len(p.vouchers) > 0 || a.subscriptions != 0 || a.reads != 0 || len(r.feed.workers) != 0 {
			t.Fatalf("%d vouchers; %d subscriptions and %d reads are left", len(p.vouchers), a.subscriptions, a.reads)
		}
	})
}

func TestOldReadsGiveWayWhileNewEventsAreDelayed(t *testing.T) {
	delayed := false
	r := newRig(t, Config{SendBytes: minSpare, Delayed: func() bool { return delayed }})
	const events = 20
	for range events {
		r.append(200_000, 0)
	}
	// replay has a peer read a lane again and again, and returns its bytes in the last second.
	id := uint64(0)
	replay := func(p *peer, d time.Duration) (bytes int) {
		p.deliveries = nil
		for left, again := d, true; left > 0; left -= 10 * ms {
			if again {
				p.deliveries, id = nil, id+1
				transport.Send(p.conn, &wire.FeedUp{Subscriptions: []*wire.FeedSubscription{{Id: id, Epoch: 1, Credit: plenty}}})
			}
			if left == time.Second {
				p.bytes = 0
			}
			r.RunFor(10 * ms)
			again = p.lastPart().GetEnd() == events
		}
		return p.bytes
	}
	reader := r.reader(2)
	delayed = true
	if got := replay(reader, 2500*ms); got < minPaid/2 || got > minPaid*3/2 {
		t.Errorf("during a delay, a reader got %d MiB a second", got>>20)
	}
	if got := replay(r.worker(), 1500*ms); got < minPaid/2 || got > minPaid*3/2 {
		t.Errorf("during a delay, an owner that rereads its lane got %d MiB a second", got>>20)
	}
	delayed = false
	if got := replay(reader, 4*time.Second); got < minSpare*8/10 {
		t.Errorf("after the delay, a reader got %d MiB a second", got>>20)
	}
}

func TestEveryBlockIsSentUnlessThatTakesTooManyFrames(t *testing.T) {
	for _, c := range []struct {
		busy     int
		blockGap time.Duration
		want     turns
	}{
		{1, 200 * ms, turns{1, 0, ms}},
		{120, 14 * ms, turns{1, 6 * ms, 14 * ms}},
		{120, 5 * ms, turns{2, 3 * ms, 10 * ms}},
		{120, 24 * ms, turns{1, 6 * ms, 24 * ms}},
		{120, 25 * ms, turns{1, 0, 25 * ms}},
		{120, 200 * ms, turns{1, 0, 36 * ms}},
		{1200, 12 * ms, turns{6, 10 * ms, 72 * ms}},
		{1200, 40 * ms, turns{5, 12 * ms, 200 * ms}},
		{10_000, 10 * ms, turns{20, 10 * ms, 200 * ms}},
	} {
		if got := (audience{busy: c.busy, blockGap: c.blockGap}).turnsFor(0); got != c.want {
			t.Errorf("%d consumers and blocks %v apart get %+v, want %+v", c.busy, c.blockGap, got, c.want)
		}
	}
}

func TestAPauseThatAConsumerAsksForIsGrantedInWholeBlocksAndWithinBounds(t *testing.T) {
	for _, c := range []struct {
		busy            int
		blockGap, pause time.Duration
		want            turns
	}{
		{120, 14 * ms, 27 * ms, turns{1, 6 * ms, 14 * ms}},
		{120, 14 * ms, 64 * ms, turns{4, 6 * ms, 56 * ms}},
		{120, 40 * ms, time.Hour, turns{5, 0, 200 * ms}},
		{120, 14 * ms, -time.Hour, turns{1, 6 * ms, 14 * ms}},
		{4, 5 * ms, 128 * ms, turns{1, 0, 4 * tickPerConsumer}},
	} {
		if got := (audience{busy: c.busy, blockGap: c.blockGap}).turnsFor(c.pause); got != c.want {
			t.Errorf("%+v gets %+v", c, got)
		}
	}
}

func TestStatusesRideOnDeliveriesOrComeRarely(t *testing.T) {
	r := newRig(t, Config{})
	busy, quiet := r.reader(1), r.reader(1)
	busy.subscribe(plenty, 0)
	busy.statuses, quiet.statuses = 0, 0
	for range 30 {
		r.append(10, 0)
		r.RunFor(100 * ms)
	}
	if busy.statuses != 0 || busy.status.Load == 0 || quiet.statuses != 4 {
		t.Fatalf("in 3 s, %d and %d statuses came alone, and the busy consumer knows %v", busy.statuses, quiet.statuses, busy.status)
	}
}

func TestANewSubscriptionDoesNotWaitForItsTurn(t *testing.T) {
	r := newRig(t, Config{})
	r.append(10, 0, 1)
	p := r.worker()
	p.subscribe(plenty, 0)
	r.feed.pace.spread = time.Hour
	if p.subscribe(plenty, 1); p.lastPart().Lane != 1 {
		t.Fatalf("got %v", p.deliveries)
	}
}

func TestAnOwnerThatIsBehindGainsOnItsLaneWithoutFloodingADelayedBroker(t *testing.T) {
	r := newRig(t, Config{Delayed: func() bool { return true }})
	const size, perSecond = 200_000, 200
	p := r.worker()
	flow := func(d time.Duration) (sent int) {
		before := p.bytes
		for range d * perSecond / time.Second {
			r.append(size, 0)
			r.RunFor(time.Second / perSecond)
		}
		return p.bytes - before
	}
	flow(2 * time.Second)
	p.subscribe(plenty, 0)
	flow(750 * ms)
	if sent, appended := flow(500*ms), size*perSecond/2; sent < appended*20/10 || sent > appended*25/10 {
		t.Fatalf("it was sent %d bytes while %d were appended", sent, appended)
	}
	if flow(1500 * ms); p.lastPart().End != uint64(len(r.truth[payments(0)])) || r.feed.accountOf(1).spent > 0 {
		t.Fatalf("it is at %d of %d, or still pays", p.lastPart().End, len(r.truth[payments(0)]))
	}
}

func TestAHotLaneThatIsBehindLosesNoGroundWhileItsMemberFloods(t *testing.T) {
	r := newRig(t, Config{Delayed: func() bool { return true }})
	const behind = 40
	p := r.worker()
	for range behind {
		r.append(100_000, 0)
	}
	r.RunFor(2 * time.Second) // so that paid traffic is at its least
	for range 30 {
		r.reader(1).subscribe(plenty, 0)
	}
	p.subscribe(plenty, 0)
	for range 100 {
		r.append(100_000, 0)
		r.RunFor(10 * ms)
	}
	if lag := len(r.truth[payments(0)]) - int(p.lastPart().GetEnd()); lag > behind+2 {
		t.Fatalf("it is now %d events behind", lag)
	}
}

func TestALimitedCertificateIsFedOnlyWhatItNames(t *testing.T) {
	r := newRig(t, Config{})
	r.append(10, 0)
	topic := identity.Limits("topic:" + r.keys.Cluster.Topic(identitytest.TopicID).Name)
	for _, test := range []struct {
		limits  identity.Limits
		group   string
		allowed bool
	}{
		{topic, "", true},
		{"group:* " + topic, identitytest.Group, true},
		{"topic:other", "", false},
		{"group:* topic:other", identitytest.Group, false},
		{topic, identitytest.Group, false},
	} {
		credential := r.keys.Limited(0, identity.Reader|identity.Worker, test.limits)
		p := r.dial(credential, &wire.FeedHello{Topic: 1, Group: test.group, Worker: r.join(credential)})
		if p.subscribe(plenty, 0); (p.bytes > 0) != test.allowed || (p.status.Refusal == nil) != test.allowed {
			t.Errorf("%+v got %d bytes, and the refusal %v", test, p.bytes, p.status.Refusal)
		}
	}
}

func TestAConsumerThatAwaitsAHeightIsToldOnceAndNoSooner(t *testing.T) {
	r := newRig(t, Config{})
	p := r.reader(0)
	awaited := r.feed.block.Height + 2
	p.send(&wire.FeedUp{AwaitHeight: awaited})
	r.RunFor(5 * ms)
	for range 3 {
		r.append(100, 0)
		r.RunFor(5 * ms)
	}
	p.send(&wire.FeedUp{AwaitHeight: awaited})
	r.RunFor(5 * ms)
	if told := p.deliveries; len(told) != 2 || told[0].Height != awaited || told[1].Height != r.feed.block.Height || !p.status.TellsHeight {
		t.Errorf("awaiting %d twice, it was told %v", awaited, told)
	}
}
