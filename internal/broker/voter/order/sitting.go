package order

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/batch"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// Bundles is the broker's payloads, as eager blocks and a recovery need them. Each callback runs on the loop that is given.
type Bundles interface {
	// Await tells held as some of a block's eager bundles are synced, which binds the broker as a report does. It pulls late ones from the leader.
	Await(l loop.Loop, block *control.Block, lacks agree.Bits, leader wire.Seat, held func(agree.Bits))
	// Backlogged reports whether a member's unordered bundles are too many, or too old, to be proposed without reports.
	Backlogged(wire.MemberID) bool
	// Storing reports whether a new bundle is likely to be synced soon.
	Storing() bool
	// Survey gives the last decided block up to which every bundle is here, and whether some others are too, which
	// it goes on to seek and keep. Settled says that what it lacks has long been sought at all its stores and peers.
	// Missing is the first bundle that it lacks of either kind, or nil.
	Survey(l loop.Loop, others []batch.Ref, done func(gathered uint64, hasOthers, settled bool, missing *batch.Ref))
	// Lacks says whether the broker can execute no block at a height, and all its disks have answered that they lack a bundle.
	Lacks(l loop.Loop, height uint64, ref batch.Ref, done func(bool))
	// Limit holds later blocks back from execution, and gives the last that has gone there.
	Limit(l loop.Loop, height uint64, done func(passed uint64))
	// SetAside keeps a state that is about to be given up, if there is room. Its bundles may need it to be opened.
	SetAside(l loop.Loop, state *control.State, done func())
	// Rewind forgets the blocks above a height, which the limit has held back.
	Rewind(height uint64, streams control.Streams)
	// Written calls done once the writes of the bundles so far are over.
	Written(l loop.Loop, done func())
}

// sitting is a recovery.Sitting with what its steps wait for.
type sitting struct {
	*recovery.Sitting
	authorised func(*identity.Cluster) error
	busy       bool
	next       time.Duration // when to try a step again
	gathered   uint64        // by the last survey
	carried    []batch.Ref   // the bundles of the blocks that the cut carries
	looking    []bool        // by broker: for the bundle that it has asked about
}

// TakePlan tells done whether the broker has pledged itself to a plan, and so votes in no earlier era again.
// authorised returns nil if enough admins of a configuration have signed it.
func (o *Order) TakePlan(plan *wire.SignedRecovery, authorised func(*identity.Cluster) error, done func(error)) {
	o.cfg.Loop.Post(func() {
		o.settle()
		// A plan can have only what a chain proves. The opening keeps any later contacts, and needs a quorum of those too.
		s, err := recovery.NewSitting(o.cfg.Trust.Chain().Cluster(), o.cfg.Notary, plan.GetStatement())
		if bytes.Equal(plan.GetStatement(), o.eras.pledge.GetPlan().GetStatement()) && (o.sitting != nil || o.era().Serial == o.eras.serial) {
			done(nil)
			return
		}
		if err == nil {
			err = o.mayTake(s)
		}
		if err == nil {
			err = o.setPledge(&wire.Pledge{Plan: plan, Opening: o.eras.pledge.GetOpening(), Carried: o.eras.pledge.GetCarried()})
		}
		if err != nil {
			done(err)
			return
		}
		o.cfg.Log.Warn("the members' admins have ended this era", "serial", s.Plan.GetSerial(), "keeps", s.Plan.GetHeight())
		o.sitting = &sitting{Sitting: s, authorised: authorised, gathered: math.MaxUint64, looking: make([]bool, identity.MaxSeats)}
		o.keepPledge(o.applyLimit, func() { done(nil) })
		o.settle()
	})
}

func (o *Order) mayTake(s *recovery.Sitting) error {
	switch run := s.Run(o.self); {
	case o.rejoin.nonce == nil || !bytes.Equal(run.GetNonce(), o.rejoin.nonce):
		return errors.New("the plan is not for this run of the broker, which has started since or was not heard")
	case s.Plan.GetSerial() <= max(o.eras.serial, o.eras.course.End().Serial): // anyone can replay an earlier one
		return errors.New("the broker has taken a later plan")
	case !control.CourseOf(o.cfg.Trust.Chain(), s.Parent).Has(o.era()):
		return errors.New("the broker has gone on under another plan")
	case run.GetNumber() <= o.canary.voided && !s.Plan.GetRunning():
		return errors.New("the cluster has executed a request since the plan was made, so it needs none")
	}
	return nil
}

// keepPledge holds up the sitting until its pledge is durable. It then calls next, unless another plan has been taken, and done.
func (o *Order) keepPledge(next, done func()) {
	s := o.sitting
	s.busy = true
	o.eras.pledgeFile.keep(wire.Encode(o.eras.pledge), func() {
		o.resumeSitting(s, next)
		done()
	})
}

// resumeSitting follows a wait.
func (o *Order) resumeSitting(s *sitting, next func()) {
	if o.sitting == s {
		s.busy = false
		next()
		o.tendSitting()
		o.settle()
	}
}

func (o *Order) standing() recovery.Standing {
	behind := o.isBehind() || o.eras.landing > o.state.Height() || o.eras.waits
	return recovery.Standing{Era: o.era(), Height: o.state.Height(), Term: o.state.Term(), Behind: behind, Executable: o.sitting.gathered}
}

func (o *Order) tendSitting() {
	s := o.sitting
	if s == nil || !o.pledged() {
		return
	}
	if !s.busy && o.clock.now() >= s.next {
		switch s.Next(o.standing()) {
		case recovery.Seal:
			o.seal(s)
		case recovery.Cut:
			o.cutFor(s)
		case recovery.Write:
			o.gatherFor(s)
		case recovery.Accept:
			pledge := proto.CloneOf(o.eras.pledge)
			pledge.Opening, pledge.Carried = s.Lock()
			o.eras.pledge = pledge
			o.keepPledge(s.Accept, func() {})
		case recovery.Open:
			s.next = o.clock.now() + recovery.RoundPeriod
			_ = o.cfg.Trust.Follow(s.Certificate()) // if one of those keys has been replaced, more votes may come
		case recovery.Wait:
		}
	}
	s.Round(o.clock.now(), o.sendSitting)
}

func (o *Order) sendSitting(to wire.Seat, m *wire.Sitting) {
	o.send(to, &wire.OrderFrame{Content: &wire.OrderFrame_Sitting{Sitting: m}})
}

func (o *Order) takeSitting(from *peer, m *wire.Sitting) {
	if o.sitting == nil {
		return
	}
	if answer := o.sitting.Take(from.id, m); answer != nil {
		from.meter.Charge(proto.Size(answer) / bytesPerWork)
		o.sendSitting(from.id, answer)
	}
	if s := o.sitting; m.GetSought() != nil && bytes.Equal(m.GetPlan(), s.Name()) && o.pledged() {
		from.meter.Charge(scanWork)
		o.ifLacks(s, from.id, m.GetSought(), func() { o.sendSitting(from.id, &wire.Sitting{Plan: s.Name(), Lacked: m.GetSought()}) })
	}
	o.tendSitting()
}

// ifLacks looks for one bundle at a time for each asker, who asks again if it hears nothing.
func (o *Order) ifLacks(s *sitting, asker wire.Seat, b *wire.MissingBundle, then func()) {
	hash, ok := proof.ToHash(b.GetHash())
	if !ok || s.looking[asker] {
		return
	}
	s.looking[asker] = true
	o.cfg.Bundles.Lacks(o.cfg.Loop, b.GetHeight(), batch.Ref{Stream: wire.StreamID(b.GetStream()), Number: b.GetNumber(), Hash: hash}, func(lacks bool) {
		if s.looking[asker] = false; lacks {
			then()
		}
	})
}

// retry has a step taken again in a moment.
func (o *Order) retry(s *sitting) { s.next = o.clock.now() + recovery.RoundPeriod }

// seal first finds how far the broker can execute, if the plan gives up the rest.
func (o *Order) seal(s *sitting) {
	// Only now is the configuration known with all its revocations.
	config, err := o.state.Cluster().WithContacts(s.Plan)
	var signers *identity.Cluster
	if err == nil {
		signers, err = o.state.Cluster().Instead(config)
	}
	if err == nil {
		err = s.authorised(signers)
	}
	switch {
	case err != nil:
		o.cfg.Log.Error("cannot act on the recovery plan", "error", err)
		o.sitting = nil
	case !s.Plan.GetGiveUp():
		o.sealAt(s, o.state.Height())
	default:
		s.busy = true
		o.survey(func(executable uint64, searching bool, missing *batch.Ref) {
			o.resumeSitting(s, func() {
				if s.gathered = executable; searching || executable < s.Plan.GetHeight() || missing != nil && !o.isLost(s, executable+1, *missing) {
					o.retry(s)
				} else {
					o.sealAt(s, max(executable, o.eras.landing))
				}
			})
		})
	}
}

func (o *Order) isLost(s *sitting, height uint64, ref batch.Ref) bool {
	bundle := &wire.MissingBundle{Height: height, Stream: uint64(ref.Stream), Number: ref.Number, Hash: ref.Hash[:]}
	o.ifLacks(s, o.self, bundle, func() { s.Lacks(o.self, bundle) })
	return s.Lost(bundle)
}

func (o *Order) sealAt(s *sitting, executable uint64) {
	pledge := proto.CloneOf(o.eras.pledge)
	own, blocks := &wire.EraSeal{Height: max(o.state.Height(), o.eras.landing), Opening: pledge.GetOpening()}, slices.Clip(pledge.GetCarried())
	for _, lock := range o.core.Locks() {
		own.Locks, blocks = append(own.Locks, &wire.Agreement{Certificate: lock.Wire().GetCertificate()}), append(blocks, lock.Block.Bytes)
	}
	own.Revocations = s.Revocations(pledge.GetPlan())
	limit := min(executable, own.Height)
	pledge.Limit, o.eras.pledge, s.busy = &limit, pledge, true
	o.cfg.Bundles.Limit(o.cfg.Loop, limit, func(passed uint64) {
		o.resumeSitting(s, func() {
			limit, own.Executable = max(limit, passed), max(executable, passed) // a bundle may have come since the survey
			o.keepPledge(func() { s.Seal(own, blocks...) }, func() {})
		})
	})
}

func (o *Order) cutFor(s *sitting) {
	s.busy = true
	o.stateAt(s.Proven(), func(state *control.State, err error) {
		o.resumeSitting(s, func() {
			var carried []*control.Decided
			if err == nil {
				carried, err = s.Cut(state)
			}
			if err != nil {
				o.cfg.Log.Error("cannot work out what the recovery keeps", "error", err)
				o.sitting = nil
			}
			for _, d := range carried {
				s.carried, o.eras.bodies[d.Block.Hash] = append(s.carried, d.Bundles...), d.Block.Bytes
			}
		})
	})
}

// gatherFor votes for the opening only once the broker could execute up to it with no help, even after a crash.
func (o *Order) gatherFor(s *sitting) {
	s.busy = true
	o.cfg.Bundles.Survey(o.cfg.Loop, s.carried, func(gathered uint64, hasCarried, _ bool, _ *batch.Ref) {
		if s.gathered = gathered; gathered < s.Proven() || !hasCarried {
			o.resumeSitting(s, func() { o.retry(s) })
			return
		}
		o.cfg.Bundles.Written(o.cfg.Loop, func() {
			o.log.afterDecision(s.Proven(), func() { o.cfg.Loop.Post(func() { o.resumeSitting(s, s.Write) }) })
			o.settle()
		})
	})
}

// endSitting follows an opening. A run that its plan names has cast every vote of the broker in that era, so its log is whole there.
func (o *Order) endSitting() {
	s := o.sitting
	if s == nil || o.era().Serial < s.Plan.GetSerial() {
		return
	}
	if o.sitting = nil; bytes.Equal(o.era().Terms.GetPlan(), s.Name()) && !o.sealed() {
		o.startVoting("a recovery has opened an era")
		o.noteWhole()
	}
}

// awaitsCheckpoint reports whether a plan names a checkpoint that this broker has yet to reach.
func (o *Order) awaitsCheckpoint() bool {
	ahead := func(c *wire.OfferedCheckpoint) bool { return c.GetHeight() >= o.height() }
	return o.sitting != nil && slices.ContainsFunc(o.sitting.Plan.GetCheckpoints(), ahead)
}

// awaited lists the brokers that hold up the plan which this one has taken.
func (o *Order) awaited() (brokers []uint32) {
	if o.sitting != nil && o.pledged() {
		for _, broker := range o.sitting.Awaited(o.standing()) {
			brokers = append(brokers, uint32(broker))
		}
	}
	return brokers
}
