package kafka

import (
	"errors"
	"reflect"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/client"
)

// translation gives Kafka's errors for one family of requests. Trouble with the cluster
// becomes an error that clients retry.
type translation struct{ denied, notFound, trouble *kerr.Error }

var (
	ofTopics = translation{kerr.TopicAuthorizationFailed, kerr.UnknownTopicOrPartition, kerr.NotLeaderForPartition}
	// Some clients would wait for ever for a group that is not found to be created.
	ofGroups  = translation{kerr.GroupAuthorizationFailed, kerr.InvalidGroupID, kerr.CoordinatorLoadInProgress}
	ofAppends = translation{kerr.TopicAuthorizationFailed, kerr.UnknownTopicOrPartition, kerr.RequestTimedOut}
)

// unreadable is for an offset that will never be served. It is the one error of a fetch
// that every client knows and shows: OFFSET_OUT_OF_RANGE would make it jump in silence.
var unreadable = kerr.TopicAuthorizationFailed

// coded is a refusal whose message has only the reason, since the words that go with its code would mislead.
type coded struct {
	error
	code *kerr.Error
}

func (c coded) Unwrap() []error { return []error{c.code, c.error} }

func (t translation) of(err error) *kerr.Error {
	if exact, ok := errors.AsType[*kerr.Error](err); ok {
		return exact
	}
	switch {
	case errors.Is(err, tallylog.ErrDenied):
		return t.denied
	case errors.Is(err, tallylog.ErrNotFound) && !errors.Is(err, client.ErrSessionIdled):
		return t.notFound
	case errors.Is(err, tallylog.ErrTrimmed), errors.Is(err, tallylog.ErrHistoryLost), errors.Is(err, errUnaccepted):
		return unreadable
	}
	return t.trouble
}

// code returns Kafka's code for an error, which may be nil. It logs any that is not routine.
func (c call) code(t translation, err error) int16 {
	if err == nil {
		return 0
	}
	kafka := t.of(err)
	c.metrics.refusals.WithLabelValues(kafka.Message).Inc()
	if kafka != kerr.RebalanceInProgress && kafka != kerr.StaleMemberEpoch && kafka != kerr.UnknownMemberID && c.link.Err() == nil {
		c.warn("refused a request", "client", c.clientID, "from", c.origin, "as", kafka.Message, "error", err)
	}
	return kafka.Code
}

// refuse answers any request with an error: at the top, and for each thing that it names.
func (c call) refuse(request kmsg.Request, err error) kmsg.Response {
	t := ofGroups
	switch kmsg.Key(request.Key()) {
	case kmsg.Metadata, kmsg.DescribeCluster, kmsg.DescribeConfigs:
		t = translation{kerr.ClusterAuthorizationFailed, kerr.UnknownTopicOrPartition, kerr.LeaderNotAvailable}
	}
	response := request.ResponseKind()
	refusal{c.code(t, err), err.Error()}.mirror(reflect.ValueOf(response).Elem(), reflect.ValueOf(request).Elem())
	return response
}

// refusal fills in responses by reflection, because Kafka has some ninety kinds, all of one pattern.
type refusal struct {
	code    int16
	message string
}

// identifiers are the fields by which an answer is matched with its question.
var identifiers = map[string]bool{
	"Topic": true, "TopicID": true, "Partition": true, "Group": true, "Name": true, "Key": true,
	"ResourceType": true, "ResourceName": true, "TransactionalID": true,
}

// mirror makes answer, a struct, the refusal of a question, which is a struct or just an identifier.
func (r refusal) mirror(answer, question reflect.Value) {
	if d, ok := answer.Addr().Interface().(interface{ Default() }); ok {
		d.Default()
	}
	for field, value := range answer.Fields() {
		asked := question
		if question.Kind() == reflect.Struct {
			asked = question.FieldByName(field.Name)
		}
		switch {
		case field.Name == "ErrorCode":
			value.SetInt(int64(r.code))
		case field.Name == "ErrorMessage":
			value.Set(reflect.ValueOf(&r.message))
		case identifiers[field.Name] && asked.IsValid() && asked.Type() == field.Type:
			value.Set(asked)
		case value.Kind() == reflect.Slice && field.Type.Elem().Kind() == reflect.Struct && question.Kind() == reflect.Struct:
			// A list of outcomes may have another name than the list that it answers.
			_, outcomes := field.Type.Elem().FieldByName("ErrorCode")
			if (asked.Kind() != reflect.Slice || asked.Len() == 0) && (outcomes || !answer.FieldByName("ErrorCode").IsValid()) {
				asked = firstList(question)
			}
			r.mirrorList(value, asked)
		}
	}
}

func (r refusal) mirrorList(answers, questions reflect.Value) {
	if questions.Kind() != reflect.Slice {
		return
	}
	answers.Set(reflect.MakeSlice(answers.Type(), questions.Len(), questions.Len()))
	for i := range questions.Len() {
		r.mirror(answers.Index(i), questions.Index(i))
	}
}

// firstList returns the first that is not empty and not bytes.
func firstList(question reflect.Value) reflect.Value {
	for _, value := range question.Fields() {
		if value.Kind() == reflect.Slice && value.Len() > 0 && value.Type().Elem().Kind() != reflect.Uint8 {
			return value
		}
	}
	return reflect.Value{}
}
