package recovery

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/pemtext"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A plan's file is PEM: the plan, and then a block for each signature. So copies that were
// signed side by side can be joined end to end.
const (
	planBlock      = "TALLYLOG RECOVERY PLAN"
	signatureBlock = "TALLYLOG RECOVERY SIGNATURE"
	recordBlock    = "TALLYLOG RECOVERY RECORD"
	clusterHeader  = "Cluster"
)

// File encodes the plan and its signatures.
func (p *Plan) File() []byte {
	file := pem.EncodeToMemory(&pem.Block{Type: planBlock, Headers: map[string]string{clusterHeader: p.Cluster.ID.String()}, Bytes: wire.Encode(p.source)})
	for _, s := range p.signatures {
		file = append(file, pem.EncodeToMemory(&pem.Block{Type: signatureBlock, Bytes: wire.Encode(s)})...)
	}
	return file
}

// ParseFile reads what File returned, and believes nothing in it but signatures. It refuses
// a plan with older keys than those of the reader's own chain, so that no recovery brings any back.
func ParseFile(known *identity.Chain, file []byte) (*Plan, error) {
	source, signatures, err := decodeFile(known.Cluster(), file)
	if err != nil {
		return nil, err
	}
	clusters := known.Clusters()
	chain, err := identity.NewChain(clusters[len(clusters)-1]).Follow(source.GetLinks()...)
	if err != nil {
		return nil, fmt.Errorf("its proofs of keys do not hold: %w", err)
	}
	own, err := known.Follow(source.GetLinks()...)
	if err != nil || own.Cluster().Stage() != chain.Cluster().Stage() ||
		!slices.EqualFunc(own.Cluster().Contacts(), chain.Cluster().Contacts(), identity.SameContact) || !identity.SameRoster(own.Cluster(), chain.Cluster()) {
		return nil, errors.New("this cluster file has a change of keys or addresses, or a recovery, that the plan lacks: make a new plan with this file")
	}
	p, err := NewPlan(chain, source.GetAccounts(), source.GetEarlier()...)
	if err == nil {
		p.signatures = signatures
	}
	return p, err
}

// Record encodes what an admin keeps of the last plan that it has signed.
func Record(plan *wire.SignedRecovery) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: recordBlock, Bytes: wire.Encode(plan)})
}

// ParseRecord undoes Record. Records may be joined end to end, and it then joins the signatures of the highest plan.
func ParseRecord(file []byte) (*wire.SignedRecovery, error) {
	text, err := pemtext.Tidy(file)
	var highest *wire.SignedRecovery
	for block, rest := pem.Decode(text); block != nil && err == nil; block, rest = pem.Decode(rest) {
		plan := new(wire.SignedRecovery)
		switch {
		case block.Type != recordBlock || wire.Decode(block.Bytes, plan) != nil:
			err = errors.New("it holds something else")
		case SerialOf(plan) > SerialOf(highest):
			highest = plan
		case highest != nil && bytes.Equal(plan.GetStatement(), highest.GetStatement()):
			highest.Signatures = append(highest.Signatures, plan.GetSignatures()...)
		}
	}
	if err != nil || highest == nil {
		return nil, errors.Join(errors.New("it is not a whole record of a signed recovery plan"), err)
	}
	return highest, nil
}

func decodeFile(known *identity.Cluster, file []byte) (*wire.RecoveryPlan, []*wire.RecoverySignature, error) {
	text, err := pemtext.Tidy(file)
	if err != nil {
		return nil, nil, fmt.Errorf("it is not a whole recovery plan: %w", err)
	}
	var plan *pem.Block
	var signatures []*wire.RecoverySignature
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		signature := new(wire.RecoverySignature)
		switch {
		case block.Type == signatureBlock && wire.Decode(block.Bytes, signature) == nil:
			signatures = append(signatures, signature)
		case block.Type != planBlock:
			return nil, nil, fmt.Errorf("it holds a block of type %.60q that is no part of a recovery plan", block.Type)
		case plan != nil && !bytes.Equal(plan.Bytes, block.Bytes):
			return nil, nil, errors.New("it holds two different plans")
		default:
			plan = block
		}
	}
	var source wire.RecoveryPlan
	if plan == nil || wire.Decode(plan.Bytes, &source) != nil {
		return nil, nil, errors.New("it is not a whole recovery plan")
	}
	if of := plan.Headers[clusterHeader]; of != known.ID.String() {
		return nil, nil, fmt.Errorf("it is for cluster %.64s, not for %s", of, known.ID)
	}
	return &source, signatures, nil
}
