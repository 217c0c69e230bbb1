package order_test

import (
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// A test's broker is its own order.Bundles.

func (b *broker) gathered() uint64 {
	if b.lacks > 0 {
		return min(b.height, b.lacks-1)
	}
	return b.height
}

func (b *broker) Survey(l loop.Loop, others []batch.Ref, done func(uint64, bool, bool, *batch.Ref)) {
	l.Post(func() {
		var missing *batch.Ref
		if b.gathered() < b.height {
			missing = &batch.Ref{Number: b.lacks}
		} else if b.lacksOthers && len(others) > 0 {
			missing = &others[0]
		}
		done(b.gathered(), !b.lacksOthers || len(others) == 0, true, missing)
	})
}

func (b *broker) Lacks(l loop.Loop, height uint64, _ batch.Ref, done func(bool)) {
	l.Post(func() { done(b.gathered() < height) })
}

func (b *broker) Limit(l loop.Loop, height uint64, done func(uint64)) {
	passed := min(b.gathered(), b.limit)
	b.limit = height
	l.Post(func() { done(passed) })
}

func (b *broker) SetAside(l loop.Loop, _ *control.State, done func()) { l.Post(done) }

func (b *broker) Rewind(height uint64, _ control.Streams) { b.height, b.lacks = height, 0 }

func (b *broker) Await(loop.Loop, *control.Block, agree.Bits, wire.Seat, func(agree.Bits)) {}

func (b *broker) Backlogged(wire.MemberID) bool { return false }

func (b *broker) Storing() bool { return true }

func (b *broker) Written(l loop.Loop, done func()) { l.Post(done) }

// recover plans from the accounts of some brokers, and has them take the plan.
func (c *cluster) recover(brokers ...*broker) *recovery.Plan {
	c.t.Helper()
	plan := c.plan(brokers...)
	c.apply(plan, brokers...)
	return plan
}

func (c *cluster) plan(brokers ...*broker) *recovery.Plan {
	c.t.Helper()
	var accounts []*wire.Signed
	known := identity.NewTrust(c.keys.Cluster)
	for _, b := range brokers {
		b.order.Account(func(account *wire.RecoveryAccount) {
			if b.boast != nil {
				b.boast(account)
			}
			accounts = append(accounts, c.keys.Notary(b.id).Sign(recovery.DomainAccount, account))
			c.must(known.Follow(b.order.Trust().Chain().Links()...))
		})
	}
	c.await(time.Second, "accounts", func() bool { return len(accounts) == len(brokers) })
	plan, err := recovery.NewPlan(known.Chain(), accounts, c.plans...)
	c.must(err)
	c.plans = append(c.plans, plan.Signed(c.Now()))
	return plan
}

func (c *cluster) apply(plan *recovery.Plan, brokers ...*broker) {
	c.t.Helper()
	for i, refusal := range c.offer(plan, brokers...) {
		if refusal != nil {
			c.t.Fatalf("broker %d refused the plan: %v", brokers[i].id, refusal)
		}
	}
}

// offer returns each broker's refusal, or nil.
func (c *cluster) offer(plan *recovery.Plan, brokers ...*broker) []error {
	c.t.Helper()
	refusals, left := make([]error, len(brokers)), len(brokers)
	for i, b := range brokers {
		c.must(b.order.Trust().Follow(plan.Chain.Links()...))
		b.order.TakePlan(plan.Signed(c.Now()), func(*identity.Cluster) error { return nil }, func(err error) { refusals[i], left = err, left-1 })
	}
	c.await(time.Second, "answers to the plan", func() bool { return left == 0 })
	return refusals
}

// loseDisks restarts brokers on empty ones, and lets the cluster come to rest.
func (c *cluster) loseDisks(brokers ...*broker) {
	for _, b := range brokers {
		b.Disk.Wipe()
		b.checkpoint = 0
	}
	c.start(brokers...)
	c.RunFor(3 * time.Second)
}

func (c *cluster) kill(brokers ...*broker) {
	for _, b := range brokers {
		b.process.Kill()
	}
}

func (c *cluster) era() *identity.Era { return c.tip.Cluster.Era() }

// requireAwaited fails unless each of some brokers says that just these hold its plan up.
func (c *cluster) requireAwaited(brokers []*broker, want ...uint32) {
	c.t.Helper()
	for _, b := range brokers {
		if h := b.order.Health(); !h.Sealed || !slices.Equal(h.Awaited, want) {
			c.t.Fatalf("broker %d waits for %v, not %v; sealed: %v", b.id, h.Awaited, want, h.Sealed)
		}
	}
}

// drop turns a frame into a harmless one.
func drop(frame *wire.OrderFrame) { frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}} }

// also adds an edit of frames to those in force.
func (c *cluster) also(edit func(from, to wire.Seat, frame *wire.OrderFrame)) {
	before := c.edit
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if before != nil {
			before(from, to, frame)
		}
		edit(from, to, frame)
	}
}

// withhold turns the frames of agreement that lose picks into harmless ones.
func (c *cluster) withhold(lose func(from, to wire.Seat, claim agree.Claim) bool) {
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if claim, err := agree.Peek(frame.GetAgreement()); err == nil && lose(from, to, claim) {
			frame.Content = &wire.OrderFrame_Due{Due: &wire.OrderDue{}}
		}
	}
}

// dropDecisions empties every answer to a broker that is behind.
func dropDecisions(_, _ wire.Seat, frame *wire.OrderFrame) {
	if answer := frame.GetDecisions(); answer != nil {
		answer.Decisions = nil
	}
}

// show has a liar send some brokers a message, in place of its next ping to each.
func (c *cluster) show(liar wire.Seat, m *wire.Agreement, to ...wire.Seat) {
	c.t.Helper()
	left, before := map[wire.Seat]bool{}, c.edit
	for _, id := range to {
		left[id] = true
	}
	c.edit = func(from, to wire.Seat, frame *wire.OrderFrame) {
		if before(from, to, frame); from == liar && left[to] && frame.GetPing() != nil {
			frame.Content = &wire.OrderFrame_Agreement{Agreement: m}
			delete(left, to)
		}
	}
	c.await(time.Second, "the liar to send", func() bool { return len(left) == 0 })
	c.edit = before
}

// holdBack stops the cluster by withholding the votes of one kind for a height.
func (c *cluster) holdBack(kind wire.Vote_Kind) {
	height := uint64(len(c.chain)) + 3
	c.withhold(func(_, _ wire.Seat, claim agree.Claim) bool { return claim.Height >= height && claim.Kind == kind })
	c.await(time.Second, "the block before", func() bool {
		return !slices.ContainsFunc(c.brokers, func(b *broker) bool { return b.height != height-1 })
	})
	c.RunFor(2 * time.Second)
}

func (c *cluster) admits(b *broker, state *control.State) (admitted bool) {
	answered := false
	b.order.Admit(state, func(ok bool) { admitted, answered = ok, true })
	c.await(time.Second, "an answer", func() bool { return answered })
	return admitted
}
