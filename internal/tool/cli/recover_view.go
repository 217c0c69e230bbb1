package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/recovery"
	"github.com/tallyway/tallylog/internal/sdk/health"
)

// planView is what an admin must know before signing.
type planView struct {
	Fingerprint string    `json:"fingerprint"`
	Made        time.Time `json:"made"`
	Serial      uint64    `json:"serial"`
	GivesUp     bool      `json:"gives_up_blocks"`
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
		Fingerprint: p.Fingerprint(), Made: p.Made().UTC(), Height: p.Statement.GetHeight(), Locked: !p.Statement.GetGiveUp() && p.Top() > p.Statement.GetHeight(),
		Serial: p.Statement.GetSerial(), GivesUp: p.Statement.GetGiveUp(),
		Whole: p.Names(p.Whole()), Marked: p.Names(p.Marked()), Unheard: p.Names(p.Unheard()),
		LiarsToLose: p.LiarsToLose(), Risks: planRisks(p), Signers: p.Names(signers), Needed: p.Cluster.Quorum(),
	}
	return a.print(v, func(t *table) {
		t.row("MEMBER", "BROKER", "DECIDED", "EXECUTED")
		for _, id := range p.Cluster.Roster().Held() {
			name, account := p.Cluster.Broker(id).GetName(), p.Accounts[id]
			switch {
			case account == nil:
				t.row(name, "NOT HEARD", "-", "-")
			case account.GetWhole():
				t.row(name, "whole", account.GetHeight(), account.GetExecuted())
			default:
				t.row(name, "must rejoin", account.GetHeight(), account.GetExecuted())
			}
		}
		t.section(fmt.Sprintf("The cluster will go on above block %d, the highest that any broker says it can execute.", v.Height))
		if v.Locked {
			t.row(fmt.Sprintf("Block %d may have been decided too, and is kept.", v.Height+1))
		}
		for _, risk := range v.Risks {
			t.row(risk)
		}
		t.section("made", v.Made)
		t.row("serial", v.Serial)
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
	switch liars := p.LiarsToLose(); {
	case p.Statement.GetGiveUp():
		add("ACKNOWLEDGED EVENTS MAY BE LOST: no broker can execute block %d, since some of its events have not been found.", height+1)
	case liars == 0:
		add("ACKNOWLEDGED EVENTS MAY BE LOST: the brokers that must rejoin or were not heard are a quorum, and may have decided later blocks by themselves.")
	case liars > p.Cluster.Faulty():
		add("No decided block is given up, and the whole brokers may be enough to let the others rejoin without this plan.")
	default:
		add("%s, unless %d or more of %s hide later blocks or run on old disks that were not marked.", kept, liars, names(p.Whole()))
	}
	if rules := identity.Rules(p.Statement.GetRules()); p.MayLoseVotes() && rules >= identity.EighthRules {
		add("Votes in any lost blocks are lost too, so a topic may no longer list its archives. So is one that took a reader, writer or worker off a list, banned a member or paused a group. " +
			"Clients and retention will wait until you have repeated them, and each lost request to pause, and a quorum has approved tallylog cluster reopen.")
	} else if p.MayLoseVotes() {
		if rules == identity.SeventhRules {
			add("Votes in any lost blocks are lost too, so a topic may no longer list its archives. Retention will pause until you have repeated them and run tallylog cluster reopen.")
		} else if p.Statement.GetGiveUp() || p.LiarsToLose() == 0 {
			add("Votes in lost blocks are lost too, so a topic may no longer list its archives, and retention then waits for none. Check each with tallylog topic describe before producers start.")
		}
		add("A lost vote that took a reader, writer or worker off a list, banned a member or paused a group is undone as soon as the cluster runs, and nothing waits for it. " +
			"Stop producers and workers before you apply this plan, and start them once you have repeated each such vote, and each lost request to pause.")
	}
	if ids, highest := p.Traces(); len(ids) > 0 {
		add("BLOCKS UP TO %d ARE GIVEN UP. The folders of these have parts of them, but no broker can execute them: %s. "+
			"If a better folder or backup exists, start its broker and plan again.", highest, names(ids))
	}
	if unheard := p.Unheard(); len(unheard) > 0 {
		add("Not heard: %s. Any later block that only they hold is given up, so start them and plan again if you can.", names(unheard))
	}
	if awaited := health.Awaited(p.Cluster, p.Accounts); awaited != "" {
		add("The brokers that took an earlier plan %s. That counts a broker as not heard.", awaited)
	}
	switch {
	case len(complete) == 0:
		add("OLDER EVENTS MAY BE LOST: every broker has a gap in its history, and what they all lack cannot be had again.")
	case len(complete) < p.Cluster.Witnesses():
		add("That every event is still on some disk rests on the word of %s alone. If it is untrue, events are lost, or this plan will not work.", names(complete))
	}
	if len(p.Statement.GetCheckpoints()) == 0 && len(p.Holders()) < p.Cluster.Quorum() {
		add("No checkpoint is proved by %d brokers, so those that are behind can catch up only if the others can give them every block and bundle.", p.Cluster.Witnesses())
	}
	if p.Cluster.Rules() < identity.FifthRules {
		add("If the cluster has not voted for version %d of the rules, this puts them in force. Brokers and clients of releases that lack them then stop.", identity.FifthRules)
	}
	return risks
}
