package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog/internal/format/identity/identitytest"
)

// No mode would keep root from writing, so a file stands where a folder cannot be written.
func TestAClientKnowsWhetherItCanKeepAChangeOfKeys(t *testing.T) {
	open, shut := t.TempDir(), filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(shut, nil, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("XDG_CONFIG_HOME", "")
	for _, test := range []struct {
		beside, home string
		want         bool
	}{{open, "", true}, {shut, open, true}, {shut, shut, false}, {shut, "", false}} {
		t.Setenv("HOME", test.home)
		k := Known{Cluster: identitytest.New(4, 1).Cluster, path: filepath.Join(test.beside, "cluster.toml")}
		if got := k.CanRemember(); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}
