package broker_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyway/tallylog/internal/broker"
	"github.com/tallyway/tallylog/internal/broker/brokertest"
	"github.com/tallyway/tallylog/internal/broker/pull"
	"github.com/tallyway/tallylog/internal/broker/repair"
	"github.com/tallyway/tallylog/internal/broker/voter/order"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/client/producer"
	"github.com/tallyway/tallylog/internal/client/survey"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch/batchtest"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// All seven brokers are honest, and their links are idle but for a few large requests, which execution refuses.
// The leader sends each six times over, and no timeout allows for that.
func TestLargeRequestsDeposeNoHonestLeader(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ megabits, kibibytes int }{{100, 1}, {100, 500}, {20, 500}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			l := startLoaded(t, 7, keepAll())
			for _, node := range l.Nodes {
				node.Machine.Link = &simhost.Link{BytesPerSecond: test.megabits * 1_000_000 / 8}
			}
			join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Name: string(make([]byte, test.kibibytes<<10))}}}
			for _, member := range []wire.Seat{5, 6} {
				core, _ := l.Client(wire.MemberID(member), identity.Worker)
				loop.Every(core.Loop, time.Second, func() {
					core.Submit(&wire.Request{Op: &wire.Request_Group{Group: join}}, 900*time.Millisecond, func(*wire.Result, error) {})
				})
			}
			term, longest := l.status(0).Term, time.Duration(0)
			for began := l.Elapsed(); l.Elapsed()-began < time.Minute; l.RunFor(time.Second) {
				sent := l.Elapsed()
				l.append(1, time.Minute)
				longest = max(longest, l.Elapsed()-sent)
			}
			if changes := l.status(0).Term - term; changes > 2 {
				t.Errorf("the leader changed %d times in about a minute, and an append of one byte took up to %v", changes, longest)
			}
		})
	}
}

// timedExecution is a broker's loop, of whose forks the one that executes takes
// simulated time for each block. All other work stays free.
type timedExecution struct {
	loop.Loop
	world *simhost.World
	forks *int
	timed bool
	node  *brokertest.Node
	cost  *time.Duration // of a block
}

func (l *timedExecution) Fork() loop.Loop {
	const executionsFork = 5 // after those of evidence, order, intake and repair
	*l.forks++
	return &timedExecution{l.Loop.Fork(), l.world, l.forks, *l.forks == executionsFork, l.node, l.cost}
}

func (l *timedExecution) Post(f func()) { l.Loop.Post(l.charged(f)) }

// Blocks that waited for a checkpoint are executed when its write ends.
func (l *timedExecution) Go(work, done func()) { l.Loop.Go(work, l.charged(done)) }

func (l *timedExecution) charged(f func()) func() {
	return func() {
		if !l.timed || *l.cost == 0 {
			f()
			return
		}
		before := l.node.Broker.Status().Executed
		f()
		l.world.Checked(int(l.node.Broker.Status().Executed-before) * int(*l.cost/time.Microsecond)) // each costs a microsecond
	}
}

// timeExecution restarts the first so many brokers, whose blocks then each take that long to execute.
func (l *loaded) timeExecution(brokers int, cost *time.Duration) {
	for id, node := range l.Nodes[:brokers] {
		node.Kill()
		node.Machine.Cores = &simhost.Cores{Count: 64, Costs: simhost.Costs{Check: time.Microsecond}}
		l.Restart(wire.Seat(id), func(c *broker.Config) {
			c.Loop = &timedExecution{Loop: c.Loop, world: l.World, forks: new(int), node: node, cost: cost}
		})
		l.Await("all vote", 10*time.Second, l.AllVoting)
	}
}

// dearRequester stands in for a hostile member's broker, and hands requests to the leader. It keeps every limit.
type dearRequester struct {
	*brokertest.Cluster
	asBroker, asWorker *client.Client
	order              []*transport.Link
	presence           *transport.Link
}

func newDearRequester(c *brokertest.Cluster, member wire.Seat, honest int) *dearRequester {
	d := &dearRequester{Cluster: c}
	d.asBroker, _ = c.Client(wire.MemberID(member), identity.Broker)
	d.asWorker, _ = c.Client(wire.MemberID(member), identity.Worker)
	deaf := func(transport.Conn) transport.Handler { return transport.Handler{} }
	for id := range wire.Seat(honest) {
		d.order = append(d.order, d.asBroker.Keep(order.Channel, id, deaf))
	}
	d.presence = d.asWorker.Keep(channel.Presence, 0, deaf)
	c.RunFor(100 * time.Millisecond)
	return d
}

func (d *dearRequester) submit(author *client.Client, op *wire.GroupRequest) {
	request, err := author.Credential.SignRequest(d.Keys.Cluster, &wire.Request{
		Nonce: loop.Random(author.Loop, identity.NonceSize), Expires: d.Now().Add(control.Lifetime).UnixNano(), Op: &wire.Request_Group{Group: op},
	})
	if leader := int(d.Nodes[0].Broker.Status().Leader); err == nil && leader < len(d.order) && d.order[leader].Conn() != nil {
		transport.Send(d.order[leader].Conn(), &wire.OrderFrame{Content: &wire.OrderFrame_Request{Request: request.Signed}})
	}
}

// describe joins so many idle workers, whose ids begin after a number, and then describes their group again and again.
func (d *dearRequester) describe(after, workers int) (begin func()) {
	loop.Every(d.asWorker.Loop, time.Second, func() {
		for i := range workers {
			transport.Send(d.presence.Conn(), &wire.Heartbeat{Worker: uint64(after + 1 + i)})
		}
	})
	for i := range workers {
		d.submit(d.asWorker, &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group, Name: strings.Repeat("w", 128)}}})
		if i%100 == 99 {
			d.RunFor(25 * time.Millisecond)
		}
	}
	return func() {
		loop.Every(d.asWorker.Loop, 2500*time.Microsecond, func() {
			d.submit(d.asWorker, &wire.GroupRequest{Op: &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: identitytest.Group}}})
		})
	}
}

// Hostile members' requests make each block take several times as long to execute as to decide.
// Agreement must slow down, or honest members' appends wait ever longer.
func TestDearRequestsDoNotOutrunExecution(t *testing.T) {
	t.Parallel()
	const honest, workers = 5, 4000
	for _, kind := range []string{"no requests", "descriptions"} {
		t.Run(kind, func(t *testing.T) {
			l := startLoadedWith(t, 7, func(c *wire.Cluster) {
				c.Topics[0].Lanes = 512
				c.Groups = []*wire.Group{identitytest.New(7, 512).Cluster.Group(identitytest.Group)}
			})
			var cost time.Duration
			l.timeExecution(honest, &cost)
			l.Nodes[5].Kill()
			l.Nodes[6].Kill()
			l.RunFor(2 * time.Second)
			var floods []func()
			for i := range l.Nodes[honest:] {
				floods = append(floods, newDearRequester(l.Cluster, wire.Seat(honest+i), honest).describe(i*workers, workers))
			}
			l.Await("the workers have joined", 5*time.Second, func() bool { return l.Nodes[0].Broker.Figures().Groups[0].Workers == 2*workers })
			l.appendMany(3, 1)
			for _, begin := range floods {
				if kind != "no requests" {
					cost = 40 * time.Millisecond
					begin()
				}
			}
			var waits []time.Duration
			for began := l.Elapsed(); l.Elapsed()-began < 6*time.Second; l.RunFor(500 * time.Millisecond) {
				sent := l.Elapsed()
				l.append(1, 10*time.Second)
				waits = append(waits, (l.Elapsed() - sent).Round(time.Millisecond))
			}
			if s := l.status(0); slices.Max(waits) > time.Second {
				t.Errorf("one append after another took %v, and %d decided blocks wait to be executed", waits, s.Height-s.Executed)
			}
		})
	}
}

// startPinged has one member keep blocks coming, each of which takes cost to execute.
func startPinged(t *testing.T, cost *time.Duration, answered func(*wire.Result, error)) *loaded {
	l := startLoaded(t, 4, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40})
	l.timeExecution(4, cost)
	asker, _ := l.Client(3, identity.Reader)
	loop.Every(asker.Loop, 100*time.Millisecond, func() {
		asker.Submit(&wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, time.Second, answered)
	})
	return l
}

// Each block takes longer than the brake usually lasts.
func TestVeryDearBlocksDoNotOutrunExecutionEither(t *testing.T) {
	t.Parallel()
	var cost time.Duration
	l := startPinged(t, &cost, func(*wire.Result, error) {})
	term := l.status(0).Term
	cost = 500 * time.Millisecond
	for range 12 {
		if l.RunFor(5 * time.Second); !l.append(1, 10*time.Second) {
			t.Fatalf("after %v an append waits, and %d decided blocks do", l.Elapsed(), l.status(0).Height-l.status(0).Executed)
		}
	}
	cost = 0
	if l.RunFor(10 * time.Second); !l.append(1, 100*time.Millisecond) || l.status(0).Term != term {
		t.Errorf("afterwards appends are slow, or the term has gone from %d to %d", term, l.status(0).Term)
	}
}

// Blocks are dear for as long as one member's requests are in them, and the brake slows all members alike.
func TestTheMemberThatMakesBlocksDearPaysForThem(t *testing.T) {
	known.Bug(t)
	var cost time.Duration
	l := startPinged(t, &cost, func(_ *wire.Result, err error) {
		if cost = 0; err == nil {
			cost = 100 * time.Millisecond
		}
	})
	if l.RunFor(30 * time.Second); !l.append(1, 100*time.Millisecond) {
		t.Error("after half a minute, another member's append still waits for them")
	}
}

// A busy loop is slow to hear that a checkpoint is written, so blocks then wait for checkpoints and not for the loop.
func TestBlocksThatWaitBehindCheckpointsBrakeAgreementToo(t *testing.T) {
	t.Parallel()
	l := startLoaded(t, 7, keepAll())
	var cost time.Duration
	l.timeExecution(5, &cost)
	l.Nodes[6].Kill()
	l.RunFor(time.Second)
	hostile := newDearRequester(l.Cluster, 6, 6)
	// Each is worth a checkpoint.
	large := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Name: strings.Repeat("w", 20_000)}}}
	cost = 60 * time.Millisecond
	var oldest time.Duration
	for range 1000 {
		hostile.submit(hostile.asWorker, large)
		l.RunFor(10 * time.Millisecond)
		oldest = max(oldest, l.Now().Sub(time.Unix(0, l.status(0).ExecutedTime)))
	}
	if t.Logf("the last executed block was up to %v old", oldest); oldest > 2*time.Second {
		t.Error("agreement outran execution")
	}
}

// approveWithNonceOf has a member's admin send every broker an approval whose nonce has that many bytes.
func (l *loaded) approveWithNonceOf(size int, member wire.Seat, proposal []byte) {
	admin, p := l.Client(wire.MemberID(member), identity.Admin)
	r, err := admin.Credential.SignRequest(l.Keys.Cluster, &wire.Request{
		Nonce: make([]byte, size), Expires: l.Now().Add(control.Lifetime).UnixNano(),
		Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: proposal}},
	})
	if err != nil {
		l.t.Fatal(err)
	}
	for id := range wire.Seat(6) {
		p.Network.Dial(p.Loop, channel.Request, admin.Target(id), func(conn transport.Conn) transport.Handler {
			transport.Send(conn, &wire.FrontCall{Call: &wire.FrontCall_Submit{Submit: r.Signed}})
			return transport.Handler{}
		}, func(error) {})
	}
	l.RunFor(100 * time.Millisecond)
	p.Kill()
}

// Each member that lists stores, or changes its CA, makes one to three changes of members. Members 5 and 6
// are hostile, and do no more than approve each. Their approvals are kept for ever, in the proofs of the changes.
func TestPaddedApprovalsDoNotPreventARecovery(t *testing.T) {
	t.Parallel()
	// The third rules keep padded approvals, so the proofs must come in pages.
	const old = "padded under the third rules"
	for name, nonce := range map[string]int{"plain": identity.NonceSize, "padded": 510 << 10, old: 510 << 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startLoadedWith(t, 7, func(c *wire.Cluster) {
				if c.Settings = keepAll(); name == old {
					c.Rules = uint32(identity.ThirdRules)
				}
			})
			l.Nodes[6].Kill()
			proposer, _ := l.Client(0, identity.Admin)
			for change := range 21 {
				next := control.Unchanged(proposer.Trust.Cluster())
				next.Members[6].Address = fmt.Sprintf("broker-6:%d", 7500+change)
				id := l.request(proposer, &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next}}}, 5*time.Second).GetProposal().GetId()
				l.approveWithNonceOf(nonce, 5, id)
				l.approveWithNonceOf(nonce, 6, id)
				for member := wire.Seat(1); member < 5 && proposer.Trust.Cluster().Version() < next.Version; member++ {
					l.approveWithNonceOf(identity.NonceSize, member, id)
				}
				l.Await("the change is in force", 5*time.Second, func() bool { return proposer.Trust.Cluster().Version() == next.Version })
			}

			l.wipe(0, 1, 2)
			admin, _ := l.Client(3, identity.Admin)
			done := false
			survey.Gather(admin, nil, 5*time.Second, func(_ *recovery.Plan, unheard []error, err error) {
				if done = true; err != nil {
					t.Errorf("no plan can be made: %v\nbroker 3: %v", err, unheard[3])
				}
			})
			l.Await("the brokers answer", time.Minute, func() bool { return done })
		})
	}
}

// padder adds an unknown field to each block that its broker proposes. It changes nothing else.
type padder struct {
	transport.Network
	notary *identity.Notary
	bytes  int

	mu      sync.Mutex
	claim   agree.Claim // of the latest proposal, as its broker made it
	padded  *wire.Agreement
	accepts []*wire.Signed // of the padded block
}

func (p *padder) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	p.Network.Serve(l, ch, p.wrap(ch, open))
}

func (p *padder) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	p.Network.Dial(l, ch, to, p.wrap(ch, open), failed)
}

func (p *padder) wrap(ch transport.Channel, open transport.Opener) transport.Opener {
	if ch.Name != order.Channel.Name {
		return open
	}
	return func(c transport.Conn) transport.Handler {
		handler := open(paddingConn{c, p})
		receive := handler.Receive
		handler.Receive = func(f transport.Frame) (func(), error) {
			return receive(transport.Frame{Head: p.edit(f.Head, p.receive)})
		}
		return handler
	}
}

func (p *padder) edit(head []byte, with func(*wire.Agreement, agree.Claim) *wire.Agreement) []byte {
	var frame wire.OrderFrame
	if wire.Decode(head, &frame) != nil || frame.GetAgreement().GetVote() == nil {
		return head
	}
	claim, err := agree.ReadClaim(frame.GetAgreement().GetVote())
	if err != nil {
		return head
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	frame.Content = &wire.OrderFrame_Agreement{Agreement: with(frame.GetAgreement(), claim)}
	return wire.Encode(&frame)
}

func (p *padder) send(m *wire.Agreement, claim agree.Claim) *wire.Agreement {
	if claim.Kind != agree.Write || len(m.Block) == 0 || len(m.Certificate) > 0 {
		return m
	}
	if claim != p.claim {
		p.claim, p.padded, p.accepts = claim, m, nil
		m.Block = protowire.AppendBytes(protowire.AppendTag(m.Block, 15, protowire.BytesType), make([]byte, p.bytes))
		claim.Block = control.HashOf(m.Block)
		m.Vote = agree.Sign(p.notary, claim).Signed
	}
	return p.padded
}

// receive shows the broker the decision of the padded block, and not its own signature on it.
func (p *padder) receive(m *wire.Agreement, claim agree.Claim) *wire.Agreement {
	m.LeaderSignature = nil
	if claim.Kind == agree.Accept && claim.Height == p.claim.Height {
		if p.accepts = append(p.accepts, m.Vote); len(p.accepts) == 5 {
			return &wire.Agreement{Certificate: p.accepts, Block: p.padded.Block}
		}
	}
	return m
}

type paddingConn struct {
	transport.Conn
	padder *padder
}

func (c paddingConn) Send(head []byte, body ...[]byte) {
	c.Conn.Send(c.padder.edit(head, c.padder.send), body...)
}

// Each disk has eight times what retention keeps. One leader pads its blocks, and is then
// switched off. The six honest brokers must go on.
func TestALeaderCannotFillDisksWithPaddedBlocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	t.Run("plain", func(t *testing.T) { leadWithPadding(t, 0) })
	t.Run("padded", func(t *testing.T) { leadWithPadding(t, 512<<10) })
}

func leadWithPadding(t *testing.T, padding int) {
	l := startLoaded(t, 7, &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 8 << 20})
	for _, n := range l.Nodes[2:] {
		n.Machine.Disk.SetCapacity(64 << 20)
	}
	l.Nodes[1].Kill()
	l.RunFor(100 * time.Millisecond)
	l.Restart(1, func(cfg *broker.Config) {
		cfg.Network = &padder{Network: cfg.Network, notary: cfg.Notary, bytes: padding}
	})
	l.Await("all vote", 5*time.Second, l.AllVoting)
	l.Nodes[0].Machine.Disk.SetCapacity(64 << 20)
	l.Nodes[0].Broker.Resign()
	l.Await("the padder leads", time.Second, l.Nodes[1].Broker.Leads)

	for start := l.Elapsed(); l.Elapsed()-start < 40*time.Second; {
		if l.append(20_000, time.Second) {
			l.acked++
		}
		l.RunFor(20 * time.Millisecond)
	}
	l.Nodes[1].Kill()
	before := l.status(2)
	if !l.append(100, 5*time.Minute) {
		after := l.status(2)
		t.Errorf("%d events of 20 KB were appended. Five minutes after the leader went, height %d is %d, and a disk has %d of %d bytes free, with %d of payloads",
			l.acked, before.Height, after.Height, after.DiskFree, after.DiskTotal, after.StoredBytes)
	}
}

// request has one request executed, and returns nil if that takes longer than limit.
func (l *loaded) request(core *client.Client, request *wire.Request, limit time.Duration) (result *wire.Result) {
	ended := false
	core.Submit(request, limit, func(r *wire.Result, _ error) { result, ended = r, true })
	l.RunUntil(2*limit, func() bool { return ended })
	return result
}

// A group is behind, and the disks take no new payloads. Reads and commits must go on, so
// that retention can free space, whatever one worker puts in its commits.
func TestAWorkerCannotFillTheReserveWithPaddedCommits(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs on one thread, and takes minutes under the race detector")
	}
	t.Parallel()
	for name, padding := range map[string]int{"plain": 0, "padded": 400 << 10} {
		t.Run(name, func(t *testing.T) {
			keys := identitytest.New(4, 1, func(c *wire.Cluster) {
				c.Settings.RetentionBytes, c.Groups[0].SessionTimeout = 4<<20, int64(time.Minute)
			})
			l := &loaded{Cluster: brokertest.Start(t, keys.Cheap(), 1), t: t}
			for _, n := range l.Nodes {
				n.Machine.Disk.SetCapacity(192 << 20)
			}
			writer, _ := l.Client(0, identity.Producer)
			producer.Open(producer.Config{Client: writer}, time.Minute, func(p *producer.Producer, _ error) { l.producer = p })
			l.Await("the producer opens", 5*time.Second, func() bool { return l.producer != nil })
			l.appendMany(400, 100)
			for l.append(500_000, time.Second) {
			}

			core, _ := l.Client(3, identity.Worker)
			group := func(op *wire.GroupRequest) *wire.GroupResult {
				return l.request(core, &wire.Request{Op: &wire.Request_Group{Group: op}}, 2*time.Second).GetGroup()
			}
			id := group(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}).GetWorker()
			f := fetch.New(fetch.Config{
				Client: core, Topic: 1, Group: identitytest.Group, Worker: wire.WorkerID(id), Ready: func(wire.Strand) {}, Failed: func(wire.Strand, error) {},
			})
			f.Open(0, 1, 0)
			l.RunFor(time.Second)
			var vouchers []*wire.Signed
			f.Vouch([]fetch.StrandSpan{{To: 400}}, func(v fetch.Vouched) { vouchers = v.Vouchers })
			l.Await("the sources vouch", 5*time.Second, func() bool { return vouchers != nil })
			vouchers = append(vouchers, &wire.Signed{Body: make([]byte, padding)})

			commits := uint64(0)
			for ; commits < 400; commits++ {
				commit := &wire.Commit{Worker: id, Vouchers: vouchers, Lanes: []*wire.LaneCommit{{Epoch: 1, Offset: commits + 1}}}
				if group(&wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}}) == nil {
					break
				}
				l.RunFor(100 * time.Millisecond)
			}

			l.RunFor(3 * time.Minute)
			admin, _ := l.Client(0, identity.Admin)
			if l.request(admin, &wire.Request{Op: &wire.Request_Ping{Ping: &wire.Ping{}}}, 30*time.Second) == nil {
				s := l.status(0)
				t.Errorf("three minutes after %d commits of one event each, no request is executed; a disk has %d of %d bytes free", commits, s.DiskFree, s.DiskTotal)
			}
		})
	}
}

// abstaining is the network of a broker that answers pings and passes on complaints, but casts no other vote.
type abstaining struct {
	transport.Network
	active *bool
}

type abstainingConn struct {
	transport.Conn
	active *bool
}

func (n abstaining) opener(ch transport.Channel, open transport.Opener) transport.Opener {
	if ch.Name != order.Channel.Name {
		return open
	}
	return func(c transport.Conn) transport.Handler { return open(&abstainingConn{c, n.active}) }
}

func (n abstaining) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	n.Network.Serve(l, ch, n.opener(ch, open))
}

func (n abstaining) Dial(l loop.Loop, ch transport.Channel, to transport.Target, open transport.Opener, failed func(error)) {
	n.Network.Dial(l, ch, to, n.opener(ch, open), failed)
}

func (c *abstainingConn) Send(head []byte, body ...[]byte) {
	var frame wire.OrderFrame
	if *c.active && wire.Decode(head, &frame) == nil {
		if frame.GetPing() == nil && frame.GetPong() == nil && frame.GetHello() == nil {
			if claim, err := agree.ReadClaim(frame.GetAgreement().GetVote()); frame.GetAgreement().GetVote() == nil || err != nil || claim.Kind != agree.Complaint {
				return
			}
		}
		if ping := frame.GetPing(); ping != nil {
			ping.Height = 1
		}
		if pong := frame.GetPong(); pong != nil {
			pong.SyncTime = 0
		}
		frame.Report = nil
		head = wire.Encode(&frame)
	}
	c.Conn.Send(head, body...)
}

// slowNeededBroker starts seven brokers, of which the last two are faulty in some way, and broker 4 is slow.
// The five honest ones vote and reach each other, and every quorum needs all of them.
func slowNeededBroker(t *testing.T, fault string, sync, roundTrip time.Duration) *loaded {
	l, active := startLoaded(t, 7, keepAll()), false
	for _, id := range []wire.Seat{5, 6} {
		l.Nodes[id].Kill()
		l.Restart(id, func(c *broker.Config) { c.Network = abstaining{c.Network, &active} })
		l.Await("all vote", 10*time.Second, l.AllVoting)
	}
	l.Nodes[4].Machine.SyncTime, l.Nodes[4].Machine.Latency = sync, roundTrip/2
	l.appendMany(3, 1)
	switch fault {
	case "two are dead":
		l.Nodes[5].Kill()
		l.Nodes[6].Kill()
	case "two answer pings and do not vote":
		active = true
	case "one is dead and one has a new disk":
		l.Nodes[5].Kill()
		l.Nodes[6].Kill()
		l.Nodes[5].Machine.Disk.Wipe()
		l.Restart(5)
	}
	return l
}

func TestASlowBrokerMakesUpAQuorumBesideQuickOnesThatDoNotVote(t *testing.T) {
	for _, fault := range []string{"two are dead", "two answer pings and do not vote", "one is dead and one has a new disk"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			l := slowNeededBroker(t, fault, time.Second, 0)
			before := l.status(0)
			if !l.append(1, 5*time.Minute) {
				after := l.status(0)
				t.Errorf("no acknowledgement in five minutes, with %d blocks and %d changes of leader", after.Height-before.Height, after.Term-before.Term)
			}
		})
	}
}

func TestLeadersSettleBesideQuickBrokersThatDoNotVote(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"two are dead", "two answer pings and do not vote"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			l := slowNeededBroker(t, fault, 0, 150*time.Millisecond)
			minute := func() (changes uint64, longest time.Duration) {
				term := l.status(0).Term
				for end := l.Elapsed() + time.Minute; l.Elapsed() < end; l.RunFor(100 * time.Millisecond) {
					sent := l.Elapsed()
					l.append(1, time.Minute)
					longest = max(longest, l.Elapsed()-sent)
				}
				return l.status(0).Term - term, longest
			}
			minute()
			if changes, longest := minute(); changes > 7 {
				t.Errorf("in the second minute the leader changed %d times, and an append took up to %v", changes, longest)
			}
		})
	}
}

// A member whose CA is in a token, and whose broker's key was stolen, runs "setup init --ssh-key" in a new folder.
// Its new card has a new broker key and the same CA, and "member replace" takes that.
func TestAReplacedBrokerKeyIsShutOutWhereTheCAStays(t *testing.T) {
	const victim = 3
	for name, newCA := range map[string]bool{"new CA": true, "same CA": false} {
		t.Run(name, func(t *testing.T) {
			keys := identitytest.New(4, 1)
			c := brokertest.Start(t, keys, 1)
			stolen, key, ca := keys.Credential(victim, identity.Broker), keys.Key("replacement"), keys.Authority(victim)
			if newCA {
				ca = identitytest.New(4, 2).Authority(victim)
			}
			next := control.Unchanged(keys.Cluster)
			next.Members[victim].BrokerKey, next.Members[victim].Ca = key.Public().(ed25519.PublicKey), ca.Certificate
			c.Nodes[victim].Kill()
			c.Carry(next, 0, 1, 2)
			c.RunFor(3 * time.Second)

			now, err := keys.Cluster.Next(next)
			if err != nil {
				t.Fatal(err)
			}
			peer := stolen.Peer
			peer.Key, peer.Serial = identity.PublicKey(key.Public().(ed25519.PublicKey)), identity.Serial{}
			certificate, err := ca.Issue(peer)
			if err != nil {
				t.Fatal(err)
			}
			credential, err := identity.NewCredential(now, victim, certificate, key)
			if err != nil {
				t.Fatal(err)
			}
			node, trust := c.Nodes[victim], identity.NewTrust(now)
			node.Process = node.Machine.Start(trust, credential)
			node.Broker, err = broker.Start(broker.Config{
				Loop: node.Loop, Network: node.Network, Disk: node.Disk, Log: node.Log, Genesis: keys.Cluster, Trust: trust,
				Credential: credential, Notary: identity.NewNotary(now, victim, key), Fatal: func(err error) { t.Error(err) },
			})
			if err != nil {
				t.Fatal(err)
			}
			c.Await("the broker votes with its new key", time.Minute, c.AllVoting)

			thiefTrust := identity.NewTrust(now)
			thief := c.Machine("thief:7400").Start(thiefTrust, stolen)
			for _, ch := range []transport.Channel{order.Channel, repair.Channel, pull.HistoryChannel} {
				thief.Network.Dial(thief.Loop, ch, transport.BrokerOf(now, 0), func(transport.Conn) transport.Handler {
					t.Errorf("the replaced key is admitted to %s", ch.Name)
					return transport.Handler{}
				}, func(error) {})
			}
			requests := client.New(client.Config{Loop: thief.Loop, Network: thief.Network, Trust: thiefTrust, Credential: stolen})
			for what, request := range map[string]*wire.Request{
				"a rejoin, which voids the broker's reports": {Op: &wire.Request_Rejoin{Rejoin: &wire.Rejoin{}}},
				"a stream in place of the broker's own": {Op: &wire.Request_OpenStream{
					OpenStream: &wire.OpenStream{Address: now.Member(victim).Address, Key: stolen.Peer.Key[:]},
				}},
			} {
				requests.Submit(request, 5*time.Second, func(_ *wire.Result, err error) {
					if err == nil {
						t.Errorf("the replaced key got %s", what)
					}
				})
			}
			c.RunFor(6 * time.Second)

			// A broker keeps one connection for agreement from each member, the newest.
			for id := range wire.Seat(victim) {
				transport.KeepBroker(thief.Loop, thief.Network, order.Channel, thiefTrust, id, func(transport.Conn) transport.Handler {
					return transport.Handler{}
				})
			}
			c.RunFor(5 * time.Second)
			heard := 0
			for range 100 {
				c.RunFor(100 * time.Millisecond)
				for _, l := range c.Nodes[0].Broker.Status().GetLinks() {
					if l.Broker == victim && l.Voting && !l.Late && c.Nodes[victim].Broker.Status().Height+1 >= c.Nodes[0].Broker.Status().Height {
						heard++
					}
				}
			}
			if heard < 100 {
				t.Errorf("the broker with the new key took part in agreement at %d of 100 moments", heard)
			}
		})
	}
}

// lengthenProducerList leaves a page of names and cursors, of about 350 KB.
func lengthenProducerList(t *testing.T, c *brokertest.Cluster, thief *client.Client) {
	const names, atOnce = 1000, 50
	for first := 0; first < names; first += atOnce {
		left := atOnce
		for i := range atOnce {
			producer.Open(producer.Config{Client: thief, Name: fmt.Sprintf("%064d", first+i)}, 10*time.Second, func(p *producer.Producer, err error) {
				if err == nil {
					_, _, err = p.Add(make([]byte, 256), []lane.Fields{{Lane: lane.ID{Topic: identitytest.TopicID}}})
				}
				if err != nil {
					t.Fatal(err)
				}
				p.Drain(func(error) {
					left--
					thief.Loop.Post(p.Abandon)
				})
			})
		}
		c.Await("the producers have cursors", 30*time.Second, func() bool { return left == 0 })
	}
}

// docs/costs.md: "Its admins have a budget of their own, so the thief of a client's key cannot keep out its revocation."
// Results are charged to the whole member as blocks bring them, so short requests with long answers put it
// ever deeper in debt, and meanwhile its admins' connections are not read either.
func TestTheThiefOfAProducersKeyCannotKeepOutItsRevocation(t *testing.T) {
	t.Parallel()
	wantRevokedDespiteDebt(t, identity.Producer, 0)
}

func TestTheDebtOfAStolenAdminKeyCannotKeepOutItsRevocation(t *testing.T) {
	t.Parallel()
	wantRevokedDespiteDebt(t, identity.Producer|identity.Admin, 0)
}

func TestTheDebtOfManyStolenAdminKeysCannotKeepOutANewerOne(t *testing.T) {
	t.Parallel()
	wantRevokedDespiteDebt(t, identity.Producer|identity.Admin, 8)
}

func wantRevokedDespiteDebt(t *testing.T, stolen identity.Roles, moreKeys int64) {
	for name, listed := range map[string]uint32{"short answers": 2, "long answers": 1} {
		t.Run(name, func(t *testing.T) {
			c := brokertest.Start(t, identitytest.New(4, 1).Cheap(), 1)
			for range moreKeys {
				idle, _ := c.Client(1, stolen)
				idle.Connect()
				c.RunFor(100 * time.Millisecond)
			}
			thief, process := c.Client(1, stolen)
			lengthenProducerList(t, c, thief)
			for range 2000 {
				list := &wire.Request{Op: &wire.Request_ListProducers{ListProducers: &wire.ListProducers{Member: listed}}}
				thief.Submit(list, 30*time.Second, func(*wire.Result, error) {})
			}
			c.RunFor(900 * time.Millisecond)
			process.Kill() // it has sent each request once, and sends nothing more
			c.RunFor(time.Second)

			admin, _ := c.ClientAs(identity.NewChain(c.Keys.Cluster), c.Keys.Issued(1, identity.Admin, moreKeys))
			serial, began := thief.Credential.Peer.Serial, c.Elapsed()
			revoke := &wire.Request{Op: &wire.Request_Revoke{Revoke: &wire.Revoke{Serials: [][]byte{serial[:]}}}}
			var outcome []error
			admin.Submit(revoke, 30*time.Second, func(_ *wire.Result, err error) { outcome = append(outcome, err) })
			c.Await("the revocation ends", time.Minute, func() bool { return outcome != nil })
			if took := c.Elapsed() - began; outcome[0] != nil || took > 5*time.Second {
				t.Errorf("after %v, the revocation's outcome is: %v", took, outcome[0])
			}
		})
	}
}

// The quiet topic has 4 MiB of its own, and gets 40 events of five bytes, each in a send by
// itself. A producer puts sends together in batches, and a topic is charged for every event
// of a batch that it has a part in.
func TestABusyTopicsEventsDoNotUseUpAQuietTopicsOwnSize(t *testing.T) {
	t.Parallel()
	const rounds, busyEvents = 40, 5000
	for name, shared := range map[string]bool{"a producer each": false, "one producer": true} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				all := c.Topics[0].Writers
				c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 30}
				c.Topics = append(c.Topics, &wire.Topic{Id: otherTopic, Name: "other", Lanes: 1, Writers: all, Readers: all, RetentionBytes: 4 << 20})
			})
			quiet := l.producer
			if !shared {
				core, _ := l.Client(0, identity.Producer)
				producer.Open(producer.Config{Client: core}, time.Minute, func(p *producer.Producer, _ error) { quiet = p })
				l.Await("the second producer opens", 5*time.Second, func() bool { return quiet != l.producer })
			}
			send := func(p *producer.Producer, topic wire.TopicID, count int) {
				if _, _, err := p.Add(nil, slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: topic}, Value: []byte("event")}}, count)); err != nil {
					t.Fatal(err)
				}
			}
			for range rounds {
				send(quiet, otherTopic, 1)
				send(l.producer, 1, busyEvents)
				l.appendMany(1, 1)
				l.RunFor(5 * time.Second)
			}
			l.RunFor(2 * time.Minute)
			if values, err := l.readOther(rounds); err != nil {
				t.Errorf("read %d of the quiet topic's %d events: %v", len(values), rounds, err)
			}
		})
	}
}

// Sizes count what a disk holds. Here 64 topics get the same events, and no extract is needed.
func TestTopicsThatShareBatchesKeepAboutTheirSize(t *testing.T) {
	t.Parallel()
	const topics, size, events = 64, 64 << 20, 640
	for name, mixed := range map[string]bool{"a topic in each batch": false, "all topics in each batch": true} {
		t.Run(name, func(t *testing.T) {
			l := startLoadedWith(t, 4, func(c *wire.Cluster) {
				all := c.Topics[0].Writers
				c.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: size, CheckpointBytes: 4 << 20}
				for id := uint32(2); id <= topics; id++ {
					c.Topics = append(c.Topics, &wire.Topic{Id: id, Name: fmt.Sprint("topic-", id), Lanes: 1, Writers: all, Readers: all})
				}
			})
			// With their index, these are under a third of the size.
			for round := range 2 * topics {
				fields := make([]lane.Fields, events)
				for i := range fields {
					topic := round
					if mixed {
						topic = i
					}
					fields[i] = lane.Fields{Lane: lane.ID{Topic: wire.TopicID(1 + topic%topics)}, Value: make([]byte, 100)}
				}
				if _, _, err := l.producer.Add(nil, fields); err != nil {
					t.Fatal(err)
				}
				l.appendMany(1, 1)
			}
			l.RunFor(2 * time.Minute)
			s := l.status(0)
			if _, err := l.readOther(1); err != nil {
				t.Errorf("with %d of %d MiB on the disk, a read of the first event gives: %v", (s.DiskTotal-s.DiskFree)>>20, size>>20, err)
			}
		})
	}
}

// The busy topic expires many times over, so the quiet one's events live on in extracts.
func TestAQuietTopicOutlivesTheBusyOneBesideIt(t *testing.T) {
	t.Parallel()
	const rounds, size = 40, 2 << 20
	for name, oneSend := range map[string]bool{"in sends of its own": false, "in the same sends": true} {
		t.Run(name, func(t *testing.T) {
			l := startTwoTopics(t, func(c *wire.Cluster) {
				c.Groups, c.Topics[1].RetentionBytes, c.Settings.CheckpointBytes = nil, size, 1<<20
			})
			quiet := []lane.Fields{{Lane: lane.ID{Topic: otherTopic}, Value: []byte("event")}}
			busy := slices.Repeat([]lane.Fields{{Lane: lane.ID{Topic: 1}, Value: []byte("event")}}, 5000)
			sends := [][]lane.Fields{quiet, busy}
			if oneSend {
				sends = [][]lane.Fields{slices.Concat(quiet, busy)}
			}
			for range rounds {
				for _, events := range sends {
					if _, _, err := l.producer.Add(nil, events); err != nil {
						t.Fatal(err)
					}
				}
				l.appendMany(1, 1)
				l.RunFor(time.Second)
			}
			l.Nodes[3].Kill()
			l.Nodes[3].Machine.Disk.Wipe()
			l.Restart(3)
			l.Await("a wiped broker has the extracts", time.Minute, func() bool { return l.status(3).Checkpoint > 0 && l.status(3).MissingBlocks == 0 })
			// One send is one batch, and each of these leaves 165 KB of hashes in an extract. They count only once disks are short.
			if _, err := l.readOther(rounds); err != nil {
				t.Errorf("a read of all the quiet topic's events gives: %v", err)
			}
		})
	}
}

// supplyingNothing is the network of a hostile member, which answers no pull.
type supplyingNothing struct{ transport.Network }

func (n supplyingNothing) Serve(l loop.Loop, ch transport.Channel, open transport.Opener) {
	if ch.Name != pull.Channel.Name && ch.Name != pull.HistoryChannel.Name {
		n.Network.Serve(l, ch, open)
	}
}

// emptyStream sends empty bundles to just enough members to have them ordered.
type emptyStream struct {
	l              *loaded
	core           *client.Client
	id             wire.StreamID
	conns          map[wire.Seat]transport.Conn
	to             []wire.Seat
	next, executed uint64
}

func (s *emptyStream) dial(to transport.Target) {
	s.core.Network.Dial(s.core.Loop, channel.Stream, to, func(c transport.Conn) transport.Handler {
		transport.Send(c, &wire.ToIntake{Stream: uint64(s.id)})
		s.conns[wire.Seat(to.Member)] = c
		moved := false
		return transport.Handler{Receive: transport.Decoding(func(m *wire.ToRelay, _ []byte) (func(), error) {
			return func() {
				if n := len(m.Bundles); n > 0 {
					s.executed = max(s.executed, m.Bundles[n-1].Number+1)
				}
				if store := m.Status.GetStore(); store != "" && !moved {
					moved = true
					s.dial(transport.Target{Member: to.Member, Address: store})
				}
				if from := m.Status.GetResend(); m.Status != nil && m.Status.Resend != nil && !m.Status.CarryOn {
					for n := max(from, s.executed); n < s.next; n++ {
						c.Send(nil, batchtest.Bundle(s.l.Keys.Cluster, s.core.Credential, s.id, n).Bytes)
					}
				}
			}, nil
		})}
	}, func(error) {})
}

func (s *emptyStream) send(count int) {
	for ; count > 0 && s.next < s.executed+200; count, s.next = count-1, s.next+1 {
		b := batchtest.Bundle(s.l.Keys.Cluster, s.core.Credential, s.id, s.next)
		for _, member := range s.to {
			s.conns[member].Send(nil, b.Bytes)
		}
	}
}

// A hostile member's relays send 112-byte bundles, within its budget of signatures, and leave out f honest
// members of each stream. Those must pull them, and an honest member with S stores answers another only
// 12,800/S pulls a second.
func TestEmptyBundlesThatRelaysWithholdDelayNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("it orders hundreds of thousands of bundles")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		members, stores int
		withhold        bool
		same            bool // members are left out of every stream
	}{
		"withheld without stores":    {4, 0, true, false},
		"sent to all with stores":    {4, 6, false, false},
		"withheld with stores":       {4, 6, true, false},
		"withheld from two of seven": {7, 6, true, false},
		"always withheld from one":   {4, 6, true, true},
		"the same with most stores":  {4, identity.MaxStores, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			faulty := (c.members - 1) / 3
			honest := c.members - faulty
			l := startLoadedWith(t, c.members, func(config *wire.Cluster) {
				config.Settings = &wire.Settings{RetentionAge: int64(time.Hour), RetentionBytes: 1 << 40}
				identitytest.Stores(c.stores)(config)
			})
			silent := func(cfg *broker.Config) { cfg.Network = supplyingNothing{cfg.Network} }
			for id := wire.Seat(honest); int(id) < c.members; id++ {
				l.Nodes[id].Kill()
				l.Restart(id, silent)
				for k, p := range l.Nodes[id].Stores {
					p.Kill()
					l.RestartStore(id, k, silent)
				}
				l.Await("all vote", 10*time.Second, l.AllVoting)
			}
			l.RunFor(3 * time.Second)

			var streams []*emptyStream
			for i := range 2 * honest {
				core, _ := l.Client(wire.MemberID(honest+i%faulty), identity.Relay)
				open := &wire.OpenStream{Address: fmt.Sprintf("hostile-%d:7400", i), Key: core.Credential.Peer.Key[:]}
				s := &emptyStream{l: l, core: core, conns: map[wire.Seat]transport.Conn{}}
				s.id = wire.StreamID(l.request(core, &wire.Request{Op: &wire.Request_OpenStream{OpenStream: open}}, time.Second).GetStream().GetId())
				for id := range c.members {
					if leftOut := id < honest && (!c.same && (id+i)%honest < faulty || c.same && id < faulty); !leftOut || !c.withhold {
						s.to = append(s.to, wire.Seat(id))
						s.dial(channel.Stream.ServersOf(l.Keys.Cluster, wire.MemberID(id))[0])
					}
				}
				streams = append(streams, s)
			}
			l.RunFor(time.Second)
			for _, s := range streams {
				loop.Every(s.core.Loop, 4*time.Millisecond, func() { s.send(20) }) // about 3 MB a second from a member
			}
			for start := l.Elapsed(); l.Elapsed()-start < 5*time.Second; l.RunFor(250 * time.Millisecond) {
				if sent := l.Elapsed(); !l.append(1000, 3*time.Second) {
					s := l.status(0)
					t.Fatalf("%v into the flood, an honest append is not acknowledged in 3 s. An honest broker has executed %d of %d blocks",
						(sent - start).Round(time.Millisecond), s.Executed, s.Height)
				}
			}
			height := l.status(honest - 1).Executed
			if !l.RunUntil(time.Second, func() bool { return l.status(0).Executed >= height && l.status(0).MissingBlocks == 0 }) {
				t.Errorf("a broker that is left out has executed %d of %d blocks, and lacks %d", l.status(0).Executed, height, l.status(0).MissingBlocks)
			}
		})
	}
}
