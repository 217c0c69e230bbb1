package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/core/state/statetest"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
	"github.com/tallyway/tallylog/internal/storage/chapter"
)

const topic = identitytest.Topic

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// memory is a bucket that counts its reads.
type memory struct {
	sync.Mutex
	objects map[string][]byte
	gets    int
	synced  bool
	delay   time.Duration
	// write, if set, may fail each Put and Delete before it takes effect.
	write     func() error
	versioned atomic.Bool
}

func newMemory() *memory { return &memory{objects: map[string][]byte{}} }

func (m *memory) clone() *memory { return &memory{objects: maps.Clone(m.objects)} }

func (m *memory) names() []string { return slices.Sorted(maps.Keys(m.objects)) }

func (m *memory) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	time.Sleep(m.delay)
	m.Lock()
	defer m.Unlock()
	m.gets++
	b, ok := m.objects[name]
	if !ok {
		return nil, fmt.Errorf("%s: %w", name, bucket.ErrNotFound)
	}
	return slices.Clone(b[min(offset, int64(len(b))):min(offset+length, int64(len(b)))]), ctx.Err()
}

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	return m.change(func() { m.objects[name] = slices.Clone(data) })
}

func (m *memory) Replace(_ context.Context, name string, old, data []byte) (replaced error) {
	err := m.change(func() {
		if stored, ok := m.objects[name]; ok && !slices.Equal(stored, old) {
			replaced = bucket.ErrReplaced
		} else {
			m.objects[name] = slices.Clone(data)
		}
	})
	return errors.Join(err, replaced)
}

func (m *memory) Delete(_ context.Context, name string) error {
	return m.change(func() { delete(m.objects, name) })
}

func (m *memory) List(_ context.Context, folder string, visit func(string) bool) error {
	m.Lock()
	names := m.names()
	m.Unlock()
	for _, name := range names {
		if strings.HasPrefix(name, folder+"/") && !visit(name) {
			break
		}
	}
	return nil
}

func (m *memory) Folders(context.Context) (folders []string, _ error) {
	m.Lock()
	defer m.Unlock()
	for name := range m.objects {
		if top, _, ok := strings.Cut(name, "/"); ok {
			folders = append(folders, top)
		}
	}
	return union(folders), nil
}

func (m *memory) CheckErases(context.Context, string, string) (int, error) {
	if m.versioned.Load() {
		return 0, bucket.ErrKeepsVersions
	}
	return 0, nil
}

func (m *memory) Sync(context.Context) error {
	m.Lock()
	defer m.Unlock()
	m.synced = true
	return nil
}

func (m *memory) change(do func()) (err error) {
	time.Sleep(m.delay)
	m.Lock()
	defer m.Unlock()
	if m.write != nil {
		err = m.write()
	}
	if err == nil {
		do()
	}
	return err
}

type machine = statetest.Log

// cluster is a Source whose steps come of the real state machine.
type cluster struct {
	testing.TB
	*machine
	config *wire.Topic
	steps  []whole
	// The brokers keep the steps [trimmed, shown), and archives were listed at the floor listed.
	trimmed, shown int
	listed         uint64
	secondListed   uint64               // if member 1 was listed later
	limits         *wire.TopicRetention // if it is set, what brokers say of the age and size
	expired        int64                // under earlier ages
	sent           [][]string           // each step's events, as describe gives them

	mu        sync.Mutex
	claimed   uint64
	extracted int
	// The steps up to the height due, if it is set, wait for a check of all shares.
	due             *uint64
	checked, shares uint64
}

// inMadeUpTime runs a test beside others, in a time that is later than the cluster's.
func inMadeUpTime(t *testing.T, test func(*cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(30 * 365 * 24 * time.Hour)
		test(newCluster(t, identitytest.Lanes))
	})
}

func newCluster(t testing.TB, lanes uint32, rules ...identity.Rules) *cluster {
	c := &cluster{TB: t, machine: statetest.New(identitytest.New(4, 1, func(c *wire.Cluster) {
		c.Topics[0].Lanes, c.Settings.RetentionBytes = lanes, 1<<40
		c.Rules = uint32(append(rules, identity.NewestRules)[0])
	}).Cheap())}
	c.config = &wire.Topic{Id: 1, Name: topic, Lanes: lanes, Archives: identity.ListArchives([]uint32{0, 1})}
	draft := chapter.NewDraft(nil)
	var batches []extract.Appended
	var sent []string
	c.Executed = func(_ *control.Decided, o *state.Outcome) {
		draft.Add(chapter.Block{Height: o.Height, Time: o.Time, Bundles: o.Bundles, Grown: o.Grown, HeightHashed: o.Cluster.Rules() >= identity.FifthRules, Digests: o.Digests, Records: o.Records, Seals: o.Seals})
		for _, bundle := range o.Bundles {
			for i := range bundle.Batches {
				batches = append(batches, extract.Appended{Batch: &bundle.Batches[i], Block: extract.Block{Height: o.Height, Time: o.Time, HeightHashed: o.Cluster.Rules() >= identity.FifthRules}})
			}
		}
		for _, run := range o.Runs() {
			sent = append(sent, describe(run)...)
		}
		if !o.Checkpoint || len(batches) == 0 {
			return
		}
		encoded, index := draft.Encode(proof.Hash{})
		starts, err := chapter.ParseSummary(encoded)
		must(t, err)
		x := chapter.NewExtractor(o.Seals[0], starts)
		for _, b := range batches {
			x.AddBatch(b)
		}
		for _, r := range starts.Records {
			x.AddRecords(index[r.Offset:][:r.Length])
		}
		summary, body, err := x.Finish()
		must(t, err)
		c.steps, c.sent = append(c.steps, whole{summary, body}), append(c.sent, slices.Sorted(slices.Values(sent)))
		c.shown, draft, batches, sent = len(c.steps), draft.Next(), nil, nil
	}
	return c
}

func describe(run lane.Run) (events []string) {
	for i, e := range run.Entries {
		var key, value []byte
		if e.Event != nil {
			key, value = e.Event.KeyValue()
		}
		events = append(events, fmt.Sprintf("%04d/%08d %v %s=%.20s", run.Lane.Number, run.Before.End+uint64(i), e.Origin, key, value))
	}
	return events
}

func (c *cluster) keyed(key, value string) lane.Fields {
	return lane.Fields{Lane: lane.ID{Topic: 1, Number: lane.OfKey([]byte(key), c.config.Lanes)}, Key: []byte(key), Value: []byte(value)}
}

func (c *cluster) checkpoint() {
	for steps := len(c.steps); len(c.steps) == steps; c.Execute(nil) {
		c.Advance(time.Minute)
	}
}

// grow adds steps of two batches, each with a key of its own. All have the key "hot".
func (c *cluster) grow(steps int) {
	for range steps {
		n := fmt.Sprint(len(c.steps))
		c.Append(c.keyed("hot", n), c.keyed("a"+n, n), c.keyed("hot", n))
		c.Append(c.keyed("b"+n, n))
		c.checkpoint()
	}
}

func (c *cluster) seal(step int) *wire.ExtractSeal {
	if step < 0 {
		return nil
	}
	return c.steps[step].Seals[0]
}

func (c *cluster) chain() *identity.Chain                         { return identity.NewChain(c.Keys.Cluster) }
func (c *cluster) Chain(context.Context) (*identity.Chain, error) { return c.chain(), nil }

func (c *cluster) Cluster(context.Context) (*identity.Cluster, error) {
	return c.Trust().Cluster(), nil
}

func (c *cluster) Trust() *identity.Trust {
	listing := *c.Keys.Cluster
	old := listing.Config
	listing.Config = &wire.Cluster{Version: old.Version, Rules: old.Rules, Members: old.Members, Topics: []*wire.Topic{c.config}}
	return identity.NewTrust(&listing)
}

func (c *cluster) retention() *wire.TopicRetention {
	return &wire.TopicRetention{Archives: []*wire.ArchiveStanding{{From: c.listed, Expired: c.expired}, {Member: 1, From: max(c.listed, c.secondListed)}}}
}

func (c *cluster) Describe(context.Context, string) (*wire.Topic, *wire.TopicInfo, uint64, error) {
	r, last := c.retention(), extract.Last(c.seal(c.shown-1))
	r.Age, r.KeptBytes, r.LimitBytes = c.limits.GetAge(), c.limits.GetKeptBytes(), c.limits.GetLimitBytes()
	r.ReplayedFrom = c.limits.GetReplayedFrom()
	r.Next, r.Checkpoint = &wire.ExtractSeal{After: last.Height, Previous: last.Hash[:], Number: uint64(c.shown + 1)}, last.Height
	if claimed := c.claims(); claimed > 0 {
		r.Archives[0].Claim = &wire.ArchiveClaim{Height: c.seal(int(claimed) - 1).Height}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r.Due, r.Archives[0].Checked, r.Archives[0].Shares = c.due, c.checked, c.shares
	return c.config, &wire.TopicInfo{Retention: r}, c.seal(c.trimmed - 1).GetHeight(), nil
}

func (c *cluster) at(height uint64) (whole, error) {
	if i := slices.IndexFunc(c.steps, func(w whole) bool { return w.Height == height }); i >= c.trimmed {
		return c.steps[i], nil
	}
	return c.steps[0], client.ErrTrimmed
}

func (c *cluster) Seal(_ context.Context, _ wire.TopicID, height uint64) (*wire.ExtractSeal, error) {
	w, err := c.at(height)
	return w.Seals[0], err
}

func (c *cluster) Extract(_ context.Context, seal *wire.ExtractSeal) (*chapter.Summary, []byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.extracted++
	w, err := c.at(seal.Height)
	return w.Summary, w.body, err
}

func (c *cluster) Attest(_ context.Context, _ wire.TopicID, height uint64) (*wire.AttestedSeal, error) {
	w, err := c.at(height)
	a := &wire.Attested{Query: &wire.Query{Height: height, Attest: true, TimeSteps: true, Question: &wire.Query_SealOf{SealOf: 1}}, Answer: &wire.QueryAnswer{
		Seal: idOf(w.Seals[0]).hash.OrNil(), Time: w.Time, Topic: c.config, Lanes: &wire.Result{Height: height, Value: &wire.Result_Topic{Topic: &wire.TopicInfo{Retention: c.retention()}}},
	}}
	for _, notary := range c.Keys.Notaries()[:3] {
		a.Attestations = append(a.Attestations, notary.Sign(evidence.DomainAttestation, evidence.Attestation(a.Query, a.Answer)))
	}
	return &wire.AttestedSeal{Attested: a}, err
}

func (*cluster) Ask(context.Context, *wire.Query) (*wire.Attested, error) {
	return nil, errors.ErrUnsupported
}

func (c *cluster) Claim(_ context.Context, seal *wire.ExtractSeal, _ *wire.AttestedSeal) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.claimed = max(c.claimed, seal.Number)
	return nil
}

func (c *cluster) Checked(_ context.Context, _ *identity.Era, _ wire.TopicID, height, shares uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shares |= shares; c.shares == state.AllShares {
		c.checked, c.shares = height, 0
	}
	return nil
}

func (c *cluster) Withdraw(context.Context, wire.TopicID) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.claimed = 0
	return nil
}

func (c *cluster) archiver(b bucket.Bucket, member wire.MemberID) *Archiver {
	return &Archiver{
		Source: c, Bucket: b, Credential: c.Keys.Credential(member, identity.Archiver), Keys: func() Keys { return Keys{} }, Fields: []Field{Key},
		Parts: 1, Overdue: 10 * time.Second, Memory: 1 << 30, Patience: time.Minute, Progress: func(Progress) {}, Log: slog.New(slog.DiscardHandler),
	}
}

// archive brings a bucket up to date for member 0.
func (c *cluster) archive(b *memory) *memory {
	c.Helper()
	must(c, c.archiver(b, 0).Run(c.Context()))
	return b
}

func (c *cluster) open(b bucket.Bucket) *Topic {
	c.Helper()
	t, err := Open(c.Context(), b, c.chain(), topic)
	must(c, err)
	return t
}

func (c *cluster) verify(b bucket.Bucket) error {
	_, faults := Verify(c.Context(), b, c.chain(), Check{Backup: true})
	return errors.Join(faults...)
}

func (c *cluster) everyLane(r Range) Selection {
	s := Selection{Lanes: map[uint32]Range{}}
	for number := range c.config.Lanes {
		s.Lanes[number] = r
	}
	return s
}

func (c *cluster) ofKey(key string) Selection {
	return Selection{Lanes: map[uint32]Range{lane.OfKey([]byte(key), c.config.Lanes): {To: math.MaxUint64}}, Trusted: true, Field: Key, Value: []byte(key)}
}

func (c *cluster) read(t *Topic, s Selection) (events []string, _ error) {
	err := all(flat(Read(c.Context(), t, s, describe)), func(e string) { events = append(events, e) })
	return events, err
}

// wantWhole requires that a bucket is sound, indexed and claimed, and has exactly the steps from one on.
func (c *cluster) wantWhole(b *memory, first int) {
	c.Helper()
	must(c, c.verify(b))
	t := c.open(b)
	events, err := c.read(t, c.everyLane(Range{To: math.MaxUint64}))
	if want := slices.Concat(c.sent[first:c.shown]...); err != nil || !slices.Equal(events, want) || t.indexed() != t.End || c.claims() != uint64(c.shown) {
		c.Fatalf("it has %d events of %d, with %d of %d steps indexed and %d claimed: %v", len(events), len(want), t.indexed(), t.End, c.claims(), err)
	}
}
