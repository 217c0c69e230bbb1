package tallylog

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/control"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	"github.com/tallyway/tallylog/internal/protocol/evidence"
)

// Verify checks a file from Prove or ProveLie against the cluster file at the given
// path, and the changes of keys that clients have kept beside it. It uses no network and no secret. An unreadable cluster file is ErrInvalid.
func Verify(clusterFile string, proof []byte) (Finding, error) {
	known, err := config.LoadCluster(clusterFile)
	if err == nil {
		known, err = known.Newest()
	}
	var latest *identity.Cluster
	if err == nil {
		latest, err = known.Filed().ClusterFile.Barring(known.Cluster)
	}
	if err != nil {
		return Finding{}, fmt.Errorf("%w cluster file: %w", ErrInvalid, err)
	}
	finding, err := verify(latest, known.Chain.Clusters(), known.ClusterFile.Doubts(), proof)
	if err != nil {
		return Finding{}, fmt.Errorf("the proof does not hold: %w", err)
	}
	return finding, nil
}

// Verify is like the function Verify, but starts from the keys that the client trusts, and the recoveries that it has heard of.
func (c *Client) Verify(proof []byte) (Finding, error) {
	return verify(c.conn.Cluster(), c.conn.Core.Trust.Chain().Clusters(), c.conn.Profile.ClusterFile.After(c.conn.Core.FirstEraDoubts()).Doubts(), proof)
}

// verify counts only the brokers' present keys, since one that was replaced may have leaked, and would count beside the
// f hostile members. An earlier CA may stand behind a worker's request, which those brokers name by its hash.
func verify(latest *identity.Cluster, earlier []*identity.Cluster, doubts control.Recoveries, file []byte) (Finding, error) {
	p, e, err := dispute.Decode(file)
	if err == nil && p != nil {
		err = dispute.Stands(p, latest, doubts)
	} else if err == nil {
		err = evidence.Stands(e, latest, doubts)
	}
	if err != nil {
		return Finding{}, err
	}
	if p != nil { // a disclosure under a replaced CA is void
		p.Disclosures = slices.DeleteFunc(p.Disclosures, func(d *wire.Disclosure) bool {
			return !certified(latest, d) && slices.ContainsFunc(earlier, func(then *identity.Cluster) bool { return certified(then, d) })
		})
	}
	finding, err := verifyUnder(latest, latest, p, e)
	if err == nil {
		return finding, nil
	}
	for _, then := range earlier {
		if mixed, invalid := withBrokersOf(latest, then); invalid == nil {
			if finding, unsound := verifyUnder(mixed, latest, p, e); unsound == nil {
				finding.Replaced = replacedSince(mixed, latest)
				return finding, nil
			}
		}
	}
	for _, then := range earlier {
		if _, unsound := verifyUnder(then, latest, p, e); unsound == nil && !identity.SameRoster(then, latest) {
			return Finding{}, fmt.Errorf("the voters have changed since it was made, and fewer than %d of the present ones signed it", latest.Witnesses())
		} else if unsound == nil {
			return Finding{}, fmt.Errorf("it rests on keys that have since been replaced, and whoever has one of those could have forged it: the members with new keys are %s",
				strings.Join(replacedSince(then, latest), ", "))
		}
	}
	return Finding{}, fmt.Errorf("%w; if it was made after members' keys were replaced, use a newer cluster file, from tallylog cluster export", err)
}

func certified(c *identity.Cluster, d *wire.Disclosure) bool {
	_, err := c.Authenticate(wire.MemberID(d.Member), d.Certificate)
	return err == nil
}

// withBrokersOf returns the latest configuration with an earlier one's CAs.
func withBrokersOf(latest, then *identity.Cluster) (*identity.Cluster, error) {
	mixed := proto.CloneOf(latest.Config)
	for id, m := range then.Config.GetMembers()[:min(then.Members(), latest.Members())] {
		mixed.Members[id].Ca, mixed.Members[id].FormerCa = m.Ca, m.FormerCa
	}
	if identity.SameRoster(then, latest) {
		mixed.Rules = then.Config.Rules // the first read certificates in another way
	}
	return latest.Instead(mixed)
}

func replacedSince(then, now *identity.Cluster) (members []string) {
	for id, m := range now.Config.GetMembers()[:min(then.Members(), now.Members())] {
		old := then.Member(wire.MemberID(id))
		if retired := len(old.FormerCa) > 0 && !bytes.Equal(old.FormerCa, m.FormerCa); retired || !bytes.Equal(old.BrokerKey, m.BrokerKey) || !bytes.Equal(old.Ca, m.Ca) {
			members = append(members, m.Name)
		}
	}
	return members
}

func verifyUnder(cluster, latest *identity.Cluster, p *wire.EventProof, e *wire.Evidence) (Finding, error) {
	if e != nil {
		lie, err := evidence.Verify(cluster, e)
		return Finding{Fingerprint: cluster.ID.String(), Lie: &ProvenLie{int(cluster.MemberAt(wire.Seat(e.Broker))), cluster.Broker(wire.Seat(e.Broker)).GetName(), lie}}, err
	}
	event, err := dispute.VerifyEarlierEvent(cluster, latest, p)
	if err != nil {
		return Finding{}, err
	}
	if latest.Member(event.Origin.Member) == nil {
		return Finding{}, fmt.Errorf("its sender, member %d, was admitted after the cluster file was made", event.Origin.Member)
	}
	made, _ := cluster.Opened(p.GetOpening()) // which has been verified
	return Finding{Fingerprint: cluster.ID.String(), Event: newProvenEvent(latest, made.Era(), event)}, nil
}
