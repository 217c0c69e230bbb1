package execute

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/core/group"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
	"github.com/tallyway/tallylog/internal/format/wire"
)

func TestTheLogSumsUpRemovalsAndNamesAHoldOnce(t *testing.T) {
	var text strings.Builder
	r, start := &retentionLog{log: slog.New(slog.NewTextHandler(&text, nil))}, time.Unix(1e9, 0)
	cluster := identitytest.New(4, 1).Cluster
	for second := range time.Duration(100) {
		o := &state.Outcome{Cluster: cluster, Figures: &state.Figures{Groups: []group.Figures{{Name: identitytest.Group, Holding: second >= 70 && second < 80, Holds: []wire.TopicID{identitytest.TopicID}}}}}
		if second < 10 {
			o.Removed = []state.Removal{{Topic: "busy", Events: 5, Limit: wire.RetentionLimit_RETENTION_LIMIT_SIZE}}
		}
		r.note(start.Add(second*time.Second), o)
	}
	want := `\A.*topic=busy events=5 limit=retention_bytes\n.*events=45 .*\n.*WARN.*topic=payments group=settlement\n.*no longer holds.*\n\z`
	if !regexp.MustCompile(want).MatchString(text.String()) {
		t.Errorf("the log is:\n%s", &text)
	}
}
