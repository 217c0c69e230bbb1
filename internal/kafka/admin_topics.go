package kafka

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// Frameworks make sure of their topics as they start. Those take a vote, so each is told what exists, or what to run.

func (c call) createTopics(ctx context.Context, q *kmsg.CreateTopicsRequest, r *kmsg.CreateTopicsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return coded{err, kerr.RequestTimedOut}
	}
	for _, asked := range q.Topics {
		a := kmsg.NewCreateTopicsResponseTopic()
		a.Topic, a.ErrorCode, a.ErrorMessage = asked.Topic, kerr.TopicAlreadyExists.Code, new("the topic exists")
		if info.topics[asked.Topic] == nil {
			a.ErrorCode, a.ErrorMessage = c.takesAVote(fmt.Sprintf("create %.249s --lanes %d", asked.Topic, max(int(asked.NumPartitions), len(asked.ReplicaAssignment), 1)))
		}
		r.Topics = append(r.Topics, a)
	}
	return nil
}

func (c call) createPartitions(ctx context.Context, q *kmsg.CreatePartitionsRequest, r *kmsg.CreatePartitionsResponse) error {
	info, err := c.catalog.cluster(ctx)
	if err != nil {
		return coded{err, kerr.RequestTimedOut}
	}
	for _, asked := range q.Topics {
		a := kmsg.CreatePartitionsResponseTopic{Topic: asked.Topic}
		switch t := info.topics[asked.Topic]; {
		case t == nil:
			a.ErrorCode = kerr.UnknownTopicOrPartition.Code
		case asked.Count <= t.lanes():
			a.ErrorCode, a.ErrorMessage = kerr.InvalidPartitions.Code, new(fmt.Sprintf("the topic already has %d partitions", t.lanes()))
		default:
			a.ErrorCode, a.ErrorMessage = c.takesAVote(fmt.Sprintf("split %s --lanes %d", t.name, (asked.Count-1)/t.lanes()*t.lanes()+t.lanes()))
		}
		r.Topics = append(r.Topics, a)
	}
	return nil
}

func (c call) takesAVote(command string) (code int16, message *string) {
	err := coded{fmt.Errorf("topics take a vote of the members: propose it with 'tallylog topic %s'", command), kerr.PolicyViolation}
	return c.code(ofTopics, err), new(err.Error())
}
