package cli

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

// unsyncable is a disk on which no file can be synced.
type unsyncable struct{ disk.FS }

func (d unsyncable) Create(name string, mode disk.Mode) (disk.File, error) {
	f, err := d.FS.Create(name, mode)
	return unsyncableFile{f}, err
}

type unsyncableFile struct{ disk.File }

func (unsyncableFile) Sync() error { return syscall.EIO }

func TestTheSystemdUnitLeavesDownABrokerWhoseSyncFailed(t *testing.T) {
	dir := devnet.Dir(t.TempDir())
	if err := dir.Lay(devnet.Spec{Terms: devnet.DefaultTerms(4), Brokers: devnet.Loopback(devnettest.Ports(t), 4)}); err != nil {
		t.Fatal(err)
	}
	settings, err := config.LoadBroker(dir.Broker(0))
	if err != nil {
		t.Fatal(err)
	}
	unit, err := os.ReadFile("../../../packaging/debian/tallylog-broker.service")
	if err != nil {
		t.Fatal(err)
	}
	err = server.RunBroker(t.Context(), settings, slog.New(slog.DiscardHandler), func(h *server.Host) { h.Disk = unsyncable{h.Disk} })
	if err == nil || !strings.Contains(err.Error(), syscall.EIO.Error()) {
		t.Fatalf("the broker ended with %v", err)
	}
	if want := fmt.Sprintf("\nRestartPreventExitStatus=%d\n", exitCode(err)); !strings.Contains(string(unit), want) {
		t.Errorf("the unit lacks %q", want)
	}
}
