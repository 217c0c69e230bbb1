package sim

import (
	"bytes"
	"crypto"
	"slices"
	"strings"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/lab/check"
	"github.com/tallyway/tallylog/internal/lab/simhost"
)

// BoundedCost holds when no member makes an honest process spend more than docs/costs.md allows.
const BoundedCost check.Promise = "bounded-cost"

// maxStepChecks is about 10 ms of a real loop's time, for which all else on it waits.
const maxStepChecks = 256

// meter is a signature scheme that counts its checks.
type meter struct {
	identity.Scheme
	run     *run
	checked map[signing]int
	// The latest step to check anything, and how much it has.
	step       simhost.Step
	stepChecks int
	request    []byte   // the signature of the one that it is opening, if any
	carried    [][]byte // has that for each voucher in stepChecks that it checked as part of a request
}

// signing is one key's signatures, as one process checks them.
type signing struct {
	process *simhost.Process
	key     identity.PublicKey
}

// addMeter must come before anything keeps the cluster. Any flood begins before the first broker starts.
func (r *run) addMeter() {
	r.meter = &meter{Scheme: identitytest.CheapScheme{}, run: r, checked: map[signing]int{}}
	r.keys.Cluster = r.keys.Cluster.WithScheme(r.meter)
	r.After(0, r.addFlooder)
}

func (m *meter) Sign(signer crypto.Signer, message []byte) ([]byte, error) {
	m.run.Signed()
	return m.Scheme.Sign(signer, message)
}

func (m *meter) Verify(claims ...identity.Claim) bool {
	step := m.run.Checked(len(claims))
	if step != m.step {
		m.step, m.stepChecks, m.request, m.carried = step, 0, nil, nil
	}
	for _, c := range claims {
		name, _, _ := bytes.Cut(c.Message, []byte{0})
		domain := identity.Domain(name)
		m.checked[signing{step.Process, c.Key}]++
		switch {
		case strings.HasPrefix(string(domain), "tallylog/request/"):
			m.request = c.Signature
		case domain != identity.DomainVoucher:
			m.request = nil
		case m.request != nil:
			m.carried = append(m.carried, m.request)
		}
		if step.OnLoop && !inBlocks(domain) {
			m.countOnLoop(domain)
		}
	}
	return m.Scheme.Verify(claims...)
}

// inBlocks is true of the signatures that make up a decided block. A broker that is
// catching up may check those of many blocks in one step, and each moves it forward.
func inBlocks(d identity.Domain) bool {
	return slices.ContainsFunc([]string{"vote", "report", "request"}, func(kind string) bool {
		return strings.HasPrefix(string(d), "tallylog/"+kind+"/")
	})
}

func (m *meter) countOnLoop(domain identity.Domain) {
	if m.stepChecks++; m.stepChecks != maxStepChecks+1 {
		return
	}
	for _, s := range m.run.servers() {
		if s.process != m.step.Process || !s.of.character.honest() {
			continue
		}
		if s == s.of.server {
			m.stepChecks, m.carried = m.stepChecks-s.of.inVoteLog(m.carried), nil
		}
		if m.stepChecks > maxStepChecks {
			m.run.violate(BoundedCost, "%s checked over %d signatures in one step of a loop, the last of them for %s", s.Address, maxStepChecks, domain)
		}
	}
}

// inVoteLog counts the signatures that are in the blocks of a broker's own log, which it opens again when it starts.
func (b *brokerNode) inVoteLog(signatures [][]byte) int {
	s, err := b.openCopy((*simhost.Disk).Snapshot)
	if err != nil {
		return 0
	}
	others := slices.Clone(signatures)
	for record, err := range s.Votes.Scan(0) {
		others = slices.DeleteFunc(others, func(signature []byte) bool { return err == nil && bytes.Contains(record.Data, signature) })
	}
	return len(signatures) - len(others)
}
