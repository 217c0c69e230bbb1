package tallylog_test

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

func errorOf[T any](_ T, err error) error { return err }

func firstError[T any](all iter.Seq2[T, error]) error {
	for _, err := range all {
		return err
	}
	return nil
}

// Most of these are encoded on the client's own goroutine, where a panic ends the program.
func TestEveryCallRefusesBadArguments(t *testing.T) {
	t.Parallel()
	const bad = "z\xfcrich"
	cluster, ctx, all := oneLane(t, "a"), t.Context(), []string{"*"}
	c, err := tallylog.Dial(ctx, cluster.AdminProfile(), tallylog.WithLogger(nil), tallylog.OnLie(nil), tallylog.WithDialer(nil))
	must(t, err)
	defer func() { _ = c.Close() }()
	member := cluster.Client(0)
	p, err := member.OpenProducer(ctx, "")
	must(t, err)
	run := func(config tallylog.WorkerConfig) error {
		w, err := member.NewWorker(config, func(context.Context, tallylog.Batch) error { return nil })
		if err != nil {
			return err
		}
		return w.Run(ctx)
	}
	propose := func(change tallylog.Change) error { return errorOf(c.Admin().Propose(ctx, "", change)) }
	for name, err := range map[string]error{
		"OpenProducer":     errorOf(member.OpenProducer(ctx, bad)),
		"ForgetProducer":   member.ForgetProducer(ctx, bad),
		"Send":             errorOf(p.Send(ctx, nil, tallylog.Event{Topic: bad})),
		"Wait":             errorOf(tallylog.Pending{}.Wait(ctx)),
		"Producers":        errorOf(member.Producers(ctx, bad)),
		"DescribeGroup":    errorOf(member.DescribeGroup(ctx, bad)),
		"DescribeTopic":    errorOf(member.DescribeTopic(ctx, bad)),
		"OffsetsAt":        errorOf(member.OffsetsAt(ctx, bad, time.Now())),
		"OpenReader":       errorOf(member.OpenReader(ctx, bad, func() {})),
		"OpenReader, nil":  errorOf(member.OpenReader(ctx, tallytest.Topic, nil)),
		"Read":             firstError(member.Read(ctx, tallylog.Span{Topic: bad})),
		"Ledger":           firstError(member.Ledger(ctx, tallylog.HistoryFilter{Group: bad})),
		"Moves":            firstError(member.Moves(ctx, tallylog.HistoryFilter{Group: bad})),
		"Rejected":         firstError(member.Rejected(ctx, tallylog.HistoryFilter{Group: bad})),
		"Prove":            errorOf(member.Prove(ctx, bad, 0, 0)),
		"Prove, lane":      errorOf(member.Prove(ctx, tallytest.Topic, -1, 0)),
		"ProveLie":         errorOf(member.ProveLie(ctx, -1)),
		"Hold":             errorOf(member.Hold(ctx, tallylog.HolderConfig{Group: bad, OnChange: func() {}, OnEvents: func() {}})),
		"Run":              run(tallylog.WorkerConfig{Group: bad}),
		"Run, topic":       run(tallylog.WorkerConfig{Group: tallytest.Group, Topic: bad}),
		"Run, name":        run(tallylog.WorkerConfig{Group: tallytest.Group, Name: bad}),
		"Approve":          errorOf(c.Admin().Approve(ctx, bad)),
		"Withdraw":         c.Admin().Withdraw(ctx, bad),
		"Revoke":           c.Admin().Revoke(ctx, bad),
		"Change":           propose(tallylog.Change{}),
		"CreateTopic":      propose(tallylog.CreateTopic(tallylog.TopicConfig{Name: bad, Lanes: 1, Writers: all, Readers: all})),
		"CreateGroup":      propose(tallylog.CreateGroup(tallylog.GroupConfig{Name: bad, Topic: tallytest.Topic, Members: all}, nil)),
		"MoveMember":       propose(tallylog.MoveMember(c.Member(), bad+":7400")),
		"SetStores":        propose(tallylog.SetStores(c.Member(), bad+":7400")),
		"ReplaceMember":    propose(tallylog.ReplaceMember(tallylog.Card{})),
		"ChangeCA":         propose(tallylog.ChangeCA(tallylog.Card{})),
		"UpdateGroup, nil": propose(tallylog.UpdateGroup(tallytest.Group, nil)),
		"UpdateTopic, nil": propose(tallylog.UpdateTopic(tallytest.Topic, nil)),
		"UpdateSettings":   propose(tallylog.UpdateSettings(nil)),
	} {
		if err == nil || errors.Is(err, tallylog.ErrUnknown) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
