package order

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/loop"
)

const (
	// rejoinPeriod is how often a broker that does not vote yet asks again.
	rejoinPeriod = 250 * time.Millisecond
	// stallTimeouts without a decision show that the others cannot decide alone. It
	// leaves them time to replace this broker as their leader.
	stallTimeouts = 3
)

// rejoin is the way from a start to voting. A broker cannot see that its disk is old,
// so it votes only above a block that holds a nonce of this run, where no earlier run
// can have voted. It trusts its log instead only if the others cannot decide alone.
type rejoin struct {
	past    *past // nil until the log is read
	nonce   []byte
	next    time.Duration // when to ask again
	lost    bool          // the log may lack votes that were sent
	voted   bool          // in this run
	marking bool          // a write of the must-rejoin mark is under way

	traces    uint64 // the highest block that the folder has above a gap
	enrolment enrolment
	first     firstRun
}

func (o *Order) beginRejoin() {
	o.rejoin.nonce = loop.Random(o.cfg.Loop, identity.NonceSize)
	if o.cfg.Votes.MustRejoin() {
		o.rejoin.lost = true
		o.cfg.Log.Info("the vote log cannot be trusted, so this broker votes only once the others have let it rejoin")
	}
}

func (o *Order) tendRejoin() {
	o.tendSitting()
	o.tendCanary()
	o.tendVoiding()
	switch {
	case o.voting || o.sealed():
	case o.mayTrustLog():
		o.core.SitOut(o.rejoin.past.cover())
		o.startVoting("the others cannot decide without it, and its vote log is intact")
		o.beginVoiding()
	case o.clock.now() >= o.rejoin.next && o.hearsQuorum():
		o.rejoin.next = o.clock.now() + rejoinPeriod
		o.askToRejoin(o.rejoin.nonce)
	}
}

func (o *Order) hearsQuorum() bool {
	return quorum.Count(o.voters, o.isLive) >= o.state.Cluster().Quorum()
}

func (o *Order) askToRejoin(nonce []byte) {
	o.request(&wire.Request{Nonce: nonce, Op: &wire.Request_Rejoin{Rejoin: &wire.Rejoin{}}})
}

// request dates one by the others' reports, since the broker's own blocks may be old.
func (o *Order) request(body *wire.Request) {
	body.Expires, body.Recovery = o.pool.Steady(o.state)+int64(control.Lifetime), o.state.Recoveries().Signed()
	request, err := o.cfg.Credential.SignRequest(o.state.Cluster(), body)
	if err != nil {
		o.cfg.Log.Error("cannot sign a request", "error", err)
		return
	}
	o.submit(request)
}

func (o *Order) noteRejoins(decided *control.Decided) {
	for _, r := range decided.Rejoined {
		o.noteVoided(r)
		if o.voting || o.sealed() || o.rejoin.nonce == nil || !bytes.Equal(r.Body.GetNonce(), o.rejoin.nonce) {
			continue
		}
		if decided.Height == 1 && !o.isWhole() { // it leaves no trace by which peers could refuse another log of this broker
			continue
		}
		o.startVoting("its rejoin was ordered")
		o.noteWhole()
	}
}

// noteWhole clears the mark, once the log shows that no lost vote can matter.
func (o *Order) noteWhole() {
	o.rejoin.lost, o.rejoin.first.doubted = false, false
	o.log.afterSync(o.storeMark)
	o.log.afterDecision(o.state.Height(), o.endEnrolment)
}

// isWhole reports whether the log is known to have every vote that was sent.
func (o *Order) isWhole() bool {
	return !o.rejoin.lost && !o.rejoin.enrolment.pending && o.rejoin.past.era <= o.era().Serial && o.height() >= o.rejoin.past.reached
}

func (o *Order) mayTrustLog() bool {
	cluster := o.state.Cluster()
	answered := quorum.Count(o.voters, func(p *peer) bool { return p.answered || p.id == o.self })
	if !o.isWhole() || answered < cluster.Quorum() || o.isBehind() || !o.isSeated() || o.seating.Hash() != cluster.Roster().Hash() {
		return false
	}
	// It takes f+1 peers that have not been voting, so that liars alone cannot cut the wait short.
	idle := quorum.Count(o.voters, func(p *peer) bool { return p.wasIdle })
	if answered == len(cluster.Roster().Held()) && (o.isFirstLeader() || !o.quorumSaysItVotes() && idle >= cluster.Witnesses()) {
		return true
	}
	return o.hasStalled()
}

func (o *Order) hasStalled() bool {
	// Terms that fail for want of this broker earn patience as fast as time passes, so that must not count.
	return o.clock.now()-o.catchUp.moved >= stallTimeouts*o.watch.MeasuredTimeout(o.delays())
}

// othersSuffice reports whether the brokers that vote could order this one's rejoin.
func (o *Order) othersSuffice() bool { return !o.isFirstLeader() && o.quorumSaysItVotes() }

// isFirstLeader reports whether the others are waiting for this broker's first block of a new cluster.
func (o *Order) isFirstLeader() bool { return o.height() == 1 && o.core.Leader() == o.self }

func (o *Order) startVoting(why string) {
	o.cfg.Log.Info("voting", "height", o.height(), "because", why)
	o.voting, o.rejoin.voted = true, true
	o.assumeAccepts()
	o.core.StartVoting()
	o.ping(o.pingFrame())
	o.publish()
	o.cfg.Rejoined()
}

// takeHello takes a peer's answer to the question that every start asks.
func (o *Order) takeHello(p *peer, own ...*wire.Signed) {
	if !p.answered {
		p.answered = true
		o.catchUp.moved = o.clock.now() // it cannot have had the request to rejoin yet
		o.rejoin.next = 0
	}
	p.shown = own
	o.checkShown(p)
}

// checkShown keeps the votes of a later era, or from once the broker is a voter, which can be checked only there.
func (o *Order) checkShown(p *peer) {
	p.shown = slices.DeleteFunc(p.shown, func(signed *wire.Signed) bool {
		if v, err := agree.OpenVote(o.state.Cluster(), signed); err == nil && v.Voter() == o.self && o.isSeated() && o.hasForgotten(v.Claim) {
			o.distrustLog(fmt.Sprintf("broker %d holds a vote of height %d that it lacks", p.id, v.Height))
		}
		claim, err := agree.ReadClaim(signed)
		return err != nil || claim.Era <= o.era().Serial && o.isSeated()
	})
}

// hasForgotten reports whether a vote of this broker is in no log of its. The peer that
// holds it may come back only after the broker has begun to vote.
func (o *Order) hasForgotten(vote agree.Claim) bool {
	if vote.Instance == (agree.Instance{}) && agree.Supersedes(o.core.Stage().Term, vote.Term) { // the new history may have yet to reach its height
		return false
	}
	return o.rejoin.past.lacks(vote) && vote.Compare(o.log.newest) > 0 && (!o.voting || vote.Height >= o.height())
}

func (o *Order) distrustLog(why string) {
	if !o.rejoin.lost {
		o.cfg.Log.Warn("the vote log is old or damaged, so this broker votes only once the others have let it rejoin", "because", why)
		o.rejoin.lost = true
		o.dropEnrolment()
		o.storeMark()
		if o.voting {
			o.voting = false
			o.core.StopVoting()
			o.ping(o.pingFrame())
		}
	}
}

// storeMark brings the mark on disk into line with rejoin.lost, one write at a time.
func (o *Order) storeMark() {
	lost := o.rejoin.lost
	if o.rejoin.marking || lost == o.cfg.Votes.MustRejoin() {
		return
	}
	o.rejoin.marking = true
	var err error
	o.cfg.Loop.Go(func() { err = o.cfg.Votes.SetMustRejoin(lost) }, func() {
		if err != nil {
			o.cfg.Fatal(fmt.Errorf("writing the must-rejoin mark: %w", err))
			return
		}
		o.rejoin.marking = false
		o.log.afterSync(o.storeMark)
	})
}

// noteVotes remembers each broker's newest vote, to show it after its next start.
func (o *Order) noteVotes(votes []*agree.Vote) {
	for _, v := range votes {
		if int(v.Voter()) < len(o.peers) {
			o.peers[v.Voter()].noteVote(v, false)
		}
	}
}

// newestVotes are a peer's own, perhaps unchecked. Only within a sort is the highest the last to be cast, so none may hide another's.
type newestVotes struct{ write, acceptAhead, other agree.Vote }

func (p *peer) noteVote(v *agree.Vote, ahead bool) {
	newest := &p.newest.other
	if ahead && v.Kind == agree.Accept {
		newest = &p.newest.acceptAhead
	} else if ahead || v.MayBeCovered() {
		newest = &p.newest.write
	}
	if newest.Signed == nil || isLater(v.Claim, newest.Claim, newest != &p.newest.other) {
		*newest = *v
	}
}

// isLater puts every vote since a recovery after those before it, whatever their heights.
func isLater(vote, other agree.Claim, mayBeAhead bool) bool {
	if vote.Instance != (agree.Instance{}) || other.Instance != (agree.Instance{}) {
		if mayBeAhead && vote.Era == other.Era && vote.Term != other.Term {
			return vote.Term > other.Term
		}
		return vote.Compare(other) > 0
	}
	return agree.Supersedes(vote.Term, other.Term) || !agree.Supersedes(other.Term, vote.Term) && vote.Compare(other) > 0
}

// voiding is a Rejoin that a broker asks for while it goes on voting, to end its earlier reports.
type voiding struct {
	waiting []func()
	nonce   []byte        // nil while none is wanted
	next    time.Duration // when to ask again
}

// VoidReports has the reports that this broker has made so far stop counting, since they may
// name bundles that it no longer has. Liars could otherwise use them to order what nobody holds.
// done runs on the order's loop, once a block that ends them has been decided.
func (o *Order) VoidReports(done func()) {
	o.cfg.Loop.Post(func() {
		o.beginVoiding()
		o.voiding.waiting = append(o.voiding.waiting, done)
		o.tendVoiding()
		o.settle()
	})
}

// beginVoiding draws a new nonce, since an earlier request may be ordered below the latest report.
func (o *Order) beginVoiding() {
	o.voiding = voiding{nonce: loop.Random(o.cfg.Loop, identity.NonceSize), waiting: o.voiding.waiting}
}

func (o *Order) tendVoiding() {
	if v := &o.voiding; v.nonce != nil && o.clock.now() >= v.next && o.hearsQuorum() {
		v.next = o.clock.now() + rejoinPeriod
		o.askToRejoin(v.nonce)
	}
}

func (o *Order) noteVoided(r *identity.Request) {
	if r.Peer.Member == o.cfg.Notary.Member && bytes.Equal(r.Body.GetNonce(), o.voiding.nonce) {
		for _, done := range o.voiding.waiting {
			done()
		}
		o.voiding = voiding{}
	}
}

// firstRun is the doubt about a log that holds nothing. Peers that have lost their rolls with their own logs
// may enrol it though it is not the first. Blocks carry every broker's reports, so those that it fetches can still show that.
type firstRun struct {
	empty, doubted bool
	earliest       int64 // of the calendar readings in this run's reports
}

func (o *Order) beginFirstRun(before *past) {
	empty := before.reached == 1 && len(before.records) == 0
	o.rejoin.first = firstRun{empty: empty, doubted: empty, earliest: math.MaxInt64}
}

// reportedHeight is 0 until something is synced. After a power loss, a later one would show the empty log to be a second.
func (o *Order) reportedHeight() uint64 {
	if o.rejoin.first.empty && !o.log.grown {
		o.log.hurry()
		return 0
	}
	return o.state.Height()
}

// checkFirstRun follows each block. A report of this run ends the doubt, since no earlier run has later blocks.
func (o *Order) checkFirstRun(b *control.Block) {
	first := &o.rejoin.first
	if !first.doubted {
		return
	}
	for _, r := range b.Reports {
		switch {
		case r.Broker() != o.self || !o.isSeated():
		case r.Body.GetClock() >= first.earliest:
			first.doubted = false
		case r.Body.GetHeight() > 0: // a run that saw no block may have left this very log empty
			first.doubted = false
			o.distrustLog("it is empty, and a block holds a report that this broker signed before")
		}
	}
}
