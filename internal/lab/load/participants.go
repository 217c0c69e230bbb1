package load

import (
	"cmp"
	"context"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/scenario"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

// participantCA follows from a secret in the plan's folder, so that every machine has the same, and a thousand need no files.
func participantCA(dir devnet.Dir, member int) (identity.Authority, error) {
	secret, err := os.ReadFile(filepath.Join(dir.Member(0), "client.key"))
	if err != nil {
		return identity.Authority{}, err
	}
	seed := sha256.Sum256(fmt.Append(secret, member))
	return identity.NewAuthority(devnet.MemberName(member), ed25519.NewKeyFromSeed(seed[:]))
}

// AdmitParticipants has the voters admit one for each producer.
func AdmitParticipants(ctx context.Context, dir devnet.Dir, s *scenario.Scenario) error {
	cards := make([]tallylog.Card, s.Load.Producers)
	for i := range cards {
		ca, err := participantCA(dir, s.Cluster.Brokers+i)
		reading, unmade := ecdh.X25519().GenerateKey(nil) // only so that the configuration has its real size
		if err := cmp.Or(err, unmade); err != nil {
			return err
		}
		cards[i] = tallylog.Card{Name: devnet.MemberName(s.Cluster.Brokers + i), CA: ca.Certificate, ReadingKey: reading.PublicKey().Bytes()}
	}
	client, err := tallylog.Dial(ctx, dir.Profile())
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	_, err = client.Admin().Propose(ctx, "", tallylog.AdmitMember(cards...))
	return err
}

// awaitAdmission returns all of a participant's credentials that are not its own.
func (p *process) awaitAdmission(ctx context.Context) (common tallylog.Credentials, _ error) {
	client, err := p.dial(ctx, 0)
	if err != nil {
		return common, err
	}
	defer func() { _ = client.Close() }()
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if info, err := client.DescribeCluster(ctx); err == nil && len(info.Members) > p.Scenario.Cluster.Brokers {
			common.Fingerprint = info.Fingerprint
			common.ClusterFile, err = client.ClusterFile(ctx)
			return common, err
		}
	}
	return common, fmt.Errorf("the participants were not admitted: %w", ctx.Err())
}

// dialParticipant is dial for one of those.
func (p *process) dialParticipant(ctx context.Context, member int, options ...tallylog.Option) (*tallylog.Client, error) {
	own, unadmitted := p.admitted()
	ca, err := participantCA(p.Dir, member)
	public, signer, unmade := ed25519.GenerateKey(nil)
	if err := cmp.Or(unadmitted, err, unmade); err != nil {
		return nil, err
	}
	own.Member, own.Signer = devnet.MemberName(member), signer
	holder := identity.Peer{Name: "client", Roles: identity.Producer, Key: identity.PublicKey(public), NotAfter: time.Now().AddDate(1, 0, 0).UnixNano()}
	if own.Certificate, err = ca.Issue(holder); err != nil {
		return nil, err
	}
	return tallylog.DialWith(ctx, own, options...)
}
