package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/broker/backup"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// backupNoteEvery is how often a backup says how far it is, if there is no terminal for a bar.
const backupNoteEvery = 10 * time.Second

func (a *app) backup() *cobra.Command {
	return &cobra.Command{
		Use:   "backup FOLDER",
		Short: "Take or freshen a whole, checked backup of the running cluster",
		Long: `Take a backup of the running cluster, with every kept event that was acknowledged before
the command began. It checks all that brokers send, and then reads the whole folder back.

Run it again on the same folder to fetch only what is new or damaged, and to drop what has
expired. If it fails or is killed, the earlier backup stays whole, and the next run goes on.

The certificate needs the role reader and no limits, and also the role admin unless its member
reads every topic. recover export and inspect read a backup, and any broker starts on a copy of one.`,
		Example: "  tallylog backup /backups/tally",
		Args:    arguments(1),
		RunE: a.run(func(ctx context.Context, args []string) error {
			if err := a.checkClientFlags(); err != nil {
				return err
			}
			profile, err := config.LoadProfile(a.profilePath())
			if err != nil {
				return badInput(err)
			}
			if info, err := os.Stat(args[0]); args[0] == "" || err == nil && !info.IsDir() {
				return badInputf("%q is not a folder", args[0])
			}
			a.logOnlyWarnings()
			show, stop := backupProgress()
			result, err := server.Backup(ctx, profile.Identity, args[0], a.timeout, show)
			if stop(); err != nil {
				return backupError(ctx, args[0], err)
			}
			report := backupReport{args[0], result.Height, result.Time.UTC(), result.Checkpoint, result.Previous, result.Fetched, result.Mended}
			return a.print(report, report.print)
		}),
	}
}

func backupError(ctx context.Context, path string, err error) error {
	const kept = "any earlier backup there is whole, and the next run goes on from here"
	_, ofPath := errors.AsType[*fs.PathError](err)
	switch {
	case ctx.Err() != nil:
		return errors.New("interrupted: " + kept)
	case errors.Is(err, backup.ErrDenied):
		return exitWith(exitRefused, err)
	case errors.Is(err, datadir.ErrFull):
		return fmt.Errorf("%s: the disk is full, or down to the quarter (at most 1 GiB) that is left free: %s", path, kept)
	case errors.Is(err, datadir.ErrForeign), errors.Is(err, datadir.ErrBackup):
		return fmt.Errorf("%s: %w", path, err)
	case ofPath:
		return err
	}
	return unwritten(err)
}

// backupProgress returns what shows it, and what takes it away.
func backupProgress() (show func(backup.Progress), stop func()) {
	var bar *progress
	stage, noted := "", time.Now()
	return func(p backup.Progress) {
		now := "fetching"
		if p.Checking {
			now = "checking"
		}
		if now != stage {
			bar.finish()
			stage, bar = now, newProgress(now, percent, false)
		}
		if bar.set(int64(p.Done), int64(p.Total)); bar == nil && time.Since(noted) >= backupNoteEvery {
			noted = time.Now()
			note("%s: %d of %d blocks, with %s fetched", stage, p.Done, p.Total, humanize.IBytes(uint64(p.Fetched)))
		}
	}, func() { bar.finish() }
}

type backupReport struct {
	Folder     string    `json:"folder"`
	Height     uint64    `json:"height"`
	Time       time.Time `json:"time"`
	Checkpoint uint64    `json:"checkpoint"`
	Previous   uint64    `json:"previous_height"`
	Fetched    int64     `json:"fetched_bytes"`
	Mended     bool      `json:"mended"`
}

func (r backupReport) print(t *table) {
	if r.Mended {
		t.row("Some of its files were damaged or missing, and have been fetched again.")
	}
	t.row(fmt.Sprintf("The backup is whole up to block %d, of %s. This run fetched %s.", r.Height, cellText(r.Time), humanize.IBytes(uint64(r.Fetched))))
}
