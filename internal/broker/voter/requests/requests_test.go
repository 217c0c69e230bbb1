package requests_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/broker/voter/requests"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/host/transport"
	"github.com/tallyway/tallylog/internal/lab/simhost"
	"github.com/tallyway/tallylog/internal/protocol/channel"
)

// rig is seven real fronts, and in place of agreement a list of what they were given.
type rig struct {
	*simhost.World
	keys        *identitytest.Keys
	brokers     []*broker
	submitted   []*identity.Request
	latest      map[identity.RequestID]*identity.Request // as each was last signed
	accusations int
	words       string // that brokers give beside a result
}

type broker struct {
	*simhost.Process
	front   *requests.Server
	changes []*wire.MembersChange
	trust   *identity.Trust
	notary  *identity.Notary
	calls   map[wire.MemberID]int
	step    time.Duration // of its steady time
}

func wallOf(l loop.Loop) func() int64 { return func() int64 { return l.Wall().UnixNano() } }

func newRig(edits ...func(*wire.Cluster)) *rig {
	r := &rig{World: simhost.New(1), keys: identitytest.New(7, 1, edits...).Cheap(), latest: map[identity.RequestID]*identity.Request{}}
	for id := range wire.MemberID(7) {
		b := &broker{trust: identity.NewTrust(r.keys.Cluster), notary: r.keys.Notary(wire.Seat(id)), calls: map[wire.MemberID]int{}}
		b.Process = r.Machine(r.keys.Cluster.Member(id).Address).Start(b.trust, r.keys.Credential(id, identity.Broker))
		b.front = requests.New(requests.Config{
			MembersChanges: func() []*wire.MembersChange { return b.changes },
			Loop:           b.Loop, Network: b.Network, Trust: b.trust, Steady: func() int64 { return wallOf(b.Loop)() + int64(b.step) },
			Submit: func(request *identity.Request) {
				if b.calls[request.Peer.Member]++; r.latest[request.ID] == nil {
					r.submitted = append(r.submitted, request)
				}
				r.latest[request.ID] = request
			},
			Status:  func() *wire.BrokerStatus { return &wire.BrokerStatus{State: wire.BrokerStatus_VOTING, Broker: 99} },
			Accused: func(wire.MemberID, *wire.Evidence) { r.accusations++ },
		})
		r.brokers = append(r.brokers, b)
	}
	return r
}

func (r *rig) client() (*client.Client, *simhost.Machine) {
	trust, credential := identity.NewTrust(r.keys.Cluster), r.keys.Credential(0, identity.Admin)
	p := r.Machine("client").Start(trust, credential)
	return client.New(client.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Credential: credential}), p.Machine
}

// execute has some brokers answer the latest request.
func (r *rig) execute(result *wire.Result, brokers ...int) {
	request := r.submitted[len(r.submitted)-1]
	result.Request = request.ID[:]
	leaf := wire.Encode(result)
	tree := proof.NewTree([]proof.Hash{proof.Sum(proof.KindResult, leaf), {}})
	root := tree.Root()
	outcome := &state.Outcome{Answers: []state.Answer{{Request: request.ID, Member: request.Peer.Member, Leaf: leaf, Path: tree.Path(0), Reason: r.words}}}
	for _, id := range brokers {
		b := r.brokers[id]
		b.front.Executed(&state.Executed{Outcome: outcome, Signed: b.notary.Sign(identity.DomainRoot, &wire.Root{Tree: root[:]})})
	}
	r.RunFor(100 * time.Millisecond)
}

type outcome struct {
	calls  int
	result *wire.Result
	err    error
}

func (r *rig) submit(c *client.Client) *outcome {
	o := &outcome{}
	c.Submit(&wire.Request{}, 5*time.Second, func(result *wire.Result, err error) { *o = outcome{o.calls + 1, result, err} })
	r.RunFor(100 * time.Millisecond)
	return o
}

func session(id uint64) *wire.Result {
	return &wire.Result{Value: &wire.Result_Producer{Producer: &wire.OpenedProducer{Session: id}}}
}

func TestResultNeedsEnoughMatchingSignedAnswers(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	o := r.submit(c)
	r.brokers[2].notary = r.brokers[0].notary
	r.execute(session(666), 0, 1, 2)
	if r.execute(session(1), 3, 4); o.calls > 0 {
		t.Fatalf("believed %v, %v", o.result, o.err)
	}
	if r.execute(session(1), 5, 6); o.calls != 1 || o.result.GetProducer().GetSession() != 1 {
		t.Errorf("got %+v", o)
	}
}

func TestRefusalBecomesAnError(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	o := r.submit(c)
	r.execute(&wire.Result{Refusal: &wire.Refusal{Code: wire.Refusal_FENCED, Reason: "too late"}}, 0, 1, 2)
	if !errors.Is(o.err, client.ErrRefused) || !errors.Is(o.err, client.ErrFenced) || errors.Is(o.err, client.ErrDenied) || o.result != nil {
		t.Errorf("got %+v", o)
	}
}

func TestResultLostWithItsConnectionIsFetchedAgain(t *testing.T) {
	r := newRig()
	c, machine := r.client()
	o := r.submit(c)
	r.Partition(machine)
	machine.Reset(1)
	r.execute(session(1), 0, 1, 2)
	r.Heal()
	if r.RunFor(2 * time.Second); o.result == nil || len(r.submitted) != 1 {
		t.Errorf("got %+v after %d requests", o, len(r.submitted))
	}
}

func TestFailureSaysWhetherTheRequestWasSent(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	sent := r.submit(c)
	for _, b := range r.brokers[:3] {
		b.Kill()
	}
	c, _ = r.client()
	unsent := r.submit(c)
	r.RunFor(5 * time.Second)
	if !errors.Is(sent.err, client.ErrUnknown) || errors.Is(sent.err, client.ErrRefused) {
		t.Errorf("sent: %v", sent.err)
	}
	if !errors.Is(unsent.err, client.ErrRefused) || !strings.Contains(unsent.err.Error(), "broker 2") || len(r.submitted) != 1 {
		t.Errorf("unsent: %v", unsent.err)
	}
}

func TestBannedClientIsToldSoWithoutWaitingForItsDeadline(t *testing.T) {
	r := newRig()
	for _, b := range r.brokers[2:] {
		b.trust.Set(identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) { c.Members[0].Banned = true }))
	}
	c, _ := r.client()
	o := r.submit(c)
	if r.RunFor(time.Second); !errors.Is(o.err, client.ErrRefused) || !errors.Is(o.err, client.ErrDenied) || !strings.Contains(o.err.Error(), "banned") {
		t.Errorf("got %+v", o)
	}
}

func TestCloseFailsPendingAndLaterCallsOnce(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	pending := r.submit(c)
	c.Close()
	c.Close()
	later := r.submit(c)
	r.RunFor(time.Minute)
	for o, want := range map[*outcome]error{pending: client.ErrUnknown, later: client.ErrRefused} {
		if o.calls != 1 || !errors.Is(o.err, want) || !errors.Is(o.err, client.ErrClosed) {
			t.Errorf("got %+v, want %v", o, want)
		}
	}
}

func TestExpiryIgnoresTheClocksOfTheClientAndOfLiars(t *testing.T) {
	r := newRig()
	c, machine := r.client()
	machine.Skew, r.brokers[0].Machine.Skew, r.brokers[1].Machine.Skew = 24*time.Hour, time.Hour, time.Hour
	r.submit(c)
	if life := time.Unix(0, r.submitted[0].Body.Expires).Sub(r.Now()); life.Round(time.Second) != control.Lifetime {
		t.Errorf("the request lives for %v", life)
	}
}

func TestClientFollowsANewConfigurationUnaided(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	c.Connect()
	r.RunFor(time.Second)
	next := identitytest.Changed(r.keys.Cluster, func(c *wire.Cluster) { c.Members[6].Address = "elsewhere:1" })
	for _, b := range r.brokers {
		b.trust.Set(next)
		b.front.Executed(&state.Executed{Outcome: &state.Outcome{}})
	}
	r.RunFor(time.Second)
	r.execute(&wire.Result{Value: &wire.Result_Cluster{Cluster: &wire.ClusterInfo{Cluster: next.Config}}}, 0, 1, 2)
	if got := c.Target(6).Address; got != "elsewhere:1" || len(r.submitted) != 1 {
		t.Errorf("broker 6 is at %s after %d requests", got, len(r.submitted))
	}
}

func TestClientFollowsChangesOfMostKeysAndAddressesByTheirApprovals(t *testing.T) {
	r, fresh := newRig(), identitytest.New(7, 2).Cheap()
	replace := func(c *identity.Cluster, ids ...int) *identity.Cluster {
		return identitytest.Changed(c, func(config *wire.Cluster) {
			for _, id := range ids {
				config.Members[id] = proto.CloneOf(fresh.Cluster.Config.Members[id])
				config.Members[id].Address = fmt.Sprint("moved:", id)
			}
		})
	}
	second := replace(r.keys.Cluster, 3, 4, 5, 6)
	third := identitytest.Changed(second, func(c *wire.Cluster) { c.Members[2].Address, c.Members[6].Address = "moved:2", "broker-6:7400" })
	admin := func(keys *identitytest.Keys, m wire.MemberID) *identity.Credential {
		return keys.Credential(m, identity.Admin)
	}
	proofs := []*wire.MembersChange{
		r.approved(t, second, r.keys, admin(r.keys, 0), admin(r.keys, 1), admin(r.keys, 2), admin(r.keys, 3), admin(r.keys, 4)),
		r.approved(t, third, fresh, admin(r.keys, 0), admin(fresh, 3), admin(fresh, 4), admin(fresh, 5), admin(fresh, 6)),
	}
	forged := r.approved(t, replace(r.keys.Cluster, 2), r.keys, admin(r.keys, 1), admin(r.keys, 1), admin(fresh, 2), admin(fresh, 3), admin(fresh, 4))

	// Only a liar and broker 6, under a CA that the client has never seen, are in reach.
	r.brokers[1].changes = []*wire.MembersChange{forged}
	for _, id := range []int{0, 2, 3, 4, 5, 6} {
		r.brokers[id].Kill()
	}
	trust := identity.NewTrust(third)
	p := r.brokers[6].Machine.Start(trust, fresh.Credential(6, identity.Broker))
	requests.New(requests.Config{Loop: p.Loop, Network: p.Network, Trust: trust, Steady: wallOf(p.Loop), MembersChanges: func() []*wire.MembersChange { return proofs }})

	c, _ := r.client()
	c.Connect()
	if r.RunFor(5 * time.Second); !proto.Equal(c.Trust.Cluster().Config, third.Config) {
		t.Errorf("the client knows version %d", c.Trust.Cluster().Version())
	}
}

// approved returns a proposal of the first admin's, with approvals by the rest and
// the ACCEPTs of brokers 0 to 4, of which the last two have the signers' keys.
func (r *rig) approved(t *testing.T, next *identity.Cluster, signers *identitytest.Keys, admins ...*identity.Credential) *wire.MembersChange {
	change := &wire.MembersChange{Version: next.Version()}
	body := &wire.Request{Op: &wire.Request_Propose{Propose: &wire.Propose{Next: next.Config}}}
	for i, admin := range admins {
		request, err := admin.SignRequest(r.keys.Cluster, body)
		if err != nil {
			t.Fatal(err)
		}
		if i > 0 {
			change.Approvals = append(change.Approvals, request.Signed)
			continue
		}
		change.Proposal, body = request.Signed, &wire.Request{Op: &wire.Request_Approve{Approve: &wire.Approve{Proposal: request.ID[:]}}}
	}
	change.Header = wire.Encode(&wire.BlockHeader{NextRoster: body.GetApprove().Proposal})
	block := proof.Sum(proof.KindHeader, change.Header)
	for broker := range wire.Seat(5) {
		keys := signers
		if broker < 3 {
			keys = r.keys
		}
		change.Confirmations = append(change.Confirmations, keys.NotaryIn(next, broker).Sign(identity.DomainVote, &wire.Vote{Kind: wire.Vote_ACCEPT, Block: block[:]}))
	}
	return change
}

func TestStatusNamesDeadAndSilentBrokers(t *testing.T) {
	r := newRig()
	c, _ := r.client()
	c.Connect()
	r.RunFor(time.Second)
	r.brokers[1].Kill()
	r.brokers[4].Freeze()
	var got []*wire.BrokerStatus
	c.Status(time.Second, func(s []*wire.BrokerStatus) { got = s })
	if r.RunFor(2 * time.Second); len(got) != 7 {
		t.Fatalf("got %v", got)
	}
	for id, s := range got {
		if down := id == 1 || id == 4; int(s.Broker) != id || down != (s.State == wire.BrokerStatus_UNREACHABLE) || down != (s.Problem != "") {
			t.Errorf("broker %d: %v", id, s)
		}
	}
}

// raw keeps a bare link to broker 0, and counts how often it is closed.
func (r *rig) raw(credential *identity.Credential, closed *int) *transport.Link {
	p := r.Machine("raw").Start(identity.NewTrust(r.keys.Cluster), credential)
	link := transport.Keep(p.Loop, p.Network, channel.Request,
		func() transport.Target { return transport.Target{Address: r.brokers[0].Machine.Address} },
		func(transport.Conn) transport.Handler { return transport.Handler{Closed: func(error) { *closed++ }} })
	r.RunFor(100 * time.Millisecond)
	return link
}

func (r *rig) call(t testing.TB, author *identity.Credential) []byte {
	request, err := author.SignRequest(r.keys.Cluster, &wire.Request{})
	if err != nil {
		t.Fatal(err)
	}
	return wire.Encode(&wire.FrontCall{Call: &wire.FrontCall_Submit{Submit: request.Signed}})
}

func TestFloodSlowsOnlyItsOwnMember(t *testing.T) {
	r := newRig()
	flooder := r.keys.Credential(6, identity.Admin)
	link, head := r.raw(flooder, new(int)), r.call(t, flooder)
	loop.Every(r.brokers[6].Loop, time.Millisecond, func() {
		for i := 0; i < 50 && link.Conn().Queued() == 0; i++ {
			link.Conn().Send(head)
		}
	})
	r.RunFor(time.Second)
	c, _ := r.client()
	r.submit(c)
	if calls := r.brokers[0].calls; calls[0] != 1 || calls[6] < 5_000 || calls[6] > 15_000 {
		t.Errorf("calls by member: %v", calls)
	}
}

func TestRequestInAnothersNameEndsTheConnection(t *testing.T) {
	r, closed := newRig(), 0
	r.raw(r.keys.Credential(6, identity.Admin), &closed).Conn().Send(r.call(t, r.keys.Credential(0, identity.Admin)))
	if r.RunFor(time.Second); closed != 1 || len(r.submitted) > 0 {
		t.Errorf("closed %d times, submitted %d", closed, len(r.submitted))
	}
}

func FuzzCall(f *testing.F) {
	r := newRig()
	author := r.keys.Credential(0, identity.Admin)
	link := r.raw(author, new(int))
	f.Add(r.call(f, author))
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, head []byte) {
		link.Conn().Send(head)
		if r.RunFor(time.Second); link.Conn() == nil || len(r.submitted) > 1 {
			t.Errorf("link: %v; submitted: %v", link.Err(), r.submitted)
		}
	})
}

func FuzzReply(f *testing.F) {
	f.Add(wire.Encode(&wire.FrontReply{Clock: -1, Version: 9, Asked: 1, Status: &wire.BrokerStatus{}}))
	f.Add(wire.Encode(&wire.FrontReply{Result: &wire.Proven{Leaf: wire.Encode(session(666))}}))
	f.Fuzz(func(t *testing.T, head []byte) {
		r := newRig()
		for _, liar := range r.brokers[:2] {
			liar.Network.Serve(liar.Loop, channel.Request, func(c transport.Conn) transport.Handler {
				c.Send(head)
				return transport.Handler{Receive: func(transport.Frame) (func(), error) { return func() { c.Send(head) }, nil }}
			})
		}
		c, _ := r.client()
		o := r.submit(c)
		if r.execute(session(1), 4, 5, 6); o.result.GetProducer().GetSession() != 1 {
			t.Errorf("got %+v", o)
		}
	})
}
