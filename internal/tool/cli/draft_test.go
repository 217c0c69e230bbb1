package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestADraftCannotTellOfAPast(t *testing.T) {
	path := filepath.Join(t.TempDir(), "draft.toml")
	for _, added := range []string{"", "unlisted_recovery = 9", "[[recovery]]\nterm = 9", "[[change]]"} {
		if err := os.WriteFile(path, []byte("format = 1\n"+added), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readDraft(path); (err == nil) != (added == "") || err != nil && !strings.Contains(err.Error(), "yet to be founded") {
			t.Errorf("with %q: %v", added, err)
		}
	}
}
