package state

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// Machine is all replicated state as of the last executed block.
type Machine struct {
	// control is a replica of its own: agreement's runs ahead of execution.
	control   *control.State
	root      proof.Hash
	lanes     LaneView
	producers producers
	writers   writers
	groups    *group.Groups
	retention retention
	leads     leads

	readers  readersSince
	retired  retiredCAs
	appender appender
	heldBack heldBack
}

// New returns the state before the first block.
func New(genesis *identity.Cluster) *Machine {
	return &Machine{
		control:   control.New(genesis),
		root:      genesis.ID,
		lanes:     newLaneView(nil).withTopics(genesis, 0),
		producers: newProducers(),
		groups:    group.New(),
	}
}

// Height returns the height of the last executed block, or 0.
func (m *Machine) Height() uint64 { return m.control.Height() }

// Cluster returns the configuration that the last executed block left.
func (m *Machine) Cluster() *identity.Cluster { return m.control.Cluster() }

// Era returns that of the last executed block.
func (m *Machine) Era() *identity.Era { return m.control.Cluster().Era() }

// Streams returns the streams as of the last block executed.
func (m *Machine) Streams() control.Streams { return m.control.Streams() }

// IsParentOf is that of control.State.
func (m *Machine) IsParentOf(block *control.Block) bool { return m.control.IsParentOf(block) }

// Execute runs the next block: its batches, then its requests, all under the
// configuration that held before it. The bundles are those of the block's
// control.Decided, and Execute panics if they are not.
func (m *Machine) Execute(block *control.Block, bundles []*batch.Bundle) *Outcome {
	return m.ExecuteWith(inTurn, block, bundles)
}

// Spread calls piece with each number below n, in any order or at once, and returns when all have.
type Spread func(n int, piece func(int))

// when keeps to one processor unless the work is worth waking others.
func (s Spread) when(worthIt bool) Spread {
	if worthIt {
		return s
	}
	return inTurn
}

func inTurn(n int, piece func(int)) {
	for i := range n {
		piece(i)
	}
}

// ExecuteWith is Execute, with the hashing spread out. The outcome is the same.
func (m *Machine) ExecuteWith(spread Spread, block *control.Block, bundles []*batch.Bundle) *Outcome {
	cluster, elapsed, floor := m.control.Cluster(), m.control.Elapsed(), m.control.IDFloor()
	d := m.control.Apply(block)
	if !slices.EqualFunc(d.Bundles, bundles, func(ref batch.Ref, b *batch.Bundle) bool { return ref == b.Ref }) {
		panic("state: Execute was given other bundles than its block orders")
	}
	env := group.Env{Cluster: cluster, Height: d.Height, Time: d.Time, Settled: d.Settled, Elapsed: d.Elapsed, Steady: d.Steady, Lanes: &m.lanes}
	env.Room, env.IDFloor, env.Checkpoints, env.Splits = d.Disks.Room(cluster), d.IDFloor, m.retention.datedEnds, m.lanes.Splits
	env.Approvers, env.OwnLedgersFull, env.Accounts = m.control.Approvers, m.retention.ownLedgersFull, accounts{m}
	m.producers.last = max(m.producers.last, wire.SessionID(env.IDFloor))
	if env.IDFloor != floor && (cluster.Rules() >= identity.FourthRules || block.Opens()) {
		m.producers.suspend()
	}
	out := &Outcome{
		Height: d.Height, Time: d.Time, Steady: d.Steady,
		Cluster: d.Cluster, Recoveries: d.Recoveries, Doubts: m.control.Doubts(), Versions: m.control.Versions(), Bundles: bundles,
	}
	if block.CarriedBy != nil { // its own era may have decided another, and no root may contradict that one's
		out.Cluster, out.Recoveries, out.Doubts = d.Cluster.In(block.CarriedBy), nil, nil
	}
	m.guardDisks(env, d.Disks.RoomBytes(cluster))
	m.leads.begin(env, m.control.Steps())
	resultRoots := m.executeBundles(spread, env, out)
	env.Reserve = m.reserve(env, d.Disks.ReserveBytes(cluster))
	out.Answers = m.executeRequests(env, d)

	env.Before, env.Cluster = cluster, d.Cluster
	forgot := d.Cluster != cluster && m.forgetTopics(d.Cluster)
	m.lanes = m.lanes.withTopics(d.Cluster, d.Height)
	changes := m.groups.EndBlock(env)
	out.Workers, out.Records, out.Stalls = changes.Workers, changes.Records, changes.Stalls
	m.retention.count(d.Block, out)
	if cluster.Rules() == identity.FirstRules {
		m.retainByFirstRules(env, d.Block, out)
	} else {
		m.retention.addTopics(d.Cluster)
		m.chargeRecords(env, out.Records)
		m.retain(env, d.Block, forgot, out)
	}
	if elapsed/int64(time.Second) != d.Elapsed/int64(time.Second) {
		m.producers.sweep(env)
		m.writers.sweep(env)
		m.retention.noteArrivals(env, &m.lanes)
		out.Figures = m.figures(env)
	}
	out.Steps, out.Proposals = m.lookUpSteps(), m.control.OpenProposals()
	m.seal(cluster.Rules(), d.Block, resultRoots, out)
	return out
}

// seal builds the block's tree, and gives everything in the outcome its path. The
// lanes hang right below the root, because theirs are the paths sent most often. One
// leaf covers the last root, so that brokers that once differ differ from then on.
func (m *Machine) seal(rules identity.Rules, block *control.Block, resultRoots []proof.Hash, out *Outcome) {
	leaves := slices.Grow(resultRoots, len(out.Answers)+1)
	for _, answer := range out.Answers {
		leaves = append(leaves, proof.Sum(proof.KindResult, answer.Leaf))
	}
	results := proof.NewTree(append(leaves, proof.Sum(proof.KindState, m.root[:], block.Hash[:])))
	top := proof.NewTree([]proof.Hash{m.lanes.tree.Root(), results.Root()})

	above := top.Path(1)
	for i := range out.Results {
		out.Results[i].Path = proof.Join(results.Path(i), above)
	}
	for i := range out.Answers {
		out.Answers[i].Path = proof.Join(results.Path(len(out.Results)+i), above)
	}
	root, lanes := top.Root(), m.lanes
	lanes.above = top.Path(0)
	m.root, out.Lanes = root, &lanes
	out.Root = &wire.Root{Height: out.Height, Time: out.Time, Tree: root[:], Recovery: out.Recoveries.Attested(rules)}
}
