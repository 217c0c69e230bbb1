package recovery

import (
	"bytes"
	"fmt"
	"time"

	"github.com/tallyway/tallylog/internal/core/agree"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/quorum"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A hash cannot order two recoveries from the same backups, yet ids and epochs, which start above the serial, must
// rise. So each admin keeps the last plan that it signed, and signs only a higher serial. Any two quorums share an
// honest admin. The date is a second floor, for admins who have lost that record too.

// maxSerialLead is about twelve days of the date's floor. A hostile author could otherwise use up the serials.
const maxSerialLead = 1 << 40

// SerialOf returns that of a plan which may be nil or malformed, and checks no signature.
func SerialOf(plan *wire.SignedRecovery) uint64 {
	var s wire.RecoveryStatement
	_ = wire.Decode(plan.GetStatement(), &s) // it then has none
	return s.GetSerial()
}

func (p *Plan) chooseSerial() {
	passed := p.vouchedSerial()
	for _, earlier := range p.source.GetEarlier() {
		passed = max(passed, SerialOf(earlier))
	}
	p.Statement.Time = wire.Time(p.Made())
	p.Statement.Serial = max(passed+control.SerialStep, agree.TermAt(p.Made()))
}

// vouchedSerial returns the highest that an honest admin is known to have signed. For an earlier release's recovery, that is its term.
func (p *Plan) vouchedSerial() uint64 {
	var terms []uint64
	shown := append([]*wire.SignedRecovery{}, p.source.GetEarlier()...)
	for _, a := range p.Accounts {
		shown, terms = append(shown, a.GetPlan()), append(terms, a.GetTerm())
	}
	serial := max(p.Cluster.Era().Serial, quorum.Reached(p.Cluster.Witnesses(), terms))
	for _, plan := range shown {
		if SerialOf(plan) > serial && len(goodSignatures(p.Cluster, plan, p.Made())) >= p.Cluster.Witnesses() {
			serial = SerialOf(plan)
		}
	}
	return serial
}

// checkSerial takes the plans that an admin has signed before.
func (p *Plan) checkSerial(now time.Time, signed []*wire.SignedRecovery) error {
	serial, vouched := p.Statement.GetSerial(), p.vouchedSerial()
	known := max(vouched, agree.TermAt(now))
	for _, before := range signed {
		if known = max(known, SerialOf(before)); serial < SerialOf(before)+control.SerialStep && !bytes.Equal(before.GetStatement(), wire.Encode(p.Statement)) {
			return fmt.Errorf("%w: its serial %d is not far enough above %d", ErrOvertaken, serial, SerialOf(before))
		}
	}
	if serial <= vouched || serial > known+maxSerialLead {
		return fmt.Errorf("the plan's serial %d is far above both this machine's date and every plan that is proved: the brokers date it %s. "+
			"Set the wrong clocks right and plan again, or plan with --after and the joined records of those who signed the last plan", serial, p.Made().UTC().Format(time.RFC3339))
	}
	return nil
}
