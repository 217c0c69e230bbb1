package state_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/known"
)

// emitter is the group's only worker. Lanes 0 and 1 have three events each, and its results go to lane 9.
type emitter struct {
	*statetest.Log
	*statetest.Producer
	worker uint64
}

func newEmitter() *emitter {
	l := newLog()
	for range 3 {
		l.Append(event(0, "in"), event(1, "in"))
	}
	p := l.OpenProducerAs(l.Keys.Credential(1, identity.Producer|identity.Worker), "")
	join := &wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: &wire.Join{Group: identitytest.Group}}}
	return &emitter{l, p, l.Do(p.Credential, &wire.Request{Op: &wire.Request_Group{Group: join}}).GetGroup().GetWorker()}
}

type parts struct {
	*wire.Commit
	Emission *wire.Emission
}

// commit is of the same offsets in both lanes, with one result for the first.
func (e *emitter) commit(from, to uint64, edits ...func(parts)) *wire.Request {
	topic := uint32(identitytest.TopicID)
	c := parts{&wire.Commit{Worker: e.worker}, &wire.Emission{
		Session: uint64(e.Session), Group: identitytest.Group, Topic: topic, From: []uint64{from, from}, Results: []uint32{1, 0},
	}}
	voucher := &wire.Voucher{Group: identitytest.Group, Worker: e.worker, WorkerKey: e.Credential.Peer.Key[:], Topic: topic}
	for number := range uint32(2) {
		c.Lanes = append(c.Lanes, &wire.LaneCommit{Lane: number, Epoch: 1, Offset: to})
		voucher.Ranges = append(voucher.Ranges, &wire.VouchedRange{Lane: number, Epoch: 1, To: 3})
	}
	for broker := range wire.Seat(3) {
		c.Vouchers = append(c.Vouchers, e.Keys.Notary(broker).Sign(identity.DomainVoucher, voucher))
	}
	for _, edit := range edits {
		edit(c)
	}
	c.Commit.Emission = wire.Encode(c.Emission)
	return &wire.Request{Op: &wire.Request_Group{Group: &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: c.Commit}}}}
}

func (e *emitter) emit(commit *wire.Request) *state.Outcome {
	return e.carry(e.Producer, e.Sign(e.Credential, commit).Signed)
}

func (e *emitter) carry(p *statetest.Producer, commit *wire.SignedRequest) *state.Outcome {
	p.Trailer, p.Acked = &batch.Trailer{Commit: wire.Encode(commit)}, p.Sequence
	return e.Send(p.Next(event(9, "out")))
}

func commitsIn(out *state.Outcome) int {
	return len(slices.DeleteFunc(slices.Clone(out.Records), func(r *wire.GroupRecord) bool { return r.Kind != wire.GroupRecord_COMMIT }))
}

func wantBoth(t *testing.T, out *state.Outcome, offset uint64) {
	t.Helper()
	if wantOffsets(t, results(t, out)[0], offset); commitsIn(out) != 2 {
		t.Fatalf("the result was appended with the records %v", out.Records)
	}
}

func wantNeither(t *testing.T, out *state.Outcome, code wire.Refusal_Code) []*wire.LaneVerdict {
	t.Helper()
	result := results(t, out)[0]
	if wantRefusal(t, result.Refusal, code); commitsIn(out) > 0 || len(out.Runs()) > 0 {
		t.Fatalf("a batch that was refused left the records %v and the runs %v", out.Records, out.Runs())
	}
	return result.Commit.GetLanes()
}

func TestResultsAndTheirCommitTakeEffectTogetherOrNotAtAll(t *testing.T) {
	for name, spoil := range map[string]func(parts){
		"one lane of another epoch": func(c parts) { c.Lanes[1].Epoch++ },
		"one lane past its end":     func(c parts) { c.Lanes[1].Offset = 4 },
		"a start past the commit":   func(c parts) { c.Emission.From[1] = 1 },
		"a lane that stands still":  func(c parts) { c.Lanes[0].Offset = 0 },
		"too few vouchers":          func(c parts) { c.Vouchers = c.Vouchers[:2] },
		"a forged voucher":          func(c parts) { c.Vouchers[2].Broker = 3 },
		"another session":           func(c parts) { c.Emission.Session++ },
		"another worker":            func(c parts) { c.Worker++ },
		"another group":             func(c parts) { c.Emission.Group = "other" },
		"another topic":             func(c parts) { c.Emission.Topic++ },
		"a topic more":              func(c parts) { c.Emission.MoreTopics = []byte{1} },
		"a result of no lane":       func(c parts) { c.Emission.Results[0] = 0 },
		"a missing start":           func(c parts) { c.Emission.From = c.Emission.From[:1] },
		"no emission":               func(c parts) { c.Emission.Reset() },
	} {
		t.Run(name, func(t *testing.T) {
			e := newEmitter()
			wantNeither(t, e.emit(e.commit(0, 2, spoil)), wire.Refusal_COMMIT_TURNED_BACK)
			wantBoth(t, e.emit(e.commit(0, 2)), 0)
		})
	}
}

func TestACommitWithResultsMayNotOverlapAnother(t *testing.T) {
	e := newEmitter()
	wantBoth(t, e.emit(e.commit(0, 2)), 0)
	for _, to := range []uint64{1, 2, 3} {
		if v := wantNeither(t, e.emit(e.commit(0, to)), wire.Refusal_COMMIT_TURNED_BACK)[0]; v.Code != wire.LaneVerdict_WRONG_START || v.From != 2 {
			t.Errorf("a commit from 0 to %d got %v", to, v)
		}
	}
	wantBoth(t, e.emit(e.commit(2, 3)), 1)
}

func TestACommitThatIsTakenFromItsBatchCountsForNothing(t *testing.T) {
	e := newEmitter()
	wantRefusal(t, e.Do(e.Credential, e.commit(0, 2)).Refusal, wire.Refusal_INVALID)
	thief := e.OpenProducer(2, "")
	for _, session := range []wire.SessionID{e.Session, thief.Session} {
		commit := e.Sign(e.Credential, e.commit(0, 2, func(c parts) { c.Emission.Session = uint64(session) }))
		wantNeither(t, e.carry(thief, commit.Signed), wire.Refusal_COMMIT_TURNED_BACK)
	}
	forged := e.Sign(e.Credential, e.commit(0, 2)).Signed
	forged.Signature[0]++
	wantNeither(t, e.carry(e.Producer, forged), wire.Refusal_COMMIT_TURNED_BACK)
	wantBoth(t, e.emit(e.commit(0, 2)), 0)
}

func TestATopicWithASourceTakesOnlyThatGroupsResults(t *testing.T) {
	e := newEmitter()
	e.Execute(nil, e.Change(func(c *wire.Cluster) { c.Topics[0].OnlyFrom = []byte(identitytest.Group) })...)
	wantNeither(t, e.Append(event(9, "plain")), wire.Refusal_DENIED)
	wantNeither(t, e.carry(e.Producer, &wire.SignedRequest{Body: []byte{1}}), wire.Refusal_COMMIT_TURNED_BACK)
	wantBoth(t, e.emit(e.commit(0, 1)), 0)

	e.Execute(nil, e.Change(func(c *wire.Cluster) { c.Topics[0].OnlyFrom = []byte("other") })...)
	wantNeither(t, e.emit(e.commit(1, 2, func(c parts) { c.Emission.Group = "other" })), wire.Refusal_COMMIT_TURNED_BACK)
	wantNeither(t, e.emit(e.commit(1, 2)), wire.Refusal_DENIED)
}

// One broker may have opened it before the change, and another after.
func TestACommitIsJudgedByTheKeysInForceWhenItIsExecuted(t *testing.T) {
	e := newEmitter()
	e.Trailer = &batch.Trailer{Commit: wire.Encode(e.Sign(e.Credential, e.commit(0, 1)).Signed)}
	bundles := e.Bundles([]*batch.Batch{e.Next(event(9, "out"))})
	bundles[0].OpenCommits(identitytest.Changed(e.Keys.Cluster, func(c *wire.Cluster) { c.Members[1].Ca = identitytest.New(4, 2).Authority(1).Certificate }))
	wantBoth(t, e.Execute(bundles), 0)
}

// heldEmitter's topic is far past its size.
func heldEmitter() *emitter {
	e := newEmitter()
	e.Execute(nil, e.Change(func(c *wire.Cluster) { threeTopics(c); retain(time.Hour, megabyte, 1000)(c) })...)
	appendLarge(e.Log, 60)
	return e
}

func (e *emitter) emitOnShortDisks(from, to uint64, result string) *state.Outcome {
	short := func(r *wire.Report) { r.BundleBytes = megabyte }
	e.Trailer = &batch.Trailer{Commit: wire.Encode(e.Sign(e.Credential, e.commit(from, to)).Signed)}
	bundles := e.Bundles([]*batch.Batch{e.Next(event(9, result))})
	return e.Machine.Execute(decideReporting(e.Log, 5, short, []batch.Ref{bundles[0].Ref}), bundles)
}

func TestAGroupCanDrainAHeldTopicThatItEmitsTo(t *testing.T) {
	wantBoth(t, heldEmitter().emitOnShortDisks(0, 3, "out"), 0)
}

func commitsAfterAHugeResult(t *testing.T) int {
	e, huge := heldEmitter(), strings.Repeat("x", 500_000)
	wantBoth(t, e.emitOnShortDisks(0, 1, huge), 0)
	restart(t, e.Log)
	return commitsIn(e.emitOnShortDisks(1, 2, huge))
}

func TestResultsAddOnlySoMuchToAHeldTopic(t *testing.T) {
	if commitsAfterAHugeResult(t) > 0 {
		t.Error("a second huge result went in")
	}
}

func TestAGroupGoesOnThoughItsResultsOutgrowTheRoomForThem(t *testing.T) {
	known.Bug(t)
	if commitsAfterAHugeResult(t) == 0 {
		t.Error("it waits")
	}
}
