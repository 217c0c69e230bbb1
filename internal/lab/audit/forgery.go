package audit

import (
	"context"
	"errors"
	"slices"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

const forgerName = "forger"

// forger is a liar's worker. It has every broker's key, so that each trick breaks one rule alone.
type forger struct {
	conn     *blocking.Conn
	notaries []*identity.Notary // the liars' first
}

// trick is a request that must fail, and the answer which shows that it met the rule that it breaks.
type trick struct {
	request *wire.GroupRequest
	verdict wire.LaneVerdict_Code
	refusal error
}

// forge has a liar's worker join the group, and try each trick until the cluster has judged it.
func (r *run) forge(ctx context.Context) error {
	client, err := tallylog.Dial(ctx, clusterDir(r.Dir).MemberProfile(r.liars[0].Member))
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	f := forger{conn: blocking.Of(client)}
	for _, n := range slices.Concat(r.liars, r.honest) {
		err = errors.Join(err, n.withConfig(func(cfg *config.Broker) error {
			f.notaries = append(f.notaries, identity.NewNotary(cfg.Cluster, cfg.Credential.Member, cfg.Credential.Signer))
			return nil
		}))
	}
	if err != nil {
		return err
	}
	if _, err := obtain(ctx, "the forger to join", func(context.Context) (*tallylog.Holder, error) {
		return client.Hold(ctx, tallylog.HolderConfig{Group: devnet.Group, Name: forgerName, OnChange: func() {}, OnEvents: func() {}})
	}); err != nil {
		return err
	}
	judged := map[string]bool{}
	return await(ctx, "every forgery to be judged", func(ctx context.Context) bool {
		info, err := client.DescribeGroup(ctx, devnet.Group)
		if err != nil {
			return false
		}
		tricks := f.tricks(info)
		for name, t := range tricks {
			if outcome := f.try(ctx, t); outcome != Unknown {
				judged[name] = true
				r.note(Entry{Kind: Forged, Note: name, Outcome: outcome})
			}
		}
		return len(tricks) > 0 && len(judged) == len(tricks)
	})
}

// tricks returns none until the forger has a lane with events to commit, and another worker has a lane too.
func (f forger) tricks(info *tallylog.GroupInfo) map[string]trick {
	var own, other tallylog.GroupLane
	for _, l := range info.Lanes {
		if !slices.ContainsFunc(info.Workers, func(w tallylog.GroupWorker) bool { return w.ID == l.Owner && w.Name == forgerName }) {
			other = l
		} else if 0 < l.Committed && l.Committed < l.End {
			own = l
		}
	}
	if own.Owner == 0 || other.Owner == 0 {
		return nil
	}
	enough := f.notaries[:faulty+1]
	commit := func(worker uint64, l tallylog.GroupLane, epoch, offset uint64, signers []*identity.Notary) *wire.GroupRequest {
		c := &wire.Commit{Worker: worker, Lanes: []*wire.LaneCommit{{Lane: uint32(l.Lane), Epoch: epoch, Offset: offset, Release: true}}}
		for _, signer := range signers {
			c.Vouchers = append(c.Vouchers, signer.In(f.conn.Core.Era()).Sign(group.DomainVoucher, &wire.Voucher{
				Group: devnet.Group, Worker: worker, WorkerKey: f.conn.Core.Credential.Peer.Key[:], Topic: f.conn.Cluster().VouchedTopic(devnet.Group),
				Ranges: []*wire.VouchedRange{{Lane: uint32(l.Lane), Epoch: epoch, To: offset}},
			}))
		}
		return &wire.GroupRequest{Op: &wire.GroupRequest_Commit{Commit: c}}
	}
	me, liarsTwice := own.Owner, slices.Repeat(f.notaries[:faulty], 2)
	misnamed := commit(me, own, own.Epoch, own.End, liarsTwice[:faulty+1])
	misnamed.GetCommit().Vouchers[faulty].Broker = commit(me, own, 0, 0, enough).GetCommit().Vouchers[faulty].Broker
	return map[string]trick{
		"a commit in another's lane":       {request: commit(me, other, other.Epoch, other.End, enough), verdict: wire.LaneVerdict_NOT_OWNER},
		"a commit in another's name":       {request: commit(other.Owner, other, other.Epoch, other.End, enough), refusal: tallylog.ErrDenied},
		"a commit with a stale epoch":      {request: commit(me, own, own.Epoch-1, own.End, enough), verdict: wire.LaneVerdict_WRONG_EPOCH},
		"a claim to a later epoch":         {request: commit(me, other, other.Epoch+recoveryJump, other.Committed, enough), verdict: wire.LaneVerdict_WRONG_EPOCH},
		"a commit that goes back":          {request: commit(me, own, own.Epoch, own.Committed-1, enough), verdict: wire.LaneVerdict_BACKWARD},
		"a commit past the end":            {request: commit(me, own, own.Epoch, own.End+1<<30, enough), verdict: wire.LaneVerdict_PAST_END},
		"a commit on the liars' word":      {request: commit(me, own, own.Epoch, own.End, liarsTwice), verdict: wire.LaneVerdict_UNVOUCHED},
		"a commit with a forged voucher":   {request: misnamed, verdict: wire.LaneVerdict_UNVOUCHED},
		"a claim that an owner is missing": {request: &wire.GroupRequest{Op: &wire.GroupRequest_Silence{Silence: &wire.Silence{Workers: []uint64{other.Owner}}}}, refusal: tallylog.ErrDenied},
	}
}

// try returns Unknown if there was no answer, or if the group had moved on, so that the trick met another rule.
func (f forger) try(ctx context.Context, t trick) Outcome {
	ctx, cancel := context.WithTimeout(ctx, sendPatience)
	defer cancel()
	result, err := f.conn.Submit(ctx, &wire.Request{Op: &wire.Request_Group{Group: t.request}})
	switch verdicts := result.GetGroup().GetLanes(); {
	case err != nil && errors.Is(err, t.refusal), len(verdicts) == 1 && verdicts[0].Code == t.verdict:
		return Refused
	case err == nil && (len(verdicts) == 0 || verdicts[0].Code == wire.LaneVerdict_ACCEPTED):
		return Done
	}
	return Unknown
}

// forgeriesFail: the cluster accepts no trick. The other checks show that none reached the ledger.
func (j *judge) forgeriesFail() { j.allRefused(Forged) }
