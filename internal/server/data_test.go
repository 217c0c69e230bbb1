package server_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func TestAFoundingThatFailsCanBeRunAgain(t *testing.T) {
	t.Parallel()
	cfg, err := config.LoadBroker(unpackFixture(t, storesFixture).Broker(0))
	check(t, err)
	cfg.Data = t.TempDir()
	for _, try := range []struct{ fault, want error }{{syscall.ENOSPC, syscall.ENOSPC}, {}, {want: datadir.ErrForeign}, {want: datadir.ErrForeign}} {
		if err := server.FoundData(cfg, func() (bool, error) { return true, try.fault }); !errors.Is(err, try.want) {
			t.Fatalf("it gives %v, and not %v", err, try.want)
		}
	}
}

func TestRootLeavesAFolderThatItMarksToItsOwner(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can write in another user's folder")
	}
	const owner = 65534
	cfg, err := config.LoadBroker(unpackFixture(t, storesFixture).Broker(0))
	check(t, err)
	check(t, filepath.Walk(cfg.Data, func(path string, _ fs.FileInfo, err error) error {
		return errors.Join(err, os.Chown(path, owner, owner))
	}))
	check(t, server.MarkRestored(cfg))
	check(t, filepath.Walk(cfg.Data, func(path string, info fs.FileInfo, err error) error {
		check(t, err)
		if stat, ok := info.Sys().(*syscall.Stat_t); !ok || stat.Uid != owner || stat.Gid != owner {
			t.Errorf("%s does not belong to the folder's owner", path)
		}
		return nil
	}))
}
