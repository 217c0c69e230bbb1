// Package worker is a worker's end of a group. A Holder joins, holds the lanes that it
// is granted, and commits what its user has finished with. A Runner is the usual such
// user: it calls a handler for each lane.
//
// Everything here runs on the client's loop, and no callback may block.
package worker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyway/tallylog/internal/client"
	"github.com/tallyway/tallylog/internal/client/fetch"
	"github.com/tallyway/tallylog/internal/format/lane"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/host/measure"
)

const (
	requestDeadline = 10 * time.Second
	joinPause       = 250 * time.Millisecond
)

var errSeized = fmt.Errorf("%w: lanes were taken at the handoff deadline, so their last commits may be missing: %w", client.ErrUnknown, client.ErrFenced)

// Config says which group to join.
type Config struct {
	Client      *client.Client
	Group, Name string
	// Topic, unless it is 0, must be that of the group.
	Topic wire.TopicID
	// MoreTopics has all the others of a group with several. A join puts them in the group's order.
	MoreTopics []wire.TopicID
	// Basis is what those ids rest on.
	Basis    client.Basis
	Observer Observer
	// Commons may be nil.
	Commons *fetch.Commons
}

// Observer is told what happens to a worker. Any field may be nil.
type Observer struct {
	// Joined reports each new session.
	Joined  func(wire.WorkerID)
	Granted func(*Lane)
	// Lost reports the end of each granted lane's epoch, released or not. The cause is
	// CAUSE_ENDED if the Holder stopped first.
	Lost func(*Lane, wire.Cause)
	// Committed reports that the ledger credits [from, to) to this worker. It may follow
	// Lost, and is missing for a commit whose outcome stayed unknown, unless a leave that succeeded handed its lane over.
	Committed func(l *Lane, from, to uint64)
	// ShutOut says why the worker has begun to wait for the cluster to be reopened.
	ShutOut func(error)
	// Stopped runs once and last, with nil only if every lane that was held at Leave was handed over.
	Stopped func(error)
}

// User is what consumes a Holder's lanes.
type User interface {
	// Wake says that a lane was granted, has events to take, or is wanted back.
	Wake(*Lane)
	// Drop says that a lane is lost. Its methods do nothing from now on.
	Drop(*Lane, wire.Cause)
}

// Holder keeps a place in a group, and joins again whenever its session ends.
type Holder struct {
	Config
	// HandoffDeadline is the group's, as of the latest join.
	HandoffDeadline time.Duration

	user    User
	links   *links
	outlet  outlet
	history fetch.History
	unwatch func()
	// forgetful says that the user never asks how far a lost lane was committed.
	forgetful bool

	session          *session // nil between sessions
	everJoined       bool
	shutOut          bool   // it waits for the cluster to be reopened
	groupID          uint64 // of the group that it first joined
	leaving, stopped bool
	left             bool   // the session has ended by its leave, so no result can change the outcome
	seized           error  // errSeized if a lane was taken at the deadline after Leave
	cancelJoin       func() // set while a join, or a check of the history, is on its way
	commitsOnTheWay  []*commit
	handedOver       []*Lane // since Leave
}

// Hold joins a group.
func Hold(config Config, user User) *Holder {
	h := &Holder{Config: config, user: user, history: *fetch.HistoryFrom(config.Basis)}
	h.links = newLinks(config.Client, h.Stop)
	h.history.Lost, h.outlet.holder = h.Stop, h
	h.unwatch = config.Client.WatchWelcome(func(err error) {
		if !errors.Is(err, client.ErrDenied) { // for which its links leave time to renew the certificate
			h.Stop(fmt.Errorf("%w: %w", client.ErrRefused, err))
		}
	})
	h.links.whenAdmitted(h.join)
	h.outlet.openIfExpected()
	return h
}

func (c *Config) topics() lane.Topics { return append(lane.Topics{c.Topic}, c.MoreTopics...) }

// Leave asks the user for every lane back, and stops once all are handed over.
func (h *Holder) Leave() {
	if h.leaving || h.stopped {
		return
	}
	h.leaving = true
	if h.session != nil {
		h.session.leave()
	}
	h.stopIfLeft()
}

// Stop gives up at once, with err as the reason. The group sees the connections close,
// and moves the lanes.
func (h *Holder) Stop(err error) {
	if h.stopped {
		return
	}
	h.stopped = true
	if h.cancelJoin != nil {
		h.cancelJoin()
	}
	if h.session != nil {
		h.session.close(wire.Cause_CAUSE_ENDED)
		h.session = nil
	}
	h.links.close()
	h.outlet.close()
	h.unwatch()
	if err == nil {
		for _, l := range h.handedOver {
			l.reportRest()
		}
	}
	if h.Observer.Stopped != nil {
		h.Observer.Stopped(err)
	}
}

// StopWaiting is Stop for a leave whose time is up. If the group has already ended the session by
// that leave, the reason is how the leave went, and not err.
func (h *Holder) StopWaiting(err error) {
	if h.left {
		err = cmp.Or(h.history.Verdict(h.Client), h.seized)
	}
	h.Stop(err)
}

func (h *Holder) stopIfLeft() {
	if h.leaving && !h.stopped && h.session == nil && h.cancelJoin == nil && !h.awaitsResults() {
		h.finish(h.seized)
	}
}

func (h *Holder) awaitsResults() bool {
	return slices.ContainsFunc(h.commitsOnTheWay, func(c *commit) bool { return !h.left || c.mayBringNews() })
}

// finishLeave checks the history while the last results are on their way, so that it is settled if time runs out.
func (h *Holder) finishLeave() {
	h.left = true
	h.cancelJoin = h.history.LastCheck(h.Client, func(lost error) {
		if h.cancelJoin = nil; lost != nil || !h.awaitsResults() {
			h.Stop(cmp.Or(lost, h.seized))
		}
	})
}

// finish stops with err, unless a recovery gave up what the worker has seen. That comes first, since
// it may be why the group or the session is gone, and no later session would find it out.
func (h *Holder) finish(err error) {
	h.cancelJoin = h.history.LastCheck(h.Client, func(lost error) {
		h.cancelJoin = nil
		h.Stop(cmp.Or(lost, err))
	})
}

func (h *Holder) join() {
	if h.leaving || h.stopped {
		return
	}
	join := &wire.Join{Group: h.Group, Name: h.Name, Again: h.everJoined, GroupId: h.groupID}
	join.Topic, join.MoreTopics = h.topics().Wire()
	// If two joins were executed, lanes would go to a session that nobody keeps.
	request, staying := groupRequest(&wire.GroupRequest{Op: &wire.GroupRequest_Join{Join: join}}), func() bool { return !h.leaving }
	h.cancelJoin = h.Client.SubmitToRetry(request, requestDeadline, staying, func(outcome *wire.Result, err error) {
		h.cancelJoin = nil
		result := outcome.GetGroup()
		switch {
		case err == nil:
			topics := lane.TopicsOf(result.Config)
			h.everJoined, h.Topic, h.MoreTopics, h.groupID = true, topics[0], topics[1:], result.GroupId
			h.HandoffDeadline = time.Duration(result.Config.HandoffDeadline)
			h.shutOut = false
			h.begin(result)
		case h.final(err):
			// Even if the join was executed, its session has ended with the certificate.
			if unwelcome := h.Client.Unwelcome(); unwelcome != nil && errors.Is(err, client.ErrUnknown) && errors.Is(err, client.ErrDenied) {
				err = fmt.Errorf("%w: %w", client.ErrRefused, unwelcome)
			}
			h.finish(fmt.Errorf("joining group %q: %w", h.Group, err))
		case errors.Is(err, client.ErrAwaitsReopening):
			if !h.shutOut && h.Observer.ShutOut != nil {
				h.Observer.ShutOut(err)
			}
			h.shutOut = true
			h.joinLater()
		default:
			h.joinLater()
		}
	})
}

// begin starts a session once the client knows its topics, which may be newer than its cluster file.
func (h *Holder) begin(joined *wire.GroupResult) {
	start := func() bool {
		var names []string
		cluster := h.Client.Trust.Cluster()
		for _, id := range h.topics() {
			names = append(names, cluster.Topic(id).GetName())
		}
		if !slices.Contains(names, "") {
			h.session = newSession(h, joined, names)
		}
		return h.session != nil
	}
	if !start() {
		h.cancelJoin = h.Client.Describe(requestDeadline, func(*wire.ClusterInfo, error) {
			if h.cancelJoin = nil; !start() {
				h.joinLater() // which tells whether the group has gone
			}
		})
	}
}

// final reports whether a join failed for good. A limit is final only for a newcomer:
// a worker that was in the group waits for room.
func (h *Holder) final(err error) bool {
	return errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid) ||
		errors.Is(err, client.ErrClosed) || errors.Is(err, client.ErrTrimmed) || errors.Is(err, client.ErrLimit) && !h.everJoined
}

func (h *Holder) joinLater() {
	h.Client.Loop.After(h.jitter(joinPause), h.join)
	h.stopIfLeft()
}

// ended is called by the session when it is over.
func (h *Holder) ended(cause wire.Cause) {
	h.session.close(cause)
	h.session = nil
	// Brokers know nothing of a session that began in what a recovery gave up.
	if cause != wire.Cause_CAUSE_RECOVERY && cause != wire.Cause_CAUSE_ENDED {
		h.goOnAfter(cause)
		return
	}
	// Its sources may not have told it yet what was lost, and one that is leaving will have no others.
	h.cancelJoin = h.Client.Describe(requestDeadline, func(*wire.ClusterInfo, error) {
		h.cancelJoin = h.history.Check(h.Client, func(err error) {
			if h.cancelJoin = nil; err != nil {
				h.Stop(err)
			} else {
				h.goOnAfter(cause)
			}
		})
	})
}

func (h *Holder) goOnAfter(cause wire.Cause) {
	switch {
	case h.leaving && cause == wire.Cause_CAUSE_LEAVE:
		h.finishLeave()
	case h.leaving:
		h.finish(fmt.Errorf("%w: the session ended before its lanes were handed over: %w", client.ErrUnknown, client.ErrFenced))
	default:
		why := "its session ended: " + strings.ToLower(strings.TrimPrefix(cause.String(), "CAUSE_"))
		h.Client.Loop.Measures().Changed(h.Client.Loop.Now(), measure.Rejoined, why, "group", h.Group, "worker", h.Name)
		h.links.whenInReach(h.joinLater)
	}
}

func groupRequest(request *wire.GroupRequest) *wire.Request {
	return &wire.Request{Op: &wire.Request_Group{Group: request}}
}

func (h *Holder) submit(request *wire.GroupRequest, done func(*wire.GroupResult, error)) {
	h.Client.Submit(groupRequest(request), requestDeadline, func(result *wire.Result, err error) {
		if !h.stopped {
			done(result.GetGroup(), err)
		}
	})
}

// jitter returns d, give or take a quarter, so that workers do not act in step.
func (h *Holder) jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(h.Client.Loop.Rand().Int64N(int64(d/2)+1))
}
