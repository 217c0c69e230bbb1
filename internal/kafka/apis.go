package kafka

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// api is one kind of request. All are offered from version 0, or librdkafka turns features off.
type api struct {
	newest int16
	// handle fills in a response, or returns an error that is to refuse the whole request.
	handle func(call, context.Context, kmsg.Request, kmsg.Response) error
}

func offer[Q kmsg.Request, R kmsg.Response](newest int16, handle func(call, context.Context, Q, R) error) api {
	return api{newest, func(c call, ctx context.Context, q kmsg.Request, r kmsg.Response) error {
		return handle(c, ctx, q.(Q), r.(R))
	}}
}

var apis = map[kmsg.Key]api{
	// These two have no handler, since begin answers them itself.
	kmsg.ApiVersions: {newest: 3},
	kmsg.Produce:     {newest: 9},

	kmsg.SASLHandshake:          offer(1, call.saslHandshake),
	kmsg.SASLAuthenticate:       offer(2, call.saslAuthenticate),
	kmsg.Metadata:               offer(12, call.metadata),
	kmsg.FindCoordinator:        offer(2, call.findCoordinator),
	kmsg.InitProducerID:         offer(4, call.initProducerID),
	kmsg.Fetch:                  offer(12, call.fetch),
	kmsg.ListOffsets:            offer(6, call.listOffsets),
	kmsg.OffsetCommit:           offer(9, call.offsetCommit),
	kmsg.OffsetFetch:            offer(9, call.offsetFetch),
	kmsg.JoinGroup:              offer(5, call.joinGroup),
	kmsg.SyncGroup:              offer(3, call.syncGroup),
	kmsg.Heartbeat:              offer(3, call.heartbeat),
	kmsg.LeaveGroup:             offer(3, call.leaveGroup),
	kmsg.ConsumerGroupHeartbeat: offer(1, call.consumerGroupHeartbeat),
	kmsg.ListGroups:             offer(4, call.listGroups),
	kmsg.DescribeGroups:         offer(5, call.describeGroups),
	kmsg.DescribeCluster:        offer(0, call.describeCluster),
	kmsg.DescribeConfigs:        offer(4, call.describeConfigs),
	kmsg.DeleteGroups:           offer(2, call.deleteGroups),
	kmsg.DescribeLogDirs:        offer(3, call.describeLogDirs),
	kmsg.DescribeACLs:           offer(3, call.describeACLs),

	kmsg.DescribeClientQuotas:       offer(1, call.describeQuotas),
	kmsg.ListPartitionReassignments: offer(0, call.listNone),
}

// begin does what must be done for a request before the next is read, and returns the rest.
func (c call) begin(ctx context.Context, request kmsg.Request, body []byte) (func(context.Context) kmsg.Response, error) {
	key, version := kmsg.Key(request.Key()), request.GetVersion()
	c.metrics.requests.WithLabelValues(key.Name()).Inc()
	switch {
	case key == kmsg.ApiVersions:
		c.noteSoftware(request.(*kmsg.ApiVersionsRequest), body)
		return func(context.Context) kmsg.Response { return apiVersions(version) }, nil
	case version < 0 || version > request.MaxVersion():
		return nil, fmt.Errorf("%w: %s has no version %d", errProtocol, key.Name(), version)
	case key == kmsg.Produce:
		return c.produce(ctx, request.(*kmsg.ProduceRequest), body)
	}
	return func(ctx context.Context) kmsg.Response {
		if err := c.decode(request, body); err != nil {
			c.drop(fmt.Errorf("%w: %s: %w", errProtocol, key.Name(), err))
			return nil
		}
		return c.answer(ctx, request)
	}, nil
}

func (c *conn) decode(request kmsg.Request, body []byte) error {
	if err := c.decoding.Acquire(c.link, 1); err != nil {
		return err
	}
	defer c.decoding.Release(1)
	return request.ReadFrom(body)
}

func (c call) answer(ctx context.Context, request kmsg.Request) kmsg.Response {
	response := request.ResponseKind()
	err := checkOffered(request)
	if err == nil {
		err = apis[kmsg.Key(request.Key())].handle(c, ctx, request, response)
	}
	if err != nil {
		return c.refuse(request, err)
	}
	return response
}

func checkOffered(request kmsg.Request) error {
	key := kmsg.Key(request.Key())
	if offered, ok := apis[key]; !ok || request.GetVersion() > offered.newest {
		return fmt.Errorf("this Tallylog gateway has no %s of version %d: %w", key.Name(), request.GetVersion(), kerr.UnsupportedVersion)
	}
	return nil
}

func apiVersions(version int16) kmsg.Response {
	r := kmsg.NewPtrApiVersionsResponse()
	r.Version = version
	if version < 0 || version > apis[kmsg.ApiVersions].newest {
		r.Version, r.ErrorCode = 0, kerr.UnsupportedVersion.Code
	}
	for _, key := range slices.Sorted(maps.Keys(apis)) {
		r.ApiKeys = append(r.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: int16(key), MaxVersion: apis[key].newest})
	}
	return r
}
