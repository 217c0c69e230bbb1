package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/tallytest"
)

// Each outbox has the ids 1 to 130, less ten that were rolled back, and is sent up to id 110.
func TestABareCursorIsRefusedUntilMigratedAndThenSkipsNothing(t *testing.T) {
	for name, old := range map[string]struct {
		tables, cursor, counts string
		numbered               bool
	}{
		"by id":                    {`ALTER TABLE outbox DROP position; DROP TABLE outbox_end`, "110", "ids", false},
		"by id, and then numbered": {`ALTER TABLE outbox_end DROP migrated`, "110", "ids", true},
		"by position":              {`ALTER TABLE outbox_end DROP migrated`, "100", "positions", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			client, db := tallytest.New(t, tallytest.Config{}).Client(0), startPostgres(t).create("bank")
			must(db.Exec(ctx, old.tables+`;
				INSERT INTO outbox (payer, payee, cents) SELECT 'a', 'b', 1 FROM generate_series(1, 130);
				DELETE FROM outbox WHERE id BETWEEN 51 AND 60`))
			if old.numbered {
				must(number(ctx, db))
			}
			earlier := must(client.OpenProducer(ctx, "outbox"))
			must(earlier.Send(ctx, []byte(old.cursor), tallylog.Event{Topic: topic, Key: []byte("a"), Value: []byte(`{"id":"old"}`)}))
			check(t, earlier.Close(ctx))

			if err := produce(ctx, client, db, "outbox"); !errors.Is(err, errBareCursor) {
				t.Fatalf("before the migration it got %v", err)
			}
			for range 2 {
				check(t, migrate(ctx, client, db, "outbox", old.counts))
			}
			must(db.Exec(ctx, `UPDATE outbox SET position = NULL WHERE id = 7`)) // as for a row that was skipped
			for range 2 {
				producer := must(client.OpenProducer(ctx, "outbox"))
				must(sendPage(ctx, producer, db, "outbox", must(resume(ctx, db, producer.Cursor()))))
			}
			if migrate(ctx, client, db, "outbox", "ids") == nil {
				t.Error("a position was migrated as an id")
			}

			var got []string
			for record, err := range client.Read(ctx, tallylog.Span{Topic: topic, UntilEnd: true}) {
				var p payment
				check(t, json.Unmarshal(must(record, err).Value, &p))
				got = append(got, p.ID)
			}
			want := []string{"old", "outbox/7"}
			for id := 111; id <= 130; id++ {
				want = append(want, fmt.Sprint("outbox/", id))
			}
			if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				t.Errorf("the log has %v, want %v", got, want)
			}
		})
	}
}
