package kafka_test

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/kafka"
	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/internal/lab/madeup"
	"github.com/tallyway/tallylog/tallytest"
)

func groupOver(lanes uint32, topics ...string) (c tallytest.Config) {
	all := []string{"*"}
	for _, name := range topics {
		c.Topics = append(c.Topics, tallylog.TopicConfig{Name: name, Lanes: lanes, Writers: all, Readers: all})
	}
	c.Groups = []tallylog.GroupConfig{{Name: group, Topics: topics, Members: all}}
	return c
}

// patientPair has a group of two topics, which takes no lane by force.
func patientPair(t *testing.T, lanes uint32, options ...func(*rig)) *rig {
	terms := groupOver(lanes, topic, secondTopic)
	terms.Groups[0].StallAge.Duration, terms.Groups[0].HandoffDeadline.Duration = time.Hour, time.Hour
	return newRig(t, terms, options...)
}

type assignment map[string][]int32

// joint is a cooperative consumer of both topics that does only what a test says.
type joint struct {
	classic
	has assignment
}

func (r *rig) joinBoth(clientID string) *joint {
	c := &joint{classic: classic{wire: r.dial(clientID), group: group}}
	c.await(func() bool { return len(c.has) > 0 })
	return c
}

func (c *joint) await(holds func() bool) {
	c.Helper()
	eventually(c, "it has the right lanes", func() bool { c.rejoin(); return holds() })
}

// rejoin reports what it has as owned, and checks that the next assignment is the same in both topics.
func (c *joint) rejoin() {
	c.Helper()
	subscription, request := kmsg.ConsumerMemberMetadata{Version: 1, Topics: []string{secondTopic, topic}}, joinRequest(c.group, c.id, "", nil)
	for name, lanes := range c.has {
		subscription.OwnedPartitions = append(subscription.OwnedPartitions, kmsg.ConsumerMemberMetadataOwnedPartition{Topic: name, Partitions: lanes})
	}
	request.Protocols[0].Metadata = subscription.AppendTo(nil)
	joined := ask[*kmsg.JoinGroupResponse](c.wire, request)
	wantCode(c, joined.ErrorCode, nil)
	synced := ask[*kmsg.SyncGroupResponse](c.wire, &kmsg.SyncGroupRequest{Version: 3, Group: c.group, MemberID: joined.MemberID, Generation: joined.Generation})
	c.id, c.generation, c.has = joined.MemberID, joined.Generation, decodeAssignment(c, synced.MemberAssignment)
	if !reflect.DeepEqual(c.has[topic], c.has[secondTopic]) {
		c.Fatalf("it is given %v", c.has)
	}
}

func decodeAssignment(t testing.TB, encoded []byte) assignment {
	var a kmsg.ConsumerMemberAssignment
	must(0, a.ReadFrom(encoded))(t)
	has := assignment{}
	for _, one := range a.Topics {
		has[one.Topic] = one.Partitions
	}
	return has
}

// fetchOf returns how many records come of a lane.
func (w *wire) fetchOf(name string, lane int32, offset int64) (int, int16) {
	answer := ask[*kmsg.FetchResponse](w, &kmsg.FetchRequest{Version: 12, MaxBytes: 1 << 20, MaxWaitMillis: 2000, Topics: []kmsg.FetchRequestTopic{
		{Topic: name, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: lane, FetchOffset: offset, PartitionMaxBytes: 1 << 20}}},
	}}).Topics[0].Partitions[0]
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, &answer, kgo.DefaultDecompressor(), nil)
	return len(fetched.Records), answer.ErrorCode
}

func (w *wire) wantFetched(name string, lane int32, offset int64, want int) {
	w.Helper()
	got, code := w.fetchOf(name, lane, offset)
	if wantCode(w, code, nil); got != want {
		w.Fatalf("%d records of %s came from offset %d, want %d", got, name, offset, want)
	}
}

func (c *joint) commitOf(name string, lane int32, offset int64) int16 {
	return ask[*kmsg.OffsetCommitResponse](c.wire, &kmsg.OffsetCommitRequest{Version: 9, Group: c.group, MemberID: c.id, Generation: c.generation, Topics: []kmsg.OffsetCommitRequestTopic{
		{Topic: name, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: lane, Offset: offset}}},
	}}).Topics[0].Partitions[0].ErrorCode
}

// offsets returns the group's, as a tool is told them.
func (w *wire) offsets() string {
	var told []string
	for _, t := range ask[*kmsg.OffsetFetchResponse](w, &kmsg.OffsetFetchRequest{Version: 7, Group: group}).Topics {
		for _, p := range t.Partitions {
			told = append(told, fmt.Sprint(t.Topic, "/", p.Partition, "=", p.Offset))
		}
	}
	return strings.Join(told, " ")
}

func TestWhatWasSentOfOneTopicLetsNoCommitOfAnotherPass(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1)
		r.fill(0, make([]tallylog.Event, 5)...)
		r.fillIn(secondTopic, 0, make([]tallylog.Event, 3)...)
		c := r.joinBoth("c")
		c.wantFetched(topic, 0, 0, 5)
		wantCode(t, c.commitOf(secondTopic, 0, 3), kerr.RebalanceInProgress)
		wantCode(t, c.commitOf(topic, 0, 4), nil)
		wantCode(t, c.commitOf("other", 0, 1), kerr.UnknownTopicOrPartition)
		wantCode(t, c.commitOf(topic, 1<<16, 0), kerr.RebalanceInProgress)
		if c.rejoin(); len(c.has) > 0 {
			t.Fatalf("it keeps %v, though it is to start one topic's lane again", c.has)
		}
		c.await(func() bool { return len(c.has) > 0 })
		c.wantFetched(secondTopic, 0, 0, 3)
		wantCode(t, c.commitOf(secondTopic, 0, 2), nil)
		if got, want := r.dial("tool").offsets(), "payments/0=4 cancellations/0=2"; got != want {
			t.Errorf("the offsets are %s, want %s", got, want)
		}
		described := ask[*kmsg.DescribeGroupsResponse](c.wire, &kmsg.DescribeGroupsRequest{Version: 5, Groups: []string{group}})
		if got := decodeAssignment(t, described.Groups[0].Members[0].MemberAssignment); !reflect.DeepEqual(got, c.has) {
			t.Errorf("it is described with %v, and has %v", got, c.has)
		}
	})
}

func TestLaneMovesOnlyOnceItsOwnerHasLetGoOfItInEveryTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 2)
		old := r.joinBoth("old")
		old.await(func() bool { return len(old.has[topic]) == 2 })
		next := &joint{classic: classic{wire: r.dial("next"), group: group}}
		next.rejoin()
		old.await(func() bool { return len(old.has[topic]) == 1 })
		moving := 1 - old.has[topic][0]
		old.has[secondTopic] = []int32{0, 1}
		old.rejoin()
		r.fillIn(secondTopic, int(moving), tallylog.Event{})
		time.Sleep(5 * time.Second)
		if l := r.group().Lanes[moving]; l.Epoch != 1 {
			t.Fatalf("the lane is %+v, while its owner still has it in one topic", l)
		}
		old.wantFetched(secondTopic, moving, 0, 1)
		wantCode(t, old.commitOf(secondTopic, moving, 1), nil)
		old.rejoin()
		next.await(func() bool { return len(next.has[topic]) == 1 })
	})
}

func TestPauseAndRejectionHoldInEachTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1, quietly)
		r.fill(0, make([]tallylog.Event, 4)...)
		r.fillIn(secondTopic, 0, make([]tallylog.Event, 4)...)
		first := r.joinBoth("c")
		wantCode(t, ask[*kmsg.LeaveGroupResponse](first.wire, &kmsg.LeaveGroupRequest{Group: group, MemberID: first.id}).ErrorCode, nil)
		r.propose(tallylog.RejectEventIn(group, secondTopic, tallylog.Position{Offset: 2}, "poison"))

		// After a restart, a consumer that has yet to hear of it fetches as a reader does.
		r.crash()
		stray := r.dial("c")
		stray.wantFetched(topic, 0, 0, 4)
		stray.wantFetched(secondTopic, 0, 0, 2)

		c := r.joinBoth("c")
		c.wantFetched(topic, 0, 0, 4)
		c.wantFetched(secondTopic, 0, 0, 2)
		wantCode(t, c.commitOf(topic, 0, 3), nil)
		wantCode(t, c.commitOf(secondTopic, 0, 2), nil)
		c.await(func() bool { return len(c.has) > 0 && c.heartbeat() == 0 && r.group().Lanes[1].Committed == 3 })
		c.wantFetched(secondTopic, 0, 3, 1)
		c.wantFetched(topic, 0, 2, 2)
		_, code := c.fetchOf(secondTopic, 0, 2)
		wantCode(t, code, kerr.TopicAuthorizationFailed)

		r.propose(tallylog.PauseGroup(group))
		c.await(func() bool { return len(c.has) == 0 })
		r.crash()
		stray = r.dial("c")
		stray.wantFetched(topic, 0, 3, 0)
		stray.wantFetched(secondTopic, 0, 3, 0)
	})
}

func TestCallerWorksInOneGroupOfEachTopic(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1)
		r.propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: "audit", Topic: secondTopic, Members: []string{"*"}}, nil))
		r.joinBoth("c")
		wantCode(t, ask[*kmsg.JoinGroupResponse](r.dial("c"), joinRequest("audit", "", secondTopic, nil)).ErrorCode, kerr.GroupAuthorizationFailed)
	})
}

func (w *wire) subscribe(group string, epoch int32, names []string, pattern *string) *kmsg.ConsumerGroupHeartbeatResponse {
	return ask[*kmsg.ConsumerGroupHeartbeatResponse](w, &kmsg.ConsumerGroupHeartbeatRequest{
		Version: 1, Group: group, MemberID: "id", MemberEpoch: epoch, SubscribedTopicNames: names, SubscribedTopicRegex: pattern,
	})
}

func TestKIP848SubscriptionMustComeToTheGroupsTopics(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1, quietly)
		for _, c := range []struct {
			names         []string
			pattern, says string
			want          error
		}{
			{names: []string{secondTopic, topic, topic}},
			{pattern: "pay|payments|cancel.*"},
			{names: []string{topic}, pattern: "^c.*s$"},
			{names: []string{topic}, want: kerr.InvalidRequest, says: `"payments" and "cancellations" and to no other, but this one subscribes to topic "payments"`},
			{names: []string{topic, secondTopic, "x"}, want: kerr.InvalidRequest, says: `"payments" and "x"`},
			{pattern: "pay|cancel", want: kerr.InvalidRequest, says: "subscribes to none"},
			{pattern: "(", want: kerr.InvalidRegularExpression, says: "missing closing"},
			{pattern: strings.Repeat("a", 2000), want: kerr.InvalidRegularExpression, says: "at most"},
		} {
			answer := r.dial("c").subscribe(group, 0, c.names, &c.pattern)
			if wantCode(t, answer.ErrorCode, c.want); c.want != nil && !strings.Contains(*answer.ErrorMessage, c.says) {
				t.Errorf("%v and %.20q are refused with %q", c.names, c.pattern, *answer.ErrorMessage)
			}
		}
	})
}

func TestConsumerWhoseSubscriptionStopsFittingIsToldAndLeaves(t *testing.T) {
	for name, change := range map[string]func(*rig) []string{
		"it names another topic": func(*rig) []string { return []string{"other"} },
		"its pattern matches a new one": func(r *rig) []string {
			r.propose(tallylog.CreateTopic(tallylog.TopicConfig{Name: "cancelled", Lanes: 1, Readers: []string{"*"}}))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			madeup.Test(t, func(t *testing.T) {
				r := patientPair(t, 1, quietly)
				w := r.dial("c")
				answer := w.subscribe(group, 0, nil, new(bothTopics))
				eventually(t, "it has both topics", func() bool {
					answer = w.subscribe(group, answer.MemberEpoch, nil, nil)
					return answer.Assignment != nil && len(answer.Assignment.Topics) == 2
				})
				names, epoch := change(r), answer.MemberEpoch
				eventually(t, "it is refused", func() bool { return w.subscribe(group, epoch, names, nil).ErrorCode == kerr.InvalidRequest.Code })
				if time.Sleep(time.Second); len(r.group().Workers) > 0 {
					t.Error("it is still in the group")
				}
			})
		})
	}
}

func TestLibrdkafkaIsSentForTheReasonOfARefusal(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		w := patientPair(t, 1, quietly).dial("c")
		ask[*kmsg.ApiVersionsResponse](w, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2"})
		join := func() int16 { return ask[*kmsg.JoinGroupResponse](w, joinRequest(group, "", topic, nil)).ErrorCode }
		find := func() *kmsg.FindCoordinatorResponse {
			return ask[*kmsg.FindCoordinatorResponse](w, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: group})
		}
		wantCode(t, join(), kerr.NotCoordinator)
		if answer := find(); answer.ErrorCode == 0 || !strings.Contains(*answer.ErrorMessage, "must subscribe") {
			t.Errorf("the answer is %+v", answer)
		}
		wantCode(t, find().ErrorCode, nil)
		// It may ask another gateway.
		for range 5 { // or its question may be waiting behind a fetch
			wantCode(t, join(), kerr.NotCoordinator)
			wantCode(t, w.subscribe("none", 0, []string{topic}, nil).ErrorCode, kerr.NotCoordinator)
			time.Sleep(time.Second)
		}
		time.Sleep(100 * time.Millisecond)
		wantCode(t, join(), kerr.InconsistentGroupProtocol)
		wantCode(t, w.subscribe("none", 0, []string{topic}, nil).ErrorCode, kerr.InvalidRequest)
	})
}

func TestFranzIsToldThatItLeavesOutATopic(t *testing.T) {
	r := patientPair(t, 1, quietly)
	for want, protocol := range map[error]kgo.Opt{kerr.InconsistentGroupProtocol: kgo.Balancers(kgo.RangeBalancer()), kerr.InvalidRequest: kgo.ServerSideBalancer()} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		if err := r.franz(kgo.ClientID("c"), kgo.ConsumerGroup(group), kgo.ConsumeTopics(topic), protocol).PollFetches(ctx).Err(); !errors.Is(err, want) {
			t.Errorf("it got %v, want %v", err, want)
		}
		cancel()
	}
}

func TestUnknownGroupIsMadeOverAllThatItsConsumerSubscribesTo(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 2, quietly, func(r *rig) { r.config.UnknownGroups = kafka.FromEnd })
		r.fill(1, make([]tallylog.Event, 2)...)
		r.fillIn(secondTopic, 0, make([]tallylog.Event, 3)...)
		wantCode(t, r.dial("c").subscribe("fraud", 0, nil, new(bothTopics)).ErrorCode, nil)
		var got []string
		for _, l := range must(r.cluster.Client(0).DescribeGroup(t.Context(), "bank-0/fraud"))(t).Lanes {
			got = append(got, fmt.Sprint(l.Topic, "=", l.Committed))
		}
		if want := "cancellations=3 cancellations=0 payments=0 payments=2"; strings.Join(got, " ") != want {
			t.Errorf("it starts at %v, want %s", got, want)
		}
	})
}

func TestFranzKeepsEveryPromiseInTwoTopics(t *testing.T) {
	skipIfShort(t)
	churn(t, franzFamily(kgo.Balancers(kgo.CooperativeStickyBalancer())).ofTwoTopics(""))
}

func TestFranzKIP848KeepsEveryPromiseInTwoTopics(t *testing.T) {
	skipUnlessFranzKeepsMadeUpTime(t)
	skipIfShort(t)
	madeup.Test(t, func(t *testing.T) { churnNow(t, franzFamily(kgo.ServerSideBalancer()).ofTwoTopics(bothTopics)) })
}

func TestAGroupWithATopicThatTheGatewayLacksHoldsUpNoReader(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1, func(r *rig) {
			r.roles, r.limits = identity.Reader|identity.Worker, "group:* topic:"+topic
		})
		r.fill(0, make([]tallylog.Event, 2)...)
		r.dial("reader").wantFetched(topic, 0, 1, 1)
	})
}

func TestNoPatternMatchesATopicOfOtherMembers(t *testing.T) {
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1)
		others := []string{r.client.Member()}
		r.propose(tallylog.CreateTopic(tallylog.TopicConfig{Name: "cancelled", Lanes: 1, Writers: others, Readers: others}))
		w := r.dial("c")
		if listed := ask[*kmsg.MetadataResponse](w, &kmsg.MetadataRequest{Version: 9}).Topics; len(listed) != 2 {
			t.Errorf("%d topics are listed", len(listed))
		}
		wantCode(t, w.subscribe(group, 0, nil, new(bothTopics)).ErrorCode, nil)
	})
}

// pollBoth returns the values in one answer for all lanes of both topics, in the order in which Java's client gives them to its program.
func (c *joint) pollBoth(q *kmsg.FetchRequest) (values []string) {
	for _, one := range ask[*kmsg.FetchResponse](c.wire, q).Topics {
		asked := q.Topics[slices.IndexFunc(q.Topics, func(t kmsg.FetchRequestTopic) bool { return t.Topic == one.Topic })]
		for _, a := range one.Partitions {
			at := &asked.Partitions[a.Partition].FetchOffset
			fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: *at}, &a, kgo.DefaultDecompressor(), nil)
			for _, record := range fetched.Records {
				values, *at = append(values, string(record.Value)), *at+1
			}
		}
	}
	return values
}

func fetchOfBoth(lanes int) *kmsg.FetchRequest {
	q := fetchRequest(make([]int64, lanes)...)
	q.Topics = append(q.Topics, kmsg.FetchRequestTopic{Topic: secondTopic, Partitions: slices.Clone(q.Topics[0].Partitions)})
	return q
}

func TestAKafkaConsumerGetsALanesTopicsInTheOrderOfTheirBlocks(t *testing.T) {
	known.Bug(t)
	madeup.Test(t, func(t *testing.T) {
		r := patientPair(t, 1)
		sent := []string{"order 1", "cancel 1", "order 2", "cancel 2"}
		for i, value := range sent {
			p := must(r.client.OpenProducer(t.Context(), ""))(t)
			must(p.Send(t.Context(), nil, tallylog.Event{Topic: []string{topic, secondTopic}[i%2], Value: []byte(value)}))(t)
			must(0, p.Close(t.Context()))(t)
		}
		c, q := r.joinBoth("c"), fetchOfBoth(1)
		var got []string
		eventually(t, "it has them all", func() bool {
			got = append(got, c.pollBoth(q)...)
			for _, one := range q.Topics {
				wantCode(t, c.commitOf(one.Topic, 0, one.Partitions[0].FetchOffset), nil)
			}
			return len(got) >= len(sent)
		})
		if !slices.Equal(got, sent) {
			t.Errorf("it got %q", got)
		}
	})
}
