package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/check"
)

// Seamless says that a change of voters fails no append. Where nobody lies or is killed, it also moves no lane, and holds up no append for a second.
const Seamless check.Promise = "seamless"

// One seed in lifeEvery plays a life.
const lifeEvery = 40

// life takes a cluster from 4 voters to 10 and back, expels one, and swaps every founder. Its clients are of members
// without a seat, so that they outlast all that, and they never restart or get a new file.
type life struct {
	*run
	liars   bool // f of the voters lie at all times
	kills   bool // some party to each step is killed
	stores  int  // of each newcomer
	begun   bool
	clerk   *client.Client // follows the configuration
	rosters map[proof.Hash]*identity.Roster
}

func (r *run) planLife() {
	p := drawPlan(r.rand)
	l := &life{run: r, liars: r.rand.IntN(4) > 0, kills: r.rand.IntN(3) > 0, stores: pick(r.rand, []int{0, 0, 1, 2})}
	r.life, r.plan = l, plan{
		rules: identity.NewestRules, characters: []character{sound, sound, sound, sound}, stores: slices.Repeat([]int{l.stores}, 4),
		seating: &seating{members: []wire.MemberID{5, 2, 39, 17}, empty: -1}, lies: drawLies(r.rand),
		latency: p.latency, scheduling: p.scheduling, work: p.work, syncTime: p.syncTime,
		lanes: 4, copies: p.copies, checkpointBytes: 32 << 10, retention: pick(r.rand, []uint64{128 << 10, ampleRetention}), cacheBytes: 1 << 20,
		producers: 2, workers: 2, rowGap: 300 * time.Millisecond, rowsAtOnce: 6, sizeBits: 12,
	}
	r.plan.characters[r.rand.IntN(4)], r.upgrade = l.hostile(), &upgrade{run: r, done: true}
	r.result.Plan = fmt.Sprintf("a life of changing voters, kills %v, %v", l.kills, &r.plan)
}

func (l *life) hostile() character {
	if l.liars {
		return lying
	}
	return sound
}

func (l *life) live() {
	l.log.Info(l.result.Plan)
	l.rosters = map[proof.Hash]*identity.Roster{}
	l.build()
	l.clerk = l.steadyClient("clerk", l.keys.Credential(0, identity.Reader))
	l.clerk.Connect()
	l.wait(3 * time.Second)
	l.begun = true
	for n := 5; n <= 10; n++ {
		if n%3 == 1 {
			l.admit(l.hostile(), nil, n/3)
		} else {
			l.admit(sound, nil, 0)
		}
	}
	for n := 9; n >= 4 && !l.failed(); n-- {
		leaver := l.brokers[n] // so a liar goes whenever f falls
		l.change(leaver, identity.MostFaulty(n), func(c *wire.Cluster) error { return identity.Remove(c, leaver.member) })
	}
	expelled := max(slices.Index(l.plan.characters, lying), 0)
	for i, founder := range l.brokers[:4] {
		if i != expelled {
			l.admit(sound, founder, 0)
			continue
		}
		l.change(founder, 0, func(c *wire.Cluster) error { return identity.Expel(c, founder.member) })
		l.admit(l.hostile(), nil, 0)
	}
	l.settle()
	l.judge()
}

// admit starts the newcomer's servers once there is an export for them. The leaver may be nil.
func (l *life) admit(c character, leaver *brokerNode, f int) {
	id := l.clerk.Trust.Cluster().Members()
	card := l.keys.Member(id)
	for k := range l.stores {
		card.Stores = append(card.Stores, []byte(identitytest.StoreAddress(id, k)))
	}
	l.vote(f, func(config *wire.Cluster) error {
		if leaver != nil {
			return identity.Swap(config, card, leaver.member)
		}
		return identity.Admit(config, card)
	})
	l.await("an export has the newcomer", func() bool { return l.exported.Cluster().Members() > id }, func() {
		l.clerk.Export(l.exported.Chain(), requestDeadline, func(chain *identity.Chain, _ error) { _ = l.exported.Follow(chain.Links()...) })
	})
	if !l.failed() {
		l.finish(l.addBrokerOf(id, c), leaver)
	}
}

func (l *life) change(leaver *brokerNode, f int, edit func(*wire.Cluster) error) {
	l.vote(f, edit)
	l.finish(nil, leaver)
}

// vote carries a change, which takes f along unless that is 0.
func (l *life) vote(f int, edit func(*wire.Cluster) error) {
	now := l.clerk.Trust.Cluster()
	next := now.Unchanged()
	err := edit(next)
	if err == nil && f > 0 {
		err = identity.SetFaulty(next, now.Roster(), f)
	}
	if err != nil && !l.failed() {
		l.violate(Progress, "a change of voters is refused: %v", err)
	}
	var admins []*client.Client
	for _, seat := range now.Roster().Held() {
		m := now.MemberAt(seat)
		admin, _ := l.steadyProcess(fmt.Sprint("admin-", m, "-", now.Version()), now, l.keys.In(now).Credential(m, identity.Admin))
		admins = append(admins, admin)
	}
	l.strike(pick(l.rand, l.brokers))
	l.await("a change of voters is carried", func() bool { return !identity.SameRoster(now, l.clerk.Trust.Cluster()) }, func() {
		proposeAmong(admins[0], admins[1:], &wire.Propose{Next: next})
		admins = append(admins[1:], admins[0])
	})
	for _, admin := range admins {
		admin.Close()
	}
}

func (l *life) await(what string, done func() bool, try func()) {
	l.retry(requestDeadline, unless("still waiting until "+what, done), try)
}

// finish waits for each step of a change, and for the leaver to stop. Either broker may be nil.
func (l *life) finish(newcomer, leaver *brokerNode) {
	roster := func() *identity.Roster { return l.clerk.Trust.Cluster().Roster() }
	for !l.failed() && roster().Changing() {
		number := roster().Number()
		l.log.Info("the roster is changing", "number", number)
		l.strike(newcomer, leaver, pick(l.rand, l.brokers))
		l.await(fmt.Sprint("the step after roster ", number), func() bool { return roster().Number() > number }, func() {})
	}
	l.await("the leaver stops", func() bool { return leaver == nil || leaver.gone || leaver.character == lying }, func() {})
	l.result.Fired["change-of-voters"]++
}

// strike cuts the power of one of some parties, of the leader or of all: as the next boundary is proposed, or a moment later.
func (l *life) strike(parties ...*brokerNode) {
	if !l.kills {
		return
	}
	l.witness.onBoundary = func(leader *brokerNode) {
		struck := []*brokerNode{cmp.Or(pick(l.rand, append(parties, leader)), leader)}
		if l.rand.IntN(8) == 0 {
			struck = l.brokers
		}
		l.After(between(l.rand, l.plan.latency.Min/4, 8*(l.plan.latency.Max+l.plan.syncTime)), func() {
			for _, b := range struck {
				l.log.Warn("fault", "kind", "killed-at-a-step", "where", b.Address)
				l.result.Fired["killed-at-a-step"]++
				b.PowerLoss()
				b.keepDown(between(l.rand, 50*time.Millisecond, 2*time.Second))
			}
		})
	}
}

// retire takes a broker's stop, which must be that of a member that has left.
func (b *brokerNode) retire() {
	if !b.run.witness.hasLeft(b.member) {
		b.run.violate(StaysUp, "%s stopped, and its member has not left", b.Address)
	}
	for _, s := range b.servers() {
		s.dismiss()
	}
}

func (w *witness) hasLeft(m wire.MemberID) bool {
	return slices.ContainsFunc(w.run.brokers, func(b *brokerNode) bool { return b.trust != nil && b.trust.Cluster().Gone(m) })
}

// undisturbed reports whether only changes of voters are happening. The life may be nil.
func (l *life) undisturbed() bool { return l != nil && l.begun && !l.liars && !l.kills }

// decides reports whether some brokers' ACCEPTs are a quorum of the roster that they name, with those of its liars.
func (l *life) decides(accepted agree.Claim, by brokerSet) bool {
	roster := l.rosters[accepted.Roster]
	if roster == nil {
		return false
	}
	votes := quorum.Count(l.brokers, func(b *brokerNode) bool {
		return roster.MemberAt(b.id) == b.member && (b.character == lying || by&(1<<b.id) != 0)
	})
	return votes >= roster.Size()-roster.Faulty()
}

// sent takes a frame that a broker sends its peers, with any block in it.
func (l *life) sent(b *brokerNode, frame *wire.OrderFrame, block *wire.Block) {
	roster := b.trust.Cluster().Roster()
	l.rosters[roster.Hash()] = roster
	claim, err := agree.ReadClaim(frame.GetAgreement().GetVote())
	if err != nil || frame.GetAgreement().GetVote().GetBroker() != uint32(b.id) {
		return
	}
	if named := l.rosters[claim.Roster]; b.character.honest() && named != nil && named.MemberAt(b.id) != b.member && claim.Kind == agree.Accept {
		l.violate(OneVote, "%s votes in roster %d, where it has no seat", b.Address, named.Number())
	}
	if act := l.witness.onBoundary; act != nil && len(block.NextRoster) > 0 && !bytes.Equal(block.NextRoster, claim.Roster[:]) {
		l.witness.onBoundary = nil
		act(b)
	}
}
