package config

import (
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"
)

func TestOnlyRootMayLetAGroupReadAKey(t *testing.T) {
	for _, c := range []struct {
		owner uint32
		mode  fs.FileMode
		want  bool
	}{{1000, 0o600, true}, {1000, 0o440, false}, {0, 0o440, true}, {0, 0o444, false}, {0, 0o460, false}} {
		info, err := fstest.MapFS{"key": {Mode: c.mode, Sys: &syscall.Stat_t{Uid: c.owner}}}.Stat("key")
		if err != nil || closed(info) != c.want {
			t.Errorf("a key of user %d with mode %o is not judged %v: %v", c.owner, c.mode, c.want, err)
		}
	}
}
