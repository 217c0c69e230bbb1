package recovery

import (
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/pemtext"
	"github.com/tallyway/tallylog/internal/format/wire"
)

// A plan's file is PEM: the plan, and then a block for each signature. So copies that were
// signed side by side can be joined end to end.
const (
	planBlock      = "TALLYLOG RECOVERY PLAN"
	signatureBlock = "TALLYLOG RECOVERY SIGNATURE"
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

// ParseFile reads what File returned, and believes nothing in it but signatures.
func ParseFile(known *identity.Cluster, file []byte) (*Plan, error) {
	source, signatures, err := decodeFile(known, file)
	if err != nil {
		return nil, err
	}
	return planFrom(known, source, signatures)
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

func planFrom(known *identity.Cluster, source *wire.RecoveryPlan, signatures []*wire.RecoverySignature) (*Plan, error) {
	p, err := NewPlan(known, source.GetAnswers())
	if err == nil && len(source.GetReinstated()) > 0 {
		err = p.reinstate(source.GetReinstated())
	}
	if err != nil {
		return nil, err
	}
	p.signatures = signatures
	return p, nil
}
