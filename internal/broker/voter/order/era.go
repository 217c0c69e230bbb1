package order

import (
	"errors"
	"fmt"
	"math"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// ErrGivenUp stops a broker that was not heard for a recovery, and had decided later blocks.
var ErrGivenUp = errors.New("the data folder holds blocks that the cluster gave up in a recovery")

// eras is where a broker is heading. That is the era of the highest serial that it knows, unless it has
// pledged itself to a still higher plan. Then it is the era which that plan ends, so a dead sibling leads nobody astray.
type eras struct {
	course control.Course
	chain  *identity.Chain // that the course follows from; nil if it must be worked out again
	kept   *identity.Chain // that keepChain last wrote
	stored uint64          // the serial of the era that the chain on disk leads to

	endorsed    uint64              // the serial of the last era whose certificate this run has signed
	recovery    *wire.Link          // that certificate, as it was last kept
	restated    *identity.Cluster   // by restatement
	restatement *wire.MembersChange // with only this broker's signature

	pledge *wire.Pledge // never nil, and immutable
	serial uint64       // of its plan
	parent *identity.Era

	bodies  map[proof.Hash][]byte // of blocks that an opening may carry
	full    *identity.Era         // an ancestor whose opening a peer has supplied
	waits   bool                  // for the disk, or for good
	aside   identity.Stage        // of the last state that was set aside
	landing uint64                // the last checkpoint that was admitted

	informed bool // a quorum have said in this run that they know of no later era
	stranded bool // the course has given up blocks that were executed here

	chainFile, pledgeFile keeper
}

func (o *Order) era() *identity.Era { return o.state.Cluster().Era() }

// loadEras runs before the replay, which follows only what is on disk. Trust may know more, from the cluster file.
func (o *Order) loadEras() error {
	e, votes, trust := &o.eras, o.cfg.Votes, o.cfg.Trust
	e.chainFile = keeper{loop: o.cfg.Loop, fatal: o.cfg.Fatal, what: "the chain of certificates", set: votes.SetChain}
	e.pledgeFile = keeper{loop: o.cfg.Loop, fatal: o.cfg.Fatal, what: "the pledge to a recovery plan", set: votes.SetPledge}
	e.bodies = map[proof.Hash][]byte{}
	chain, chainErr := votes.Chain()
	encoded, pledgeErr := votes.Pledge()
	links, pledge := new(wire.Links), new(wire.Pledge)
	if err := errors.Join(chainErr, pledgeErr, wire.Decode(chain, links), wire.Decode(encoded, pledge)); err != nil {
		return err
	}
	stored := recovery.Eraless(o.state.Cluster())
	for _, link := range links.GetLinks() {
		_ = trust.Follow(link) // the cluster file may have led past it
		trust.TakeEndorsements(link.GetEra())
		if opened, err := stored.Opened(link.GetEra().GetOpening()); err == nil && link.GetEra() != nil {
			stored = opened
		}
	}
	e.stored = stored.Era().Serial
	err := o.setPledge(pledge)
	e.course = control.CourseOf(trust.Chain(), o.heading(stored.Era()))
	return err
}

func (o *Order) setPledge(pledge *wire.Pledge) error {
	var plan wire.RecoveryStatement
	err := wire.Decode(pledge.GetPlan().GetStatement(), &plan)
	parent, openErr := o.state.Cluster().Opened(plan.GetParent())
	if err := errors.Join(err, openErr); err != nil {
		return err
	}
	e := &o.eras
	e.pledge, e.serial, e.parent, e.chain = pledge, plan.GetSerial(), parent.Era(), nil
	for _, block := range pledge.GetCarried() {
		e.bodies[control.HashOf(block)] = block
	}
	return nil
}

func (o *Order) heading(newest *identity.Era) *identity.Era {
	switch own := o.era(); {
	case o.eras.serial > max(newest.Serial, own.Serial):
		return o.eras.parent
	case own.Serial > newest.Serial: // the chain was damaged, and peers will show it again
		return own
	}
	return newest
}

// pledged reports whether the broker has taken a plan that no era has ended yet.
func (o *Order) pledged() bool { return o.eras.serial > o.eras.course.End().Serial }

// cut returns the era that ends the broker's own, or nil.
func (o *Order) cut() *identity.Era {
	cut := o.eras.course.After(o.era())
	if full := o.eras.full; cut != nil && full != nil && full.ID == cut.ID {
		return full
	}
	return cut
}

// sealed reports whether the broker must never vote in its era again.
func (o *Order) sealed() bool { return o.pledged() || o.eras.course.End().ID != o.era().ID }

// limit returns the last block that may be executed. A sealed broker may have to decide later ones to check a cut
// that is then not chosen. It can go back on those, but not on what it has executed.
func (o *Order) limit() uint64 {
	if limit := o.eras.pledge.Limit; limit != nil && o.era().Serial < o.eras.serial {
		return *limit
	}
	return math.MaxUint64
}

func (o *Order) applyLimit() { o.cfg.Bundles.Limit(o.cfg.Loop, o.limit(), func(uint64) {}) }

// followCourse takes whatever step towards the course's end has become possible, and reports whether it changed the state.
func (o *Order) followCourse() bool {
	e := &o.eras
	if o.rejoin.past == nil {
		return false
	}
	if chain := o.cfg.Trust.Chain(); chain != e.chain {
		e.chain, e.course = chain, control.CourseOf(chain, o.heading(chain.Cluster().Era()))
	}
	newest, cut, height := e.chain.Cluster().Era(), o.cut(), o.state.Height()
	if o.sealed() {
		o.core.StopVoting()
		o.voting = o.voting && cut != nil && cut.Upgrade && !o.pledged()
	}
	past := cut != nil && height > control.Decidable(cut) && !control.Carries(cut, height, o.state.Last())
	e.stranded = !e.course.Has(o.era()) || past && o.limit() > cut.Proven
	switch {
	case e.waits, e.stranded && o.mayAwaitPlan():
	case !e.course.Has(o.era()):
		o.stopAsGivenUp(o.era().Last + 1)
	case e.stranded:
		o.stopAsGivenUp(cut.Proven + 1)
	case past && o.state.ChangedAt() > cut.Proven && e.aside != o.state.Cluster().Stage(): // once the chain is stored, no restart replays those blocks
		e.waits, e.aside = true, o.state.Cluster().Stage()
		o.cfg.Bundles.SetAside(o.cfg.Loop, o.state, func() {
			e.waits = false
			o.settle()
		})
	case newest.Serial > e.stored:
		e.waits = true
		e.chainFile.keep(wire.Encode(&wire.Links{Links: e.chain.Links()}), func() {
			e.stored, e.waits = newest.Serial, false
			o.ping(o.pingFrame()) // peers may wait for this word
			o.settle()
		})
	case past:
		o.rewind(cut.Proven)
	case cut != nil && cut.Terms != nil && height >= control.Decidable(cut) && o.firstWanted() > cut.Last && o.courseIsShared():
		o.openEra(cut)
		return true
	}
	return false
}

// courseIsShared reports whether a quorum have the same last era or plan as this broker, which enters no era until then.
// The certificate of one that was given up holds for ever, and nothing that is executed can be taken back.
func (o *Order) courseIsShared() bool {
	shares := func(p *peer) bool { return p.id == o.self || o.isLive(p) && p.link.horizon == o.horizon() }
	return quorum.Count(o.voters, shares) >= o.seating.Quorum()
}

func (o *Order) horizon() uint64 { return max(o.eras.course.End().Serial, o.eras.serial) }

// isInformed reports whether the broker may take blocks from peers. Those that a recovery gave up while it was away still prove themselves.
func (o *Order) isInformed() bool {
	knowsNoMore := func(p *peer) bool {
		return p.id == o.self || p.link != nil && p.link.pinged && p.link.horizon <= o.horizon()
	}
	if !o.eras.informed { // the seating may be the outgoing one, of which no quorum need be left
		newest := o.cfg.Trust.Cluster()
		o.eras.informed = quorum.Count(o.voters, knowsNoMore) >= o.seating.Quorum() ||
			quorum.Count(o.peers, func(p *peer) bool { return newest.Votes(p.member) && knowsNoMore(p) }) >= newest.Quorum()
	}
	return o.eras.informed
}

// mayAwaitPlan reports whether a stranded broker stays up. If every folder of the later era is lost too, the next plan can
// start from this one. A broker that has begun to serve reads waits only while no peer heads for that era.
func (o *Order) mayAwaitPlan() bool {
	wentOn := func(p *peer) bool { return p.link != nil && p.link.era > o.era().Serial }
	heads := func(p *peer) bool { return p.link != nil && p.link.horizon == o.eras.course.End().Serial }
	return quorum.Count(o.voters, wentOn) < o.seating.Witnesses() && (!o.rejoin.voted || quorum.Count(o.voters, heads) == 0)
}

func (o *Order) stopAsGivenUp(from uint64) {
	o.eras.waits = true
	o.cfg.Fatal(fmt.Errorf("%w, from height %d on: move it aside, since tallylog recover export can read their events there, "+
		"and start the broker on an empty one", ErrGivenUp, from))
}

// rewind goes back on decided blocks that were never executed. Their records stay in the log.
func (o *Order) rewind(height uint64) {
	o.eras.waits = true
	before := o.state
	o.stateAt(height, func(state *control.State, err error) {
		if err != nil {
			o.cfg.Fatal(err)
			return
		}
		if o.eras.waits = false; o.state == before { // unless a checkpoint was installed meanwhile
			o.cfg.Log.Warn("gave up decided blocks that no broker could execute", "from", height+1, "to", before.Height())
			o.state, o.log.decided, o.log.durable = state, height, height
			o.catchUp.forget()
			o.proven.forget()
			o.cfg.Bundles.Rewind(height, state.Streams())
		}
		o.settle()
	})
}

// firstWanted returns the first height whose block the broker lacks. It applies the carried ones only all together.
func (o *Order) firstWanted() uint64 {
	height := o.height()
	if cut := o.cut(); cut != nil && height > cut.Proven {
		carried := control.CarriedBy(cut)
		for height-cut.Proven <= uint64(len(carried)) && o.eras.bodies[carried[height-cut.Proven-1]] != nil {
			height++
		}
	}
	return height
}

// takeCarried keeps an untrusted record's block if the next opening carries it.
func (o *Order) takeCarried(w *wire.Agreement) {
	cut := o.cut()
	if cut == nil {
		return
	}
	o.eras.full = control.Full(o.state.Cluster(), cut, w)
	if claim, _ := agree.Peek(w); claim.Height > cut.Proven && claim.Height <= cut.Last && !cut.Upgrade {
		block, err := control.ParseBlock(w.GetBlock())
		if err == nil && control.Carries(o.eras.full, block.Height, block.Hash) {
			o.eras.bodies[block.Hash] = block.Bytes
		}
	}
}

// openEra applies the carried blocks and the opening, which reach the disk in one write.
func (o *Order) openEra(cut *identity.Era) {
	for o.era().ID != cut.ID {
		record := &wire.Agreement{Carried: &wire.Carried{Era: cut.Serial, Height: o.height(), Opening: cut.Opening}}
		if record.Block = control.OpeningBlock(o.height(), cut.Opening); o.height() <= cut.Last {
			record.Block = o.eras.bodies[control.CarriedBy(cut)[o.height()-cut.Proven-1]]
		}
		block, err := o.state.OpenDecision(o.eras.course, record)
		if err != nil {
			o.eras.waits = true
			o.cfg.Fatal(fmt.Errorf("block %d, which a recovery kept: %w", o.height(), err))
			return
		}
		o.log.addCarried(record)
		o.catchUp.keep(record, block.Height)
		o.apply(block, nil)
	}
	o.cfg.Log.Info("entered an era", "serial", cut.Serial, "height", o.state.Height())
	o.log.hurry()
	o.enterEra()
	o.endSitting()
}

// enterEra starts agreement afresh, after a start or when the state has come to another era. Heights and terms may have gone back.
func (o *Order) enterEra() {
	serial := o.era().Serial
	o.notary = o.cfg.Notary.In(o.era())
	o.core = o.newCore()
	o.tip, o.proposals, o.milestones = tip{}, [ringHeights]firstProposal{}, milestones{}
	o.pool.DropProposals()
	o.time.stopwatch.Store(&control.Stopwatch{})
	o.watch.Restart(o.clock.now())
	o.synced.Store(&synced{stage: identity.Stage{Serial: serial}})
	o.showChanges()
	if o.rejoin.past.era < serial {
		o.rejoin.past = &past{era: serial, reached: o.height()}
		o.rejoin.first.doubted, o.rejoin.traces = false, 0
		clear(o.eras.bodies)
	}
	for _, p := range o.peers {
		p.freeFrom, p.exposeFrom, p.gone, p.voted, p.reported, p.excused = 0, 0, 0, 0, 0, 0
		if p.link == nil || p.link.era < serial {
			p.height, p.voting = 0, false
		}
		o.checkShown(p)
	}
	o.enterHeight()
	o.eras.chain = nil
	if o.voting = o.voting && o.era().Upgrade && !o.sealed(); o.voting {
		o.core.StartVoting()
	}
}

// certifyOpening takes the decision of an upgrade's opening. It is applied like any other, once its certificate is on disk.
func (o *Order) certifyOpening(decision *agree.Message) {
	o.core.StopVoting()
	certificate := &wire.EraCertificate{Opening: controlBlock(decision.Block).Opening(), Accepts: decision.Wire().GetCertificate()}
	if err := o.cfg.Trust.Follow(&wire.Link{Kind: &wire.Link_Era{Era: certificate}}); err != nil {
		o.cfg.Fatal(fmt.Errorf("the era that the upgrade opened: %w", err))
	}
}

// offCourse reports whether agreement must not see a message, since it could decide a block that the course lacks.
func (o *Order) offCourse(m *agree.Message) bool {
	if cut := o.cut(); cut != nil {
		return m.Claim().Height > control.Decidable(cut)
	}
	return o.pledged() && o.state.OpensEra()
}

// Admit tells done whether a checkpoint may be installed, which must then follow. One that a recovery gave up still proves itself.
func (o *Order) Admit(state *control.State, done func(bool)) {
	o.cfg.Loop.Post(func() {
		if o.rejoin.past == nil { // the vote log has yet to tell of its blocks and its lock
			o.cfg.Loop.After(tickPeriod, func() { o.Admit(state, done) })
			return
		}
		o.settle()
		era, jumps := state.Cluster().Era(), state.Height() >= o.height()
		cut := o.eras.course.After(era)
		admitted := (!jumps || o.isInformed()) && o.eras.course.Has(era) && (cut == nil || state.Height() <= control.Decidable(cut)) &&
			(!o.pledged() || state.Height() <= o.limit()) && (era.Serial <= o.era().Serial || jumps && !o.eras.waits && o.courseIsShared()) &&
			!o.ofOtherHistory(state)
		if admitted {
			o.eras.landing = state.Height()
		}
		done(admitted)
	})
}
