package apitest

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	sdk "github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/member"
	"github.com/tallyway/tallylog/tallytest"
)

// unasked are the methods of Client that change something, tell of the present, or take no topic or group.
var unasked = strings.Fields(`Admin AwaitCommitted Close ClusterFile DescribeCluster ForgetProducer Hold Member NewWorker OpenProducer
	OpenReader Pause Producers ProveLie ReadBatches Renew Resume Stats Status`)

// questionsOfThePast has, by method, all else that a client can ask of the topics "old" and "live", and of their deleted group.
func questionsOfThePast(ctx context.Context, c *tallylog.Client, group uint64, at time.Time, proof []byte) map[string]func(topic string) (any, error) {
	verified := func(proof []byte, err error) (any, error) {
		if err != nil {
			return nil, err
		}
		found, err := c.Verify(proof)
		if err == nil {
			found.Event.SpareSigners, found.Event.Renew = 0, false // which depend on who answered first
		}
		return found.Event, err
	}
	filter := func(topic string) tallylog.HistoryFilter {
		return tallylog.HistoryFilter{Group: tallytest.Group, GroupID: &group, Topic: topic}
	}
	return map[string]func(string) (any, error){
		"Cut":           func(topic string) (any, error) { return c.Cut(ctx, topic, at) },
		"DeletedGroups": func(string) (any, error) { return c.DeletedGroups(ctx, tallytest.Group) },
		"DescribeGroup": func(string) (any, error) { return c.DescribeGroup(ctx, tallytest.Group) },
		"DescribeTopic": func(topic string) (any, error) { return c.DescribeTopic(ctx, topic) },
		"Ledger":        func(topic string) (any, error) { return Collect(c.Ledger(ctx, filter(topic))) },
		"Moves":         func(topic string) (any, error) { return Collect(c.Moves(ctx, filter(topic))) },
		"OffsetsAt":     func(topic string) (any, error) { return c.OffsetsAt(ctx, topic, at) },
		"Overhead":      func(topic string) (any, error) { return c.Overhead(topic), nil },
		"Prove":         func(topic string) (any, error) { return verified(c.Prove(ctx, topic, 0, 1)) },
		"Read": func(topic string) (any, error) {
			return Collect(c.Read(ctx, tallylog.Span{Topic: topic, UntilEnd: true}))
		},
		"Rejected":   func(topic string) (any, error) { return Collect(c.Rejected(ctx, filter(topic))) },
		"RenewProof": func(string) (any, error) { return verified(c.RenewProof(ctx, proof)) },
		"Verify":     func(string) (any, error) { return verified(proof, nil) },
	}
}

func TestEveryQuestionIsAskedAcrossAForgetting(t *testing.T) {
	asked := questionsOfThePast(t.Context(), nil, 0, time.Time{}, nil)
	for method := range reflect.TypeFor[*tallylog.Client]().Methods() {
		if asked[method.Name] == nil && !slices.Contains(unasked, method.Name) {
			t.Errorf("questionsOfThePast lacks %s", method.Name)
		}
	}
}

// A topic's deletion may change answers. That it later gives up its place may change none, but for calling it by its id.
func TestForgettingATopicChangesNoAnswer(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		ctx, old := t.Context(), everyones("old", 1)
		old.Readers = []string{"bank-0", "bank-1"}
		topics := []tallylog.TopicConfig{old, everyones("live", 1)}
		for len(topics) < identity.MaxTopics {
			topics = append(topics, everyones(fmt.Sprint("spare-", len(topics)), 1))
		}
		cluster := madeup.Cluster(t, tallytest.Config{Topics: topics})
		ApplyChanges(t, cluster, tallylog.CreateGroup(tallylog.GroupConfig{Name: tallytest.Group, Topics: []string{"old", "live"}, Members: old.Readers}, nil))
		giveTopicKeys(t, cluster, 1)
		writer := cluster.Client(0)
		producer, err := writer.OpenProducer(ctx, "")
		must(t, err)
		for _, topic := range []string{"old", "old", "live", "live"} {
			pending, err := producer.Send(ctx, nil, tallylog.Event{Topic: topic, Value: []byte("paid")})
			must(t, err)
			must(t, errorOf(pending.Wait(ctx)))
		}
		leave, result := RunWorker(t, writer, tallylog.WorkerConfig{Topics: []string{"old", "live"}, MaxBatch: 1}, func(_ context.Context, b tallylog.Batch) error {
			if b.Offset == 1 {
				return tallylog.Reject(1, "no such account")
			}
			return nil
		})
		soon, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if err := writer.AwaitCommitted(soon, tallytest.Group, tallylog.Cut{Topic: "live", Ends: []uint64{2}}); err != nil {
			leave()
			t.Fatal(err, result())
		}
		leave()
		group, err := writer.DescribeGroup(ctx, tallytest.Group)
		must(t, err)
		claimed, err := writer.Prove(ctx, "old", 0, 1)
		must(t, err)
		at := time.Now()
		ApplyChanges(t, cluster, tallylog.DeleteGroup(tallytest.Group), tallylog.DeleteTopic("old"))
		time.Sleep(10 * time.Second)

		ask := func() map[string]string {
			answers := map[string]string{}
			for m := range 3 { // the writer, the other reader, and one that never read the old topic
				c := madeup.Dial(t, cluster.Profile(m))
				must(t, errorOf(c.DescribeCluster(ctx)))
				for method, question := range questionsOfThePast(ctx, c, group.ID, at, claimed) {
					for _, topic := range []string{"old", "live"} {
						answers[fmt.Sprintf("bank-%d's %s of %s", m, method, topic)] = gist(question(topic))
					}
				}
			}
			return answers
		}
		before := ask()
		for question, want := range map[string]string{"bank-1's Prove of live": "no such account", "bank-1's RenewProof of old": "bank-0, bank-1", "bank-2's Ledger of live": "denied"} {
			if !strings.Contains(before[question], want) {
				t.Fatalf("%s gives %s", question, before[question])
			}
		}
		ApplyChanges(t, cluster, tallylog.CreateTopic(everyones("new", 1)))
		for question, answer := range ask() {
			refusals := []string{"denied", "gone"}
			if strings.HasSuffix(question, "of old") && slices.Contains(refusals, answer) && slices.Contains(refusals, before[question]) {
				continue
			}
			if strings.ReplaceAll(answer, "#1", "old") != before[question] {
				t.Errorf("%s gave\n%s\nand now gives\n%s", question, before[question], answer)
			}
		}
	})
}

// giveTopicKeys has a member publish keys that come from the topics' names, as it does for its first limited reader.
func giveTopicKeys(t *testing.T, cluster *tallytest.Cluster, m int) {
	folder, err := member.Open(filepath.Dir(cluster.Profile(m)))
	must(t, err)
	must(t, errorOf(folder.Issue(identity.Peer{Name: "clerk", Roles: identity.Reader, Limits: "topic:old"}, time.Hour, folder.Identity("clerk"))))
	conn := sdk.Of(cluster.Client(m))
	must(t, errorOf(conn.Describe(t.Context())))
	history, _, err := conn.AppliedChanges(t.Context())
	must(t, err)
	plan, err := folder.PlanKeys(conn.Cluster(), history, member.Purpose{})
	must(t, err)
	must(t, errorOf(conn.Submit(t.Context(), plan.Publication)))
}

// gist leaves out a refusal's wording.
func gist(answer any, err error) string {
	switch {
	case errors.Is(err, tallylog.ErrDenied):
		return "denied"
	case errors.Is(err, tallylog.ErrNotFound), errors.Is(err, tallylog.ErrTrimmed):
		return "gone"
	case err != nil:
		return err.Error()
	}
	text, err := json.Marshal(answer)
	return fmt.Sprint(string(text), err)
}
