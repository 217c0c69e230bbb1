package cli

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

func (a *app) inspect() *cobra.Command {
	return &cobra.Command{
		Use:   "inspect FOLDER",
		Short: "Check a backup, or a stopped broker's or store's data folder",
		Long: `Check every checksum in a backup or a stopped broker's or store's data folder, and list what is
damaged or missing. It changes nothing, needs no keys, and exits with 1 if it finds a problem.
Only a running broker can tell whether its stores together have every bundle.

A broker repairs such problems from its peers once it is started, if they still have the data.`,
		Example: "  tallylog inspect bank-a/data",
		Args:    arguments(1),
		RunE: a.run(func(ctx context.Context, args []string) error {
			found, err := inspectFolder(ctx, args[0])
			if err != nil {
				return err
			}
			report := newFolderReport(found)
			if err := a.print(report, report.print); err != nil || len(report.Problems) == 0 {
				return err
			}
			if found.Label != nil && found.Label.IsBackup() {
				return fmt.Errorf("%s has problems: tallylog backup mends it, if the cluster still has the data", args[0])
			}
			return fmt.Errorf("%s has problems, which the broker repairs from its peers once it is started, if they still have the data", args[0])
		}),
	}
}

// openFolder locks a data folder for reading, and does not make one that is missing.
func openFolder(path string) (*disk.Dir, error) {
	if _, err := os.Stat(path + "/."); err != nil {
		return nil, badInputf("%s: %w", path, errors.Unwrap(err))
	}
	return disk.ReadDir(path)
}

func inspectFolder(ctx context.Context, path string) (found *datadir.Inspection, err error) {
	folder, err := openFolder(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, folder.Close()) }()
	bar := newProgress("checking", percent, false)
	defer bar.finish()
	return datadir.Inspect(folder, func(done, total int) error {
		bar.set(int64(done), int64(total))
		return ctx.Err()
	})
}

type folderLabel struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Broker  int    `json:"broker"`
	Store   bool   `json:"store"`
	Backup  bool   `json:"backup"`
}

type folderReport struct {
	*folderLabel             // nil if the label is unreadable
	MustRejoin      bool     `json:"must_rejoin"`
	LastVote        uint64   `json:"last_vote_height"`
	Checkpoint      uint64   `json:"checkpoint"`
	CheckpointHash  string   `json:"checkpoint_hash"`
	Floor           uint64   `json:"floor"`
	Chapters        int64    `json:"chapters"`
	Events          int64    `json:"events"`
	Bundles         int64    `json:"bundles"`
	BundlesInStores int64    `json:"bundles_in_stores"`
	Extracts        int64    `json:"extracts"`
	ExtractedEvents int64    `json:"extracted_events"`
	Bytes           int64    `json:"history_bytes"`
	LooseBundles    int      `json:"loose_bundles"`
	Problems        []string `json:"problems"`
}

func newFolderReport(in *datadir.Inspection) folderReport {
	var label *folderLabel
	if l := in.Label; l != nil {
		label = &folderLabel{l.Format, l.Cluster.String(), int(l.Member), l.IsStore(), l.IsBackup()}
	}
	if in.Backup != nil {
		in.Votes.Marked, in.Votes.Height = true, in.Backup.Height()
	}
	return folderReport{
		folderLabel: label,
		MustRejoin:  in.Votes.Marked || in.Votes.Lost, LastVote: in.Votes.Height,
		Checkpoint: in.Checkpoint.Height, CheckpointHash: when(in.Checkpoint.Height > 0, in.Checkpoint.Hash.String()), Floor: in.Floor,
		Chapters: in.Chapters, Events: in.Events, Bundles: in.Bundles, BundlesInStores: in.Elsewhere, LooseBundles: in.Loose,
		Extracts: in.Extracts, ExtractedEvents: in.ExtractedEvents, Bytes: in.Bytes,
		Problems: append([]string{}, in.Problems...),
	}
}

func (r folderReport) print(t *table) {
	if r.folderLabel != nil {
		if !r.Backup {
			t.row("broker", r.Broker)
		}
		t.row("cluster", r.Cluster)
		t.row("format", r.Format)
	}
	switch {
	case r.folderLabel != nil && r.Backup:
		t.row("backup", fmt.Sprintf("to height %d", r.LastVote))
	case r.folderLabel != nil && r.Store:
		t.row("store", fmt.Sprintf("%d bundles of %d chapters", r.Bundles, r.Chapters))
		t.row("on disk", humanize.IBytes(uint64(r.Bytes)))
	default:
		t.row("vote log", fmt.Sprintf("to height %d%s", r.LastVote, when(r.MustRejoin, "; must rejoin")))
	}
	if r.Checkpoint > 0 {
		t.row("checkpoint", fmt.Sprintf("height %d, hash %s", r.Checkpoint, r.CheckpointHash))
		t.row("history", fmt.Sprintf("%d events in %d bundles and %d chapters, above height %d", r.Events, r.Bundles, r.Chapters, r.Floor))
		if r.BundlesInStores > 0 {
			t.row("in stores", fmt.Sprintf("%d of those bundles, which are not checked here", r.BundlesInStores))
		}
		t.row("older history", fmt.Sprintf("%d events in %d extracts", r.ExtractedEvents, r.Extracts))
		t.row("on disk", humanize.IBytes(uint64(r.Bytes)))
	}
	t.row("newer bundles", r.LooseBundles)
	for _, problem := range r.Problems {
		t.row("problem", problem)
	}
	if len(r.Problems) == 0 {
		t.row("problems", "none")
	}
}
