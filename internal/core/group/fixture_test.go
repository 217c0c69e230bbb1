package group

import (
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

const blockPeriod = 100 * time.Millisecond

// ends stands in for the topic.
type ends []uint64

func (ends) Start(lane.ID) uint64    { return 0 }
func (e ends) End(id lane.ID) uint64 { return e[id.Number] }

// fixture drives one Groups, of seven members and one group, a block at a time.
type fixture struct {
	tb       testing.TB
	keys     *identitytest.Keys
	notaries []*identity.Notary
	groups   *Groups
	env      Env
	ends     ends
	view     Workers
	records  []*wire.GroupRecord
	stalls   []Stall
	peers    map[wire.MemberID]identity.Peer
}

// client is a worker, as far as the group can tell.
type client struct {
	id   uint64
	peer identity.Peer
}

func newFixture(tb testing.TB, lanes int, edits ...func(*wire.Cluster)) *fixture {
	edits = append(edits, func(c *wire.Cluster) { c.Topics[0].Lanes = uint32(lanes) })
	f := &fixture{
		tb: tb, keys: identitytest.New(7, 1, edits...).Cheap(), groups: New(), ends: make(ends, lanes),
		peers: map[wire.MemberID]identity.Peer{},
	}
	for broker := range wire.MemberID(7) {
		f.notaries = append(f.notaries, f.keys.Notary(wire.Seat(broker)))
	}
	start := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	f.env = Env{Cluster: f.keys.Cluster, Height: 1, Time: start.UnixNano(), Settled: start.UnixNano(), Steady: start.UnixNano(), Lanes: f.ends}
	f.env.Checkpoints = func(wire.TopicID) []*wire.RetentionMark { return nil }
	f.block()
	return f
}

func (f *fixture) config() *wire.Group { return f.env.Cluster.Group(identitytest.Group) }

func (f *fixture) lanes() []*wire.GroupLaneState { return f.groups.named(identitytest.Group).Lanes }

// block ends the block in hand, and returns its records.
func (f *fixture) block() []*wire.GroupRecord {
	changes := f.groups.EndBlock(f.env)
	f.view, f.records, f.stalls = changes.Workers, append(f.records, changes.Records...), append(f.stalls, changes.Stalls...)
	f.env.Height++
	f.env.Time += int64(blockPeriod)
	f.env.Settled, f.env.Steady = f.env.Time, f.env.Time
	f.env.Elapsed += int64(blockPeriod)
	return changes.Records
}

func (f *fixture) wait(d time.Duration) {
	for range d / blockPeriod {
		f.block()
	}
}

func (f *fixture) execute(peer identity.Peer, op *wire.GroupRequest) (*wire.GroupResult, *wire.Refusal) {
	body := &wire.Request{Op: &wire.Request_Group{Group: op}}
	signed := &wire.SignedRequest{Body: wire.Encode(body), Signature: []byte("signature")}
	return f.groups.Execute(f.env, &identity.Request{Peer: peer, Body: body, Signed: signed})
}

// peer returns the one worker certificate that a member's workers share.
func (f *fixture) peer(member wire.MemberID) identity.Peer {
	if _, issued := f.peers[member]; !issued {
		f.peers[member] = f.keys.Credential(member, identity.Worker).Peer
	}
	return f.peers[member]
}

func (f *fixture) tryJoin(peer identity.Peer) (*client, *wire.Refusal) {
	result, refusal := f.execute(peer, &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}})
	return &client{result.GetWorker(), peer}, refusal
}

func (f *fixture) join(member wire.MemberID) *client {
	f.tb.Helper()
	c, refusal := f.tryJoin(f.peer(member))
	if refusal != nil {
		f.tb.Fatalf("join: %v", refusal)
	}
	return c
}

func (f *fixture) grants(c *client) []*wire.Grant {
	if w, live := f.view.Get(wire.WorkerID(c.id)); live {
		return w.Assignment.Grants
	}
	return nil
}

func (f *fixture) voucher(c *client, ranges ...*wire.VouchedRange) *wire.Voucher {
	return &wire.Voucher{Group: identitytest.Group, Worker: c.id, WorkerKey: c.peer.Key[:], Ranges: ranges, Topic: f.env.Cluster.VouchedTopic(identitytest.Group)}
}

func (f *fixture) sign(voucher *wire.Voucher, brokers ...wire.MemberID) (signed []*wire.Signed) {
	for _, broker := range brokers {
		signed = append(signed, f.notaries[broker].Sign(DomainVoucher, voucher))
	}
	return signed
}

// vouched returns a commit with all the vouchers that it could need.
func (f *fixture) vouched(c *client, lanes ...*wire.LaneCommit) *wire.Commit {
	voucher := f.voucher(c)
	for _, l := range lanes {
		voucher.Ranges = append(voucher.Ranges, &wire.VouchedRange{Lane: l.Lane, Epoch: l.Epoch, To: l.Offset})
	}
	return &wire.Commit{Worker: c.id, Lanes: lanes, Vouchers: f.sign(voucher, 0, 1, 2)}
}

func (f *fixture) commit(c *client, commit *wire.Commit) (*wire.GroupResult, *wire.Refusal) {
	return f.execute(c.peer, &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: commit}})
}

func (f *fixture) silence(peer identity.Peer, at int64, workers ...uint64) *wire.Refusal {
	_, refusal := f.execute(peer, &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Time: at, Workers: workers}}})
	return refusal
}

func (f *fixture) broker(member wire.MemberID) identity.Peer {
	return identity.Peer{Member: member, Roles: identity.Broker}
}

func (f *fixture) expire(c *client) {
	for broker := range wire.MemberID(5) {
		f.silence(f.broker(broker), f.env.Time, c.id)
	}
}

// callUnheard has that many brokers say that they have not heard some workers lately.
func (f *fixture) callUnheard(brokers wire.MemberID, workers ...*client) {
	statement := &wire.Silence{Time: f.env.Time}
	for _, c := range workers {
		statement.Unheard = append(statement.Unheard, wire.PackIDs(c.id)...)
	}
	for broker := range brokers {
		f.execute(f.broker(broker), &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: statement}})
	}
}

func (f *fixture) describe() *wire.GroupInfo {
	f.tb.Helper()
	describe := &wire.GroupRequest_Describe{Describe: &wire.DescribeGroup{Group: identitytest.Group}}
	result, refusal := f.execute(f.peer(0), &wire.GroupRequest{Op: describe})
	if refusal != nil {
		f.tb.Fatalf("describe: %v", refusal)
	}
	return result.Info
}

// moves counts the recorded moves with a cause.
func (f *fixture) moves(cause wire.Cause) int {
	return quorum.Count(f.records, func(r *wire.GroupRecord) bool { return r.Kind == wire.GroupRecord_MOVE && r.Cause == cause })
}
