package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/tool/lineio"
)

// To run once for each stretch of readable events would let a hostile writer stop the lane.
func TestACommandRunsOnceForABatchAndIsToldItsFirstLinesOffset(t *testing.T) {
	for events, want := range map[string]string{"abc": "7 a b c\n", "?bc": "8 b c\n", "a??de?": "7 a d e\n", "?a?b?c": "8 a b c\n", "??": ""} {
		seen := filepath.Join(t.TempDir(), "seen")
		r := &consumption{app: &app{}, out: &lineio.Sink{}, consumeFlags: consumeFlags{command: "echo $TALLYLOG_OFFSET $(cat) >> '" + seen + "'"}}
		b := tallylog.Batch{Fence: tallylog.Fence{Offset: 7}}
		for _, value := range []byte(events) {
			record := tallylog.Record{Value: []byte{value}}
			if value == '?' {
				record.Err = errors.New("unreadable")
			}
			b.Events = append(b.Events, record)
		}
		err := r.handler(t.Context(), func(error) {})(t.Context(), b)
		if got, _ := os.ReadFile(seen); err != nil || string(got) != want {
			t.Errorf("for %s the commands saw %q, want %q: %v", events, got, want, err)
		}
	}
}
