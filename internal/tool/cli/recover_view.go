package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
)

// planView is what an admin must know before signing.
type planView struct {
	Fingerprint string    `json:"fingerprint"`
	Made        time.Time `json:"made"`
	Height      uint64    `json:"height"`
	Locked      bool      `json:"keeps_locked_block"`
	Whole       []string  `json:"whole"`
	Marked      []string  `json:"must_rejoin"`
	Unheard     []string  `json:"unheard"`
	LiarsToLose int       `json:"liars_needed_for_loss"`
	Risks       []string  `json:"risks"`
	Signers     []string  `json:"signed_by"`
	Needed      int       `json:"signatures_needed"`
}

func (a *app) printPlan(p *recovery.Plan) error {
	var signers []wire.Seat
	for _, s := range p.Signed(time.Now()).GetSignatures() {
		seat, _ := p.Cluster.SeatOf(wire.MemberID(s.GetMember())) // or it would not count
		signers = append(signers, seat)
	}
	slices.Sort(signers)
	v := planView{
		Fingerprint: p.Fingerprint(), Made: p.Made().UTC(), Height: p.Statement.GetHeight(), Locked: p.Statement.GetLock() != nil,
		Whole: p.Names(p.Whole()), Marked: p.Names(p.Marked()), Unheard: p.Names(p.Unheard()),
		LiarsToLose: p.LiarsToLose(), Risks: planRisks(p), Signers: p.Names(signers), Needed: p.Cluster.Quorum(),
	}
	return a.print(v, func(t *table) {
		t.row("MEMBER", "BROKER", "DECIDED", "EXECUTED")
		for id, account := range p.Accounts {
			name := p.Cluster.Broker(wire.Seat(id)).GetName()
			switch {
			case account == nil:
				t.row(name, "NOT HEARD", "-", "-")
			case account.GetWhole():
				t.row(name, "whole", account.GetHeight(), account.GetExecuted())
			default:
				t.row(name, "must rejoin", account.GetHeight(), account.GetExecuted())
			}
		}
		t.section(fmt.Sprintf("The cluster will go on above block %d, the highest that any broker could prove.", v.Height))
		if v.Locked {
			t.row(fmt.Sprintf("Block %d may have been decided too, and is kept.", v.Height+1))
		}
		for _, risk := range v.Risks {
			t.row(risk)
		}
		t.section("made", v.Made)
		t.row("fingerprint", v.Fingerprint)
		t.row("signatures", fmt.Sprintf("%d of the %d needed", len(v.Signers), v.Needed), v.Signers)
	})
}

// planRisks says in sentences what may be lost, and what may keep the plan from working.
func planRisks(p *recovery.Plan) []string {
	names := func(ids []wire.Seat) string { return strings.Join(p.Names(ids), ", ") }
	var risks []string
	add := func(format string, args ...any) { risks = append(risks, fmt.Sprintf(format, args...)) }
	height := p.Statement.GetHeight()

	complete, kept := p.Complete(), "Nothing that was acknowledged is lost"
	if len(complete) == 0 {
		kept = "No decided block is given up"
	}
	if liars := p.LiarsToLose(); liars == 0 {
		add("ACKNOWLEDGED EVENTS MAY BE LOST: the brokers that must rejoin or were not heard are a quorum, and may have decided later blocks by themselves.")
	} else if liars > p.Cluster.Faulty() {
		add("No decided block is given up, and the whole brokers may be enough to let the others rejoin without this plan.")
	} else {
		add("%s, unless %d or more of %s hide later blocks or run on old disks that were not marked.", kept, liars, names(p.Whole()))
	}
	if ids, highest := p.Withheld(); len(ids) > 0 {
		add("BLOCKS UP TO %d ARE GIVEN UP. The folders of these have parts of them, but no broker can execute them: %s. "+
			"A copy of a running broker's folder may lack their bundles, or the checkpoint and votes that lead to them. "+
			"If a better folder exists, start its broker and plan again.", highest, names(ids))
	}
	if lost := p.Statement.GetReinstated(); len(lost) > 0 {
		add("Changes of CAs or addresses were lost, which the members need in order to go on. So the plan puts version %d of the configuration in force again, "+
			"with every change of topics, groups and settings that came before it. "+
			"But a group that was made again with the same topic and start goes on as the earlier one.", lost[len(lost)-1].GetVersion())
	}
	if warning := p.LostMoves(); warning != "" {
		add("%s", warning)
	}
	if len(p.Outvoted) > 0 {
		add("Left out: %s. They locked a block under an earlier plan, and a quorum has since gone on from the blocks that it gave up.", names(p.Outvoted))
	}
	if unheard := slices.DeleteFunc(p.Unheard(), func(id wire.Seat) bool { return slices.Contains(p.Outvoted, id) }); len(unheard) > 0 {
		add("Not heard: %s. Any later block that only they hold is given up, so start them and plan again if you can.", names(unheard))
	}
	if ahead := p.Ahead(); len(ahead) > 0 {
		add("These claim a block above %d, and gave no proof of it: %s. If that is true, the marked brokers will wait for them.", height, names(ahead))
	}
	for _, id := range p.Whole() {
		if awaiting := p.Awaiting(id); len(awaiting) > 0 {
			name := p.Cluster.Broker(id).GetName()
			add("These took an earlier plan, and still wait for %s to show its lock: %s. If this plan does not help, plan again with --without %s, "+
				"which counts it as not heard.", name, names(awaiting), name)
		}
	}
	switch {
	case len(p.Executed()) == 0:
		add("NO BROKER HAS EXECUTED BLOCK %d. If that lasts, some ordered events are on no disk that was heard, and this plan will not make the cluster answer again: see tallylog recover export.", height)
	case len(complete) == 0:
		add("OLDER EVENTS MAY BE LOST: every broker has a gap in its history, and what they all lack cannot be had again.")
	case len(complete) < p.Cluster.Witnesses():
		add("That every event is still on some disk rests on the word of %s alone. If it is untrue, events are lost, or the cluster will not answer again.", names(complete))
	}
	if len(p.Statement.GetCheckpoints()) == 0 && len(p.Executed()) < p.Cluster.Quorum() {
		add("No checkpoint is proved by %d brokers, so those that are behind can catch up only if the others can give them every block and bundle.", p.Cluster.Witnesses())
	}
	return risks
}
