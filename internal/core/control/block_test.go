package control_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/control/controltest"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestABundleIsOrderedOnlyByFiveDistinctBrokersAndOneHash(t *testing.T) {
	forged := batch.Ref{Stream: 1, Number: 1, Hash: proof.Hash{0xff}}
	for name, c := range map[string]struct {
		last func(*controltest.Chain) []*control.Report // beside four brokers that hold 0, 1 and 3
		want []batch.Ref
	}{
		"stops at a gap": {func(c *controltest.Chain) []*control.Report {
			return []*control.Report{c.Report(4, refs(0, 1, 2, 3)...)}
		}, refs(0, 1)},
		"another hash": {func(c *controltest.Chain) []*control.Report {
			return []*control.Report{c.Report(4, refs(0)[0], forged)}
		}, refs(0)},
		"one broker twice": {func(c *controltest.Chain) []*control.Report {
			return []*control.Report{c.Report(4), c.Report(0, refs(0, 1)...)}
		}, nil},
		"a liar's second report": {func(c *controltest.Chain) []*control.Report {
			return []*control.Report{c.Report(4, forged), c.Report(5, refs(0)...), c.Report(4, refs(1)...)}
		}, refs(0, 1)},
	} {
		t.Run(name, func(t *testing.T) {
			chain := newChain()
			block := chain.Block(append(chain.Reports(refs(0, 1, 3)...)[:4], c.last(chain)...))
			if err := chain.State.Check(block); err != nil {
				t.Fatal(err)
			}
			wantBundles(t, chain.State.Apply(block).Bundles, c.want)
		})
	}
}

func TestOnlyABlockOfItsParentsTermIsAheadAndOnlyUnderTheThirdRules(t *testing.T) {
	markAhead := func(b *wire.Block) { b.Ahead = true }
	for rules, allowed := range map[identity.Rules]bool{identity.SecondRules: false, identity.ThirdRules: true} {
		c := newChain(func(c *wire.Cluster) { c.Rules = uint32(rules) })
		first := c.State.NewBlock(c.State.Term()+1, c.Reports(), nil)
		if c.State.Check(first) != nil || c.State.Check(edited(c.State, first, markAhead)) == nil {
			t.Errorf("rules %d: a term's first block must pass, and only unmarked", rules)
		}
		if err := c.State.Check(edited(c.State, c.Block(c.Reports()), markAhead)); (err == nil) != allowed {
			t.Errorf("rules %d: got %v", rules, err)
		}
	}
}

func TestReplayedReportsOrderNothingTwice(t *testing.T) {
	c := newChain()
	old := c.Reports(refs(0, 1)...)
	c.State.Apply(c.Block(old))
	c.Advance(time.Second)
	wantBundles(t, c.Decide(refs(0, 1, 2)).Bundles, refs(2))
	if again := c.State.Apply(c.Block(old)); len(again.Bundles) > 0 || again.Time != c.Now {
		t.Errorf("old reports ordered %v and moved time by %d", again.Bundles, again.Time-c.Now)
	}
}

func TestTwoLyingClocksCannotMoveTime(t *testing.T) {
	for _, lie := range []int64{math.MaxInt64, math.MinInt64} {
		c := newChain()
		var lies []*control.Report
		for i, liar := range []wire.MemberID{5, 5, 6} {
			lies = append(lies, control.SignReport(c.Keys.Cluster, c.Keys.Notary(wire.Seat(liar)), &wire.Report{Height: uint64(i + 1), Clock: lie, Steady: lie}))
		}
		c.Advance(time.Second / 2)
		if got := c.State.Apply(c.Block(append(c.Reports()[:3], lies...))); got.Time != c.Now || got.Steady != c.Now {
			t.Errorf("clocks of %d moved time by %d, and steady time by %d", lie, got.Time-c.Now, got.Steady-c.Now)
		}
		c.Advance(time.Minute)
		if got := c.State.Apply(c.Block(append(c.Reports(), lies...))); got.Time != c.Now {
			t.Errorf("after an outage, clocks of %d moved time by %d", lie, got.Time-c.Now)
		} else if got.Elapsed != int64(2500*time.Millisecond) {
			t.Errorf("two long steps and half a second count as %v", time.Duration(got.Elapsed))
		}
	}
}

func TestInvalidBlocksFailTheirCheck(t *testing.T) {
	c := newChain()
	reader := c.Keys.Credential(0, identity.Reader)
	expiring := func(d time.Duration) *identity.Request {
		return c.Sign(reader, &wire.Request{Expires: c.Now + int64(d)})
	}
	executed, fresh := c.Ping(reader), c.Ping(reader)
	c.State.Apply(c.State.NewBlock(3, c.Reports(), []*identity.Request{executed}))
	restart(t, c)
	var flood []*identity.Request
	for range 129 {
		flood = append(flood, c.Ping(reader))
	}
	edited := func(edit func(*wire.Block)) *control.Block {
		var body wire.Block
		_ = wire.Decode(c.Block(c.Reports()).Bytes, &body)
		edit(&body)
		block, err := control.OpenBlock(c.State.Cluster(), wire.Encode(&body), nil)
		if err != nil {
			t.Fatal(err)
		}
		return block
	}
	huge := c.OpenStream(reader, string(bytes.Repeat([]byte("a"), control.MaxRequestBytes)))
	for name, test := range map[string]struct {
		block *control.Block
		want  error
	}{
		"old height":       {block: edited(func(b *wire.Block) { b.Height-- })},
		"later height":     {block: edited(func(b *wire.Block) { b.Height++ })},
		"other parent":     {block: edited(func(b *wire.Block) { b.Parent[0]++ })},
		"no parent":        {block: edited(func(b *wire.Block) { b.Parent = nil })},
		"other roster":     {block: edited(func(b *wire.Block) { b.NextRoster[0]++ })},
		"other era":        {block: edited(func(b *wire.Block) { b.Era++ })},
		"earlier term":     {block: c.State.NewBlock(2, c.Reports(), nil)},
		"four brokers":     {block: c.Block(append(c.Reports()[:4], c.Report(0)))},
		"replayed request": {c.Block(c.Reports(), executed), control.ErrUsed},
		"request twice":    {c.Block(c.Reports(), fresh, fresh), control.ErrUsed},
		"expired request":  {c.Block(c.Reports(), expiring(0)), control.ErrExpired},
		"lasting request":  {c.Block(c.Reports(), expiring(control.MaxLifetime+1)), control.ErrTooLate},
		"huge request":     {c.Block(c.Reports(), huge), control.ErrTooBig},
		"over a share":     {c.Block(c.Reports(), flood...), control.ErrBusy},
	} {
		if err := c.State.Check(test.block); err == nil || test.want != nil && !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}

func TestARequestIsRememberedUntilItExpiresAndNoLonger(t *testing.T) {
	c := newChain()
	request := c.Ping(c.Keys.Credential(0, identity.Reader))
	c.Decide(nil, request)
	for range 40 {
		c.Advance(control.Lifetime / 30)
		c.Decide(nil)
		if c.State.Check(c.Block(c.Reports(), request)) == nil {
			t.Fatalf("the request could be replayed at %v", time.Unix(0, c.Now))
		}
	}
	if used := c.State.Snapshot().Used; len(used) > 0 {
		t.Errorf("expired ids are kept: %v", used)
	}
}

func TestFastBlocksExpireNoRequest(t *testing.T) {
	c := newChain()
	request, reports := c.Ping(c.Keys.Credential(0, identity.Reader)), c.Reports()
	for range 10_000 {
		c.State.Apply(c.Block(reports))
	}
	if err := c.State.Check(c.Block(c.Reports(), request)); err != nil {
		t.Error(err)
	}
}

func TestCachedSignaturesCoverOnlyTheirOwnBytes(t *testing.T) {
	c, cache := newChain(), new(control.Cache)
	good := c.Block(c.Reports(refs(0)...), c.Ping(c.Keys.Credential(0, identity.Reader)))
	opened, err := control.OpenBlock(c.Keys.Cluster, good.Bytes, cache)
	if err != nil || opened.Hash != good.Hash || c.State.Check(opened) != nil {
		t.Fatalf("a good block did not open: %v", err)
	}
	for name, forge := range map[string]func(*wire.Block){
		"report's body":    func(b *wire.Block) { b.Reports[0].Body = c.Report(0).Signed.Body },
		"report's broker":  func(b *wire.Block) { b.Reports[0].Broker = 6 },
		"unknown broker":   func(b *wire.Block) { b.Reports[0].Broker = 7 },
		"request's body":   func(b *wire.Block) { b.Requests[0].Body = nil },
		"request's member": func(b *wire.Block) { b.Requests[0].Member = 1 },
		"unsigned request": func(b *wire.Block) { b.Requests[0].Signature = nil },
		"too many reports": func(b *wire.Block) { b.Reports = slices.Repeat(b.Reports, 6) },
	} {
		body := new(wire.Block)
		if err := proto.Unmarshal(good.Bytes, body); err != nil {
			t.Fatal(err)
		}
		forge(body)
		if _, err := control.OpenBlock(c.Keys.Cluster, wire.Encode(body), cache); err == nil {
			t.Errorf("a block with a forged %s opened", name)
		}
	}
}

func TestMalformedReportsDoNotOpen(t *testing.T) {
	keys, hash := newChain().Keys, make([]byte, proof.Size)
	for name, holdings := range map[string][]*wire.Holding{
		"short hash":  {{Stream: 1, Hashes: hash[1:]}},
		"no hash":     {{Stream: 1}},
		"wraps round": {{Stream: 1, First: math.MaxUint64, Hashes: hash}},
		"unsorted":    {{Stream: 2, Hashes: hash}, {Stream: 1, Hashes: hash}},
		"overlapping": {{Stream: 1, Hashes: hash}, {Stream: 1, Hashes: hash}},
		"too many":    {{Stream: 1, Hashes: bytes.Repeat(hash, control.MaxReportHashes+1)}},
	} {
		if _, err := control.OpenReport(keys.Cluster, keys.Notary(0).Sign(control.DomainReport, &wire.Report{Holdings: holdings})); err == nil {
			t.Errorf("a report opened: %s", name)
		}
	}
}

func TestFullStreamsCannotCrowdAnotherOutOfAReport(t *testing.T) {
	c := newChain()
	for _, stride := range []uint64{1, 2} {
		var held []batch.Ref
		for stream := range wire.StreamID(16) {
			for number := uint64(0); number < control.Window; number += stride {
				held = append(held, batch.Ref{Stream: stream + 1, Number: number})
			}
		}
		for number := range uint64(20) {
			held = append(held, batch.Ref{Stream: 99, Number: number})
		}
		report, err := control.OpenReport(c.Keys.Cluster, c.Report(0, held...).Signed)
		if err != nil {
			t.Fatal(err)
		}
		if last := report.Body.Holdings[len(report.Body.Holdings)-1]; last.Stream != 99 || len(last.Hashes) != 20*proof.Size {
			t.Errorf("the modest stream has %d bundles in the report", len(last.Hashes)/proof.Size)
		}
	}
}

func TestAnIdleStreamClosesForGood(t *testing.T) {
	c := newChain()
	heldBack := c.Reports(refs(1)...)
	c.Advance(time.Hour) // an outage
	wantBundles(t, c.Decide(refs(0)).Bundles, refs(0))
	for range control.StreamIdle / time.Second {
		if c.State.Streams().Closed(1) {
			t.Fatal("the stream closed early")
		}
		c.Advance(time.Second)
		c.Decide(nil)
	}
	restart(t, c)
	wantBundles(t, c.State.Apply(c.Block(heldBack)).Bundles, nil)
	if streams := c.State.Streams(); !streams.Closed(1) || streams.Closed(2) {
		t.Error("a closed stream cannot be told from one yet to open")
	}
	if id := do(c, c.OpenStream(c.Keys.Credential(0, identity.Relay), "relay:1")).GetStream().GetId(); id != 2 {
		t.Errorf("the next stream is %d", id)
	}
}

func TestStreamsAreCappedAndClosedOnlyByTheirMember(t *testing.T) {
	c := newChain(func(c *wire.Cluster) { c.Settings.MaxStreams = 2 })
	before, relay := c.State.Streams(), c.Keys.Credential(1, identity.Relay)
	for port := range 2 {
		do(c, c.OpenStream(relay, fmt.Sprint("relay:", port+1)))
	}
	wantRefusal(t, do(c, c.OpenStream(relay, "relay:3")), wire.Refusal_LIMIT)
	wantRefusal(t, do(c, c.OpenStream(relay, "no port")), wire.Refusal_INVALID)
	wantRefusal(t, do(c, c.OpenStream(c.Keys.Credential(2, identity.Producer), "relay:3")), wire.Refusal_DENIED)
	do(c, c.OpenStream(relay, "relay:1")) // after a restart
	if streams := c.State.Streams(); streams.Closed(1) || !streams.Closed(2) || streams.Closed(4) {
		t.Errorf("streams are %v", slices.Collect(streams.All()))
	}
	if streams := c.Decide(refs(0), c.Revoke(relay)).Streams; !streams.Closed(3) || !streams.Closed(4) {
		t.Error("a revoked relay kept its streams")
	}
	if stream, _ := before.Get(1); stream.Next != 0 {
		t.Error("a later block changed an old view")
	}
}

// FuzzBlock covers bytes from a leader, and bodies that hostile members sign.
func FuzzBlock(f *testing.F) {
	seed := newChain()
	author := admin(seed, 6)
	for _, r := range []*identity.Request{seed.Ping(author), seed.Propose(author, addTopic), seed.Revoke(author)} {
		f.Add(seed.Block(seed.Reports(refs(0)...), r).Bytes, seed.Report(6, refs(0, 2)...).Signed.Body, r.Signed.Body)
	}
	f.Fuzz(func(t *testing.T, block, report, request []byte) {
		c := newChain()
		reports, requests := c.Reports(refs(0)...), []*identity.Request{}
		if body := new(wire.Report); wire.Decode(report, body) == nil {
			if r, err := control.OpenReport(c.Keys.Cluster, c.Keys.Notary(6).Sign(control.DomainReport, body)); err == nil {
				reports = append(reports, r)
			}
		}
		if body := new(wire.Request); wire.Decode(request, body) == nil {
			requests = append(requests, c.Sign(author, body))
		}
		for _, encoded := range [][]byte{block, c.Block(reports, requests...).Bytes} {
			if b, err := control.OpenBlock(c.Keys.Cluster, encoded, nil); err == nil && c.State.Check(b) == nil {
				c.State.Apply(b)
			}
		}
		if restart(t, c); c.State.Cluster().Version() != 1 {
			t.Error("one member changed the configuration")
		}
	})
}

// A broker that restarts opens its log's blocks under the configuration of its checkpoint.
func TestAFullBlockOfMoreVotersOpensUnderAnEarlierVersion(t *testing.T) {
	c := newChain()
	full := wire.Encode(&wire.Block{
		Height: 9, ClusterVersion: c.State.Cluster().Version() + 1,
		Reports:  slices.Repeat([]*wire.Signed{c.Report(0).Signed}, 4*identity.MaxVoters),
		Requests: slices.Repeat([]*wire.SignedRequest{c.Ping(admin(c, 0)).Signed}, 128*(identity.MaxVoters+identity.CrowdShares)),
	})
	if _, err := control.OpenBlock(c.State.Cluster(), full, nil); err != nil {
		t.Error(err)
	}
}
