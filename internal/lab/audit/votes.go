package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/internal/tool/operator"
)

const newcomers = 5

// changeVoters follows docs/members.md from seven voters to ten, where f is 3, and back. On the way
// one is swapped, and one is expelled and its seat filled. The founders stay, since the clients are theirs.
func (r *run) changeVoters(ctx context.Context) error {
	n := r.newcomers
	expelAndRefill := func(ctx context.Context) error {
		r.losing.Lock() // the empty seat is the third fault
		defer r.losing.Unlock()
		return inTurn(ctx, r.dismiss(n[1], "expel"), r.admit(n[4]))
	}
	err := inTurn(ctx,
		r.admit(n[0]), r.admit(n[1]), r.admit(n[2], "--faulty", "3"),
		r.admit(n[3], "--replacing", devnet.MemberName(n[0].Member)), r.seeOff(n[0]),
		expelAndRefill,
		r.dismiss(n[2], "remove", "--faulty", "2"), r.dismiss(n[3], "remove"), r.dismiss(n[4], "remove"),
	)
	return errors.Join(err, each(n, (*node).kill))
}

func (r *run) admit(n *node, flags ...string) step {
	return steps(r.enrol(n, flags...), toEach([]*node{n}, (*node).start), r.awaitVoters(n, true), r.awaitFlow)
}

// enrol has the node's member admitted, and gives it its files.
func (r *run) enrol(n *node, flags ...string) step {
	folder := clusterDir(r.Dir).Member(n.Member)
	exported := filepath.Join(folder, "export.toml")
	listed := func(c *tallylog.ClusterInfo) bool { return len(c.Members) > n.Member }
	join := func(args ...string) error {
		return cmp.Or(r.govern("cluster", "export", "--out", exported), r.tallylog(args...))
	}
	return steps(r.makeKeys(n, folder), r.proposal(listed, append([]string{"member", "admit", filepath.Join(folder, member.CardFile)}, flags...)...),
		persist(join, "setup", "join", exported, "--dir", folder), r.issueClient(folder))
}

func (r *run) dismiss(n *node, how string, flags ...string) step {
	going := func(c *tallylog.ClusterInfo) bool {
		return !slices.Contains([]string{"voter", "participant"}, c.Members[n.Member].Standing)
	}
	return steps(r.proposal(going, append([]string{"member", how, devnet.MemberName(n.Member)}, flags...)...), r.seeOff(n))
}

// seeOff waits for a leaver's seat to drain, and then tries its member's certificate.
func (r *run) seeOff(n *node) step {
	return func(ctx context.Context) error {
		if err := inTurn(ctx, r.awaitVoters(n, false), toEach([]*node{n}, (*node).stop), r.awaitFlow); err != nil {
			return err
		}
		outcome, err := denied(ctx, clusterDir(r.Dir).MemberProfile(n.Member), "")
		r.note(Entry{Kind: Left, Brokers: []int{n.Member}, Outcome: outcome})
		return err
	}
}

// awaitVoters waits until no change is under way, and the voters are with a broker or without it.
func (r *run) awaitVoters(n *node, with bool) step {
	return func(ctx context.Context) error {
		return await(ctx, "the change of "+n.name()+" to end", func(ctx context.Context) bool {
			status, err := r.client.Status(ctx)
			return err == nil && status.Change == "" && slices.ContainsFunc(status.Brokers, func(b tallylog.BrokerStatus) bool { return b.ID == n.Member }) == with
		})
	}
}

// leaversAreShutOut: a certificate of a member that has left opens nothing. The other checks show that all else went on.
func (j *judge) leaversAreShutOut() { j.allRefused(Left) }

// upgrade goes without the liars, either of whom could otherwise hold it up for ever.
func (r *run) upgrade(ctx context.Context) error {
	args := []string{"cluster", "upgrade"}
	for _, n := range r.liars {
		args = append(args, "--without", devnet.MemberName(n.Index))
	}
	before, err := obtain(ctx, "the status", r.client.Status)
	if err != nil {
		return err
	}
	propose := r.proposer(args...)
	var height uint64
	if err := await(ctx, "the upgrade to take force", func(ctx context.Context) bool {
		applied, _ := operator.ClusterHistory(ctx, r.client)
		for _, change := range applied {
			if slices.ContainsFunc(change.Changes, func(d tallylog.Difference) bool { return d.Setting == "rules" }) {
				height = change.Height
				return true
			}
		}
		_ = propose(ctx) // the history tells
		return false
	}); err != nil {
		return err
	}
	r.note(Entry{Kind: Upgraded, Number: uint64(before.Rules), Height: height})
	return nil
}

// noteRules notes the status, for the rules that it shows.
func (r *run) noteRules(ctx context.Context) error {
	status, err := r.client.Status(ctx)
	r.note(Entry{Kind: Ruled, Number: uint64(status.Rules)})
	return err
}

// upgradeCarriesOver: the rules change for good, and one ledger runs through the switch.
// The other checks hold that ledger and the log to the promises.
func (j *judge) upgradeCarriesOver() {
	for _, u := range j.of[Upgraded] {
		j.require(slices.ContainsFunc(j.of[Ruled], func(e Entry) bool { return e.Number > u.Number }), "the cluster ended under the rules that it began with")
		for when, side := range map[string]bool{"before": true, "after": false} {
			j.require(slices.ContainsFunc(j.history.Ledger, func(c tallylog.LedgerEntry) bool { return c.Height < u.Height == side }),
				"the ledger has no commit from %s the upgrade at height %d", when, u.Height)
		}
	}
}

// tryPowers has members and a participant try what they may not. A candidate then fails, and another is an eighth voter for a while.
func (e *errand) tryPowers(ctx context.Context) (err error) {
	failing, eighth, shop := e.newcomers[0], e.newcomers[1], &node{part: part{Member: members + 2}}
	defer func() { err = errors.Join(err, eighth.stop()) }()
	o, err := e.setUpFor(ctx, e.hire("founder", 0), 1)
	if err != nil {
		return err
	}
	send := func(ctx context.Context) error { return o.send(ctx, rowsEachTime, 0) }
	refused := func(args ...string) step {
		return func(context.Context) error {
			e.expect(e.govern(args...) != nil, fmt.Sprint(args, " fails"))
			return nil
		}
	}
	// Each change is watched for moves and waits.
	smoothly := func(what string, change step) step {
		return func(ctx context.Context) error {
			err := inTurn(ctx, e.awaitWhole, e.awaitRest)
			watched := Entry{Began: now(), Height: e.height(ctx), Lanes: rand.Perm(lanes), Note: what}
			err = cmp.Or(err, inTurn(ctx, change, e.awaitFlow))
			for _, watched.Kind = range []Kind{Flowed, Weathered} {
				watched.Number = e.height(ctx)
				e.run.note(watched)
			}
			return cmp.Or(err, e.awaitRest(ctx))
		}
	}
	outage := func(ctx context.Context) error {
		return saboteur{e.run, broker, rand.New(rand.NewPCG(e.Seed, 0))}.killMany(ctx, append(slices.Clone(e.liars), eighth))
	}
	stopsByItself := func(ctx context.Context) error {
		timer := time.AfterFunc(patience, func() { _ = eighth.signal(syscall.SIGKILL) }) // Wait tells
		defer timer.Stop()
		err := eighth.process.Wait()
		e.expect(err == nil, "a leaver's broker stops by itself", err)
		return ctx.Err()
	}
	return inTurn(ctx, e.tryMinority, refused("member", "remove", devnet.MemberName(6)), refused("member", "faulty", "3"),
		smoothly("a dead candidate", steps(e.enrol(failing), send, refused("member", "faulty", "1"), persist(e.govern, "member", "cancel"), e.awaitVoters(failing, false))),
		refused("member", "admit", filepath.Join(clusterDir(e.Dir).Member(failing.Member), member.CardFile)),
		smoothly("a voter's joining", e.admit(eighth)), outage,
		toEach(e.liars, (*node).kill), send, refused("broker", "safe-to-stop", devnet.MemberName(eighth.Member)), refused("status", "--check"), toEach(e.liars, (*node).start),
		smoothly("a voter's leaving", steps(persist(e.govern, "member", "remove", devnet.MemberName(eighth.Member)), e.awaitVoters(eighth, false))), stopsByItself,
		e.enrol(shop), e.tryParticipant(shop.Member), send, func(ctx context.Context) error { return e.noteLog(ctx, o.client, received, e.topic) })
}

// tryMinority has f members ask for a pause, and then approves a proposal member by member.
func (e *errand) tryMinority(ctx context.Context) error {
	var proposal *tallylog.Proposal
	for m := range members - faulty {
		var err error
		client := e.hire("admin", m).client
		if m == 0 {
			proposal, err = client.Admin().Propose(ctx, "", tallylog.SplitTopic(e.topic, 2))
		} else {
			_, err = client.Admin().Approve(ctx, proposal.ID)
		}
		if m < faulty {
			err = cmp.Or(err, client.Pause(ctx, e.topic))
		}
		group, unanswered := describe(ctx, client.DescribeGroup, e.topic)
		if err := cmp.Or(err, unanswered); err != nil {
			return err
		}
		e.expect((len(group.Lanes) == 2) == (m+1 == members-faulty), "a proposal takes force at a quorum's approvals", m+1, group.Lanes)
		e.expect(!group.Lanes[0].Paused, "f members cannot pause a group")
	}
	return nil
}

func (e *errand) tryParticipant(m int) step {
	const allowedProducers = 8
	return func(ctx context.Context) error {
		client := e.hire("shop", m).client
		for i := range allowedProducers + 1 {
			_, err := client.OpenProducer(ctx, fmt.Sprint("till-", i))
			e.expect(err == nil && i < allowedProducers || errors.Is(err, tallylog.ErrLimit) && i == allowedProducers, "a participant gets just its allowance of producers", i, err)
		}
		proposal, err := e.client.Admin().Propose(ctx, "", tallylog.SplitTopic(e.topic, 4))
		if err != nil {
			return err
		}
		_, err = client.Admin().Approve(ctx, proposal.ID)
		e.expect(errors.Is(err, tallylog.ErrDenied), "a participant approves nothing", err)
		e.expect(e.tallylog("backup", e.backupDir()+"-of-shop", "--profile", clusterDir(e.Dir).MemberProfile(m)) != nil, "a participant takes no backup")
		return nil
	}
}
