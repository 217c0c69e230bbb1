package steps_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/extract"
	"github.com/tallyway/tallylog/internal/format/wire"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/tool/steps"
	"github.com/tallyway/tallylog/tallytest"
)

// eventually repeats try until it succeeds. The limit only ends a hang.
func eventually(t *testing.T, try func() error) {
	t.Helper()
	for end := time.Now().Add(3 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil {
			return
		} else if time.Now().After(end) {
			t.Fatal(err)
		}
	}
}

// The busy topic has the chapters go, so the early steps come as extracts and the late ones are built from bundles.
func TestEveryStepComesWholeAndAClaimLetsItGo(t *testing.T) {
	all := []string{"*"}
	cluster := tallytest.New(t, tallytest.Config{Settings: tallylog.Settings{CheckpointBytes: 256 << 10, RetentionBytes: 4 << 20}, Topics: []tallylog.TopicConfig{
		{Name: "kept", Lanes: 4, Writers: all, Readers: all, Archives: []string{"bank-1"}, RetentionAge: tallylog.Duration{Duration: time.Second}},
		{Name: "busy", Lanes: 1, Writers: all, Readers: all},
	}})
	ctx, client := t.Context(), cluster.Client(1)
	producer, err := client.OpenProducer(ctx, "")
	source, openErr := steps.Open(blocking.Of(client))
	const events = 60
	for i := 0; i < events && err == nil; i++ {
		_, err = producer.Send(ctx, nil, tallylog.Event{Topic: "kept", Key: []byte{byte(i)}}, tallylog.Event{Topic: "busy", Value: bytes.Repeat([]byte{1}, 150<<10)})
		err = errors.Join(err, producer.Flush(ctx))
	}
	if err = errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}

	var newest *wire.ExtractSeal
	var attested *wire.AttestedSeal
	eventually(t, func() error {
		_, info, _, err := source.Describe(ctx, "kept")
		if err != nil {
			return err
		}
		var got int64
		newest = nil
		for link := extract.Before(info.Retention.Next); link.Height > 0; {
			seal, err := source.Seal(ctx, 1, link.Height)
			if err != nil {
				return err
			}
			summary, _, err := source.Extract(ctx, seal)
			if err != nil {
				return err
			} else if extract.Last(summary.Seals[0]) != link {
				t.Fatalf("step %d has another seal", link.Height)
			}
			if newest == nil {
				newest = seal
			}
			got, link = got+summary.Events(), extract.Before(seal)
		}
		if got != events {
			return fmt.Errorf("the steps have %d events", got)
		}
		attested, err = source.Attest(ctx, 1, info.Retention.Checkpoint)
		return err
	})
	if err := source.Claim(ctx, newest, attested); err != nil {
		t.Fatal(err)
	}
	eventually(t, func() error {
		if err := source.Checked(ctx, source.Trust().Cluster().Era(), 1, newest.Height, state.AllShares); err != nil {
			return err
		}
		if _, _, floor, err := source.Describe(ctx, "kept"); floor < newest.Height {
			return errors.Join(err, fmt.Errorf("the floor is %d, below the claim of %d", floor, newest.Height))
		}
		return nil
	})
}
