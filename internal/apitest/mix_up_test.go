package apitest

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/proof"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/internal/protocol/delivery"
	"github.com/tallyway/tallylog/internal/protocol/dispute"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// firstChain appends a topic's first event, and returns the running hash after it.
func firstChain(t *testing.T, c *tallylog.Client, topic string) []byte {
	p, err := c.OpenProducer(t.Context(), "")
	must(t, err)
	_, err = p.Send(t.Context(), nil, tallylog.Event{Topic: topic, Value: []byte(topic)})
	must(t, errors.Join(err, p.Close(t.Context())))
	o, err := sdk.Of(c).CurrentOutline(t.Context(), topic)
	must(t, err)
	q := &wire.OffsetsQuery{Topic: o.Topic.Id, Time: math.MaxInt64, Chains: true, Lanes: []*wire.LaneRange{{To: 1}}}
	found, err := sdk.Of(c).Ask(t.Context(), &wire.Query{Height: o.Lanes.Height, Question: &wire.Query_Offsets{Offsets: q}})
	must(t, err)
	return found.Answer.Chains[0]
}

// signedChain has a member's broker sign a running hash as that of the first topic's first event.
func signedChain(t *testing.T, cluster *tallytest.Cluster, m int, chain []byte) *wire.HeadClaim {
	broker, err := config.LoadBroker(filepath.Join(filepath.Dir(cluster.Profile(m)), member.BrokerFile))
	must(t, err)
	down := &wire.FeedDown{Parts: []*wire.FeedPart{{End: 1, Chain: chain}}}
	delivery.SignHeads(identity.NewNotary(broker.Cluster, wire.MemberID(m), broker.Credential.Signer), 0, lane.Topics{1}, down)
	return &wire.HeadClaim{Chain: chain, Root: down.Root, OnDemand: true, Path: down.Parts[0].Path}
}

func TestEvidenceOfMixedTopicsIsToldFromOtherLiesAndOnlyAVoteClearsIt(t *testing.T) {
	for name, c := range map[string]struct {
		accused, witnesses string
		mixedUp            []string
	}{
		"the accused mixed them":   {"cancels", "orders", []string{"bank-3"}},
		"its witnesses mixed them": {"orders", "cancels", []string{"bank-1", "bank-2"}},
		"another lie":              {"forged", "orders", nil},
		"an empty topic's hash":    {"empty", "orders", nil},
	} {
		madeup.Run(t, name, func(t *testing.T) {
			cluster := madeup.Cluster(t, tallytest.Config{
				Topics: []tallylog.TopicConfig{everyones("orders", 1), everyones("quiet", 1), everyones("cancels", 1)},
				Groups: []tallylog.GroupConfig{{Name: tallytest.Group, Topic: "orders", Members: []string{"*"}}},
			})
			ctx, client := t.Context(), cluster.Client(0)
			conn := sdk.Of(client)
			chains := map[string][]byte{"orders": firstChain(t, client, "orders"), "cancels": firstChain(t, client, "cancels"), "forged": slices.Repeat([]byte{1}, proof.Size)}
			chains["empty"] = make([]byte, proof.Size)
			head := &wire.FalseHead{Topic: 1, Offset: 1, Accused: signedChain(t, cluster, 3, chains[c.accused])}
			for m := 1; m <= 2; m++ {
				head.Witnesses = append(head.Witnesses, signedChain(t, cluster, m, chains[c.witnesses]))
			}
			conn.Loop.Post(func() {
				conn.Core.Accuse(3, &wire.Evidence{Broker: 3, Opening: conn.Cluster().Era().Opening, Lie: &wire.Evidence_Head{Head: head}})
			})
			time.Sleep(time.Second)
			file, err := client.ProveLie(ctx, 3)
			must(t, err)
			_, e, _ := dispute.Decode(file)
			found, err := conn.FindMixUp(ctx, e)
			if must(t, err); !slices.Equal(found.Signers, c.mixedUp) || (found.Topic == "cancels") != (c.mixedUp != nil) || found.Unchecked != nil {
				t.Fatalf("found %+v", found)
			}

			signer := append(found.Signers, "bank-3")[0]
			fresh, err := member.Create(t.TempDir(), config.Card{Name: signer, Address: "127.0.0.1:1"}, "")
			must(t, err)
			_, err = cluster.Client(3).Admin().Propose(ctx, "", tallylog.ReplaceMember(tallylog.Card(fresh.Card)))
			must(t, err)
			if time.Sleep(time.Second); errorOf(client.ProveLie(ctx, 3)) != nil {
				t.Fatal("the accused cleared the evidence by itself")
			}
			replaceMember(t, cluster, signer)
			time.Sleep(5 * time.Second)
			if _, err := client.ProveLie(ctx, 3); !errors.Is(err, tallylog.ErrNotFound) || errorOf(client.Verify(file)) == nil {
				t.Errorf("the evidence outlasts the keys of %s: %v", signer, err)
			}
		})
	}
}
