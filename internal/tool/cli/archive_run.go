package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/host/gc"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
	"github.com/tallyway/tallylog/internal/server"
	"github.com/tallyway/tallylog/internal/storage/datadir"
	"github.com/tallyway/tallylog/internal/tool/steps"
)

const (
	// archiveOverdue is how long a step waits for its own part, before the next takes it.
	archiveOverdue = 10 * time.Second
	maxParts       = 256
)

type archiveRunFlags struct {
	archiveFlags
	part, memory, backupDir string
	index                   []string
	untilEnd, backup        bool
	keepOldVersions         bool
	backupEvery             time.Duration
	inCache                 bool // backupDir is the default
}

func (a *app) archiveRun() *cobra.Command {
	var flags archiveRunFlags
	cmd := &cobra.Command{
		Use:   "run --to URL",
		Short: "Keep copying the topics that list this member's archive to a folder or to S3",
		Long: `Copy each topic that lists this member in its archives, with its signatures and its groups' commits,
from the member's own servers. Retention lets events go once enough archives have them.

It keeps nothing outside the archive, so it may be killed at any moment, or run twice.
It logs each failure, and tries again. The certificate needs the role archiver or admin.`,
		Example: `  tallylog archive run --to /archives/tally
  tallylog archive run --to s3://bank-0/log --s3 s3.toml --part 2/6 --index key,header:payee --backup`,
		Args: arguments(0),
		RunE: a.connected(func(ctx context.Context, c *tallylog.Client, _ []string) error {
			archiver, err := flags.archiver(blocking.Of(c))
			if err != nil {
				return badInput(err)
			}
			if archiver.Source, err = steps.Open(blocking.Of(c)); err != nil {
				return err
			}
			gc.HugePages()
			// Left alone, the collector would let the heap grow to twice the steps in hand.
			debug.SetMemoryLimit(min(archiver.Memory+archiver.Memory/4+128<<20, debug.SetMemoryLimit(-1)))
			return blocking.UntilOutdated(ctx, blocking.Of(c), func(ctx context.Context) error { return flags.run(ctx, a, blocking.Of(c), archiver) })
		}),
	}
	requiredFlag(cmd, &flags.url, "to", "the archive's `URL`: a folder or s3://BUCKET/PREFIX")
	flags.addS3(cmd)
	addKeepOldVersions(cmd, &flags.keepOldVersions)
	f := cmd.Flags()
	f.StringVar(&flags.part, "part", "1/1", "as archiver `K/N`, take every Nth step, and any that is overdue")
	f.StringSliceVar(&flags.index, "index", []string{string(archive.Key)}, "index these `FIELD`s of new events: key, or header:NAME")
	f.StringVar(&flags.memory, "memory", "2GiB", "the `SIZE` of the steps in hand, at twice their bytes")
	// It makes the command end by itself (gain not measured). It is off, since retention waits for an archiver.
	// Turn it on in scripts. See journal/decisions/archive.md.
	f.BoolVar(&flags.untilEnd, "until-end", false, "exit once all that was appended before now is archived, which takes a checkpoint")
	// With it a cluster can be recovered from the archive's bucket. It is off, since it fetches and stores all kept
	// history a second time. Turn it on for one archiver unless you take backups otherwise. See journal/decisions/archive.md.
	f.BoolVar(&flags.backup, "backup", false, "also keep a backup of the cluster in the archive")
	f.DurationVar(&flags.backupEvery, "backup-every", 10*time.Minute, "the pause before the backup is freshened")
	f.StringVar(&flags.backupDir, "backup-dir", "", "the `FOLDER` that holds a backup on its way to S3 (default one in the user's cache)")
	return cmd
}

func addKeepOldVersions(cmd *cobra.Command, keep *bool) {
	// It lets a bucket keep what archive_age deletes (gain not measured). It is off, since members who vote for an age may have
	// to erase. Turn it on if you remove old versions otherwise, or must keep them. See journal/bugs/archives/versioned-bucket.md.
	cmd.Flags().BoolVar(keep, "keep-old-versions", false, "accept a versioned or replicated bucket in which archive_age erases nothing")
}

func (f *archiveRunFlags) archiver(conn *blocking.Conn) (*archive.Archiver, error) {
	a := &archive.Archiver{Credential: conn.Core.Credential, Overdue: archiveOverdue, KeepOldVersions: f.keepOldVersions, Log: slog.Default(), Keys: func() archive.Keys {
		return archive.Keys{Member: conn.Core.Credential.Member, Held: conn.Profile.ReadingKeys()}
	}}
	a.BacksUp = f.backup
	if _, err := fmt.Sscanf(f.part+"\n", "%d/%d\n", &a.Part, &a.Parts); err != nil || a.Part < 1 || a.Part > a.Parts || a.Parts > maxParts {
		return nil, fmt.Errorf("--part must be K/N, with K from 1 to N and N at most %d, not %q", maxParts, f.part)
	}
	memory, err := humanize.ParseBytes(f.memory)
	if a.Part, a.Memory = a.Part-1, int64(memory); err != nil || memory < 1<<20 || memory > 1<<50 {
		return nil, fmt.Errorf("--memory must be a size such as 2GiB, of at least 1MiB, not %q", f.memory)
	}
	for _, text := range f.index {
		field, err := archive.ParseField(text)
		if a.Fields = append(a.Fields, field); err != nil {
			return nil, fmt.Errorf("--index: %w", err)
		}
	}
	switch {
	case f.backupEvery <= 0:
		return nil, errors.New("--backup-every must be above zero")
	case f.backupDir != "" && (!f.backup || bucket.IsFolder(f.url)):
		return nil, errors.New("--backup-dir needs --backup, and an archive in S3")
	case bucket.IsFolder(f.url) && f.s3 != "":
		return nil, fmt.Errorf("--s3 needs --to s3://BUCKET/PREFIX, and %q names a folder", f.url)
	case bucket.IsFolder(f.url):
		f.backupDir = filepath.Join(f.url, archive.BackupFolder)
	case f.backup && f.backupDir == "":
		f.inCache = true
		cache, err := os.UserCacheDir()
		if f.backupDir = filepath.Join(cache, "tallylog", "backup-"+conn.Cluster().ID.String()); err != nil {
			return nil, fmt.Errorf("give --backup-dir: %w", err)
		}
	}
	a.Bucket, err = f.bucket(f.url)
	return a, err
}

// backUp goes by the present keys and addresses, since the process may be far older than those.
func (f *archiveRunFlags) backUp(ctx context.Context, id config.Identity, archiver *archive.Archiver, timeout time.Duration) (err error) {
	if id.Chain, err = archiver.Source.Chain(ctx); err != nil {
		return err
	}
	id.Cluster = id.Chain.Cluster()
	if err = disk.MakeDir(filepath.Dir(f.backupDir), 0o750); err == nil {
		_, err = server.Backup(ctx, id, f.backupDir, timeout, nil)
	}
	if errors.Is(err, datadir.ErrBackup) && f.inCache { // where no operator would look
		aside := f.backupDir + time.Now().UTC().Format("-until-20060102T150405Z")
		slog.WarnContext(ctx, "the backup in the cache cannot be freshened, so it is set aside: delete it once you do not need it", "folder", aside, "because", err)
		if err = os.Rename(f.backupDir, aside); err == nil {
			_, err = server.Backup(ctx, id, f.backupDir, timeout, nil)
		}
	}
	if err != nil {
		return backupError(ctx, f.backupDir, err)
	} else if bucket.IsFolder(f.url) {
		return nil
	}
	return archiver.PutBackup(ctx, f.backupDir)
}

func (f *archiveRunFlags) run(ctx context.Context, a *app, conn *blocking.Conn, archiver *archive.Archiver) error {
	backUp := func() error { return f.backUp(ctx, conn.Profile.Identity, archiver, a.timeout) }
	shown := &archiveProgress{topics: map[string]archive.Progress{}, noted: map[string]archive.Progress{}}
	if archiver.Progress = shown.take; f.untilEnd {
		archiver.Patience = a.timeout
		err := archiver.Run(ctx)
		if err == nil && f.backup {
			err = backUp()
		}
		if ctx.Err() != nil {
			return errors.New("interrupted: the next run goes on from here")
		} else if err != nil {
			return exitWith(exitFailed, err)
		}
		return shown.print(a)
	}
	var backups sync.WaitGroup
	ctx, stop := context.WithCancel(ctx)
	defer backups.Wait()
	defer stop() // the archiver may refuse to begin
	backups.Go(func() {
		for f.backup && ctx.Err() == nil {
			pause := f.backupEvery
			if err := backUp(); err != nil && ctx.Err() == nil {
				slog.WarnContext(ctx, "cannot freshen the backup, and will try again", "folder", f.backupDir, "error", err)
				pause = min(pause, a.timeout)
			}
			select {
			case <-ctx.Done():
			case <-time.After(pause):
			}
		}
	})
	return ignore(archiver.Run(ctx), context.Canceled)
}

// archiveProgress tells now and then of each topic that has moved.
type archiveProgress struct {
	mu            sync.Mutex
	topics, noted map[string]archive.Progress
	at            time.Time
}

func (p *archiveProgress) take(now archive.Progress) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.topics[now.Topic] = now; time.Since(p.at) < backupNoteEvery {
		return
	}
	for _, topic := range p.sorted() {
		if old, ok := p.noted[topic.Topic]; !ok || old.Steps != topic.Steps || topic.Behind > 0 {
			p.noted[topic.Topic], p.at = topic, time.Now()
			note("%s", describeProgress(topic))
		}
	}
}

func (p *archiveProgress) sorted() []archive.Progress {
	return slices.SortedFunc(maps.Values(p.topics), func(a, b archive.Progress) int { return cmp.Compare(a.Topic, b.Topic) })
}

func (p *archiveProgress) print(a *app) error {
	return a.print(p.sorted(), func(t *table) {
		for _, topic := range p.sorted() {
			t.row(describeProgress(topic))
		}
	})
}

func describeProgress(p archive.Progress) string {
	return fmt.Sprintf("%s: %s%d steps behind; this run has stored %d steps, of %s, in %s", p.Topic,
		when(!p.Through.IsZero(), "archived through "+cellText(p.Through)+", "), p.Behind, p.Steps, humanize.IBytes(p.Bytes), humanize.IBytes(p.Stored))
}
