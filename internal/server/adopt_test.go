package server_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/storage/votelog"
	"github.com/tallyway/tallylog/internal/tool/devnet"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

// unanchor removes what unpacking has added to a folder of the first three releases, and requires that its broker then refuses it.
func unanchor(t *testing.T, dir devnet.Dir, m int) *config.Broker {
	cfg, err := config.LoadBroker(dir.Broker(m))
	check(t, err)
	for _, pattern := range [][2]string{{cfg.State, "voted-*"}, {cfg.Data, "anchor"}, {cfg.Data, "born-*"}} {
		for _, path := range glob(t, pattern[0], pattern[1]) {
			check(t, os.Remove(path))
		}
	}
	cfg.Listen = devnet.Loopback(devnettest.Ports(t), 1)[0].Address
	if err := server.RunBroker(t.Context(), cfg, slog.New(slog.DiscardHandler)); !errors.Is(err, backup.ErrUnadopted) {
		t.Fatalf("broker %d gives %v", m, err)
	}
	return cfg
}

func isMarked(cfg *config.Broker) bool {
	_, err := os.Stat(filepath.Join(cfg.Data, votelog.MarkName))
	return err == nil
}

func TestFoldersOfTheFirstThreeReleasesOpenWholeOnlyOnTheirOperatorsWord(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"format-1-killed.zip", "format-2-killed.zip", "format-3-killed.zip"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := unpackFixture(t, filepath.Join("testdata", name))
			for m := range members {
				cfg := unanchor(t, dir, m)
				for _, first := range []bool{true, false} {
					if needed, err := server.Adopt(cfg); err != nil || needed != first || isMarked(cfg) {
						t.Fatalf("an adoption is needed: %v, and marks it: %v (%v)", needed, isMarked(cfg), err)
					}
				}
			}
			c := start(t, dir)
			c.wantAllThatWasKnown(dir)
			c.upgrade()
			c.wantEachRowOnce()
		})
	}
}

func TestSuchAFolderMayBeMarkedInstead(t *testing.T) {
	t.Parallel()
	dir := unpackFixture(t, storesFixture)
	cfg := unanchor(t, dir, 0)
	check(t, server.MarkRestored(cfg))
	if needed, err := server.Adopt(cfg); err != nil || needed || !isMarked(cfg) {
		t.Fatalf("an adoption is needed: %v, and leaves the mark: %v (%v)", needed, isMarked(cfg), err)
	}
	start(t, dir).wantContents(dir)
}
