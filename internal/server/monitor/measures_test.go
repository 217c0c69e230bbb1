package monitor_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
)

func TestServersExportTheirStagesControlsAndLoops(t *testing.T) {
	c := lay(t)
	c.startBrokers(0, 1, 2) // so that each must hold every bundle
	client, err := tallylog.Dial(t.Context(), c.dir.Profile())
	check(t, err)
	defer func() { _ = client.Close() }()
	c.startRelay()
	c.await(relay, "/ready", "200 ")
	producer, err := client.OpenProducer(t.Context(), "")
	check(t, err)
	event := tallylog.Event{Topic: devnet.Topic}
	_, err = producer.Send(t.Context(), nil, event, event, event)
	check(t, errors.Join(err, producer.Close(t.Context())))

	for server, stages := range map[int][]string{relay: {"relay", "bundle_trip"}, 1: {"sync", "order_wait", "agreement", "payload_wait", "execution"}} {
		for _, stage := range stages {
			c.await(server, "/metrics", fmt.Sprintf(`tallylog_stage_seconds_bucket{stage=%q,le="32.768"} `, stage))
		}
	}
	c.await(relay, "/metrics", `tallylog_stage_seconds_count{stage="relay"} 3`)
	c.await(relay, "/metrics", `tallylog_busy_seconds_total{kind="loop",name="relay"} `)
	c.await(1, "/metrics", `tallylog_busy_seconds_total{kind="disk",name="bundles"} `)
	c.await(1, "/metrics", `tallylog_intake_pace_seconds{member="bank-2"} 0.001`)
}

func TestProfilesAreServedButNotWhatCouldShowASecret(t *testing.T) {
	c := lay(t)
	c.startRelay()
	c.await(relay, "/debug/pprof/heap?debug=1", "200 heap profile")
	c.await(relay, "/debug/pprof/goroutine?debug=1", "200 goroutine profile")
	for path, code := range map[string]string{"cmdline": "404", "goroutine?debug=2": "403", "goroutine?debug=%2B2": "403"} {
		if got := c.get(relay, "/debug/pprof/"+path); !strings.HasPrefix(got, code) {
			t.Errorf("%s: %.100s", path, got)
		}
	}
}
