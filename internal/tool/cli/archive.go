package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog"
	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/core/state"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

const s3Variable = "TALLYLOG_S3"

func (a *app) archive() *cobra.Command {
	return parent("archive", "Keep topics for years in a folder or in S3, and check them there", a.archiveRun(), a.archiveVerify(), a.archiveCopy(), a.archiveRestore())
}

// archiveFlags say where an archive is, and whose signatures to believe.
type archiveFlags struct{ url, cluster, s3, member string }

func (f *archiveFlags) addS3(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.s3, "s3", "", "the `FILE` with the endpoint and keys of the S3 service (default $"+s3Variable+")")
}

func (f *archiveFlags) add(cmd *cobra.Command) {
	f.addS3(cmd)
	cmd.Flags().StringVar(&f.cluster, "cluster", "", "the cluster `FILE` that the archive is checked against (default the profile's)")
}

func (f *archiveFlags) addWithMember(cmd *cobra.Command) {
	f.add(cmd)
	cmd.Flags().StringVar(&f.member, "archived-by", "", "refuse the archive unless this `MEMBER` has signed for it")
}

// instead has a command use an archive in place of the cluster, if it is given one.
func (f *archiveFlags) instead(a *app, cmd *cobra.Command, do func(context.Context, *tallylog.Archive, []string) error) {
	f.addWithMember(cmd)
	cmd.Flags().StringVar(&f.url, "archive", "", "use no cluster, but the archive at this `URL`: a folder or s3://BUCKET/PREFIX")
	online := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *f == (archiveFlags{}) {
			return online(cmd, args)
		} else if f.url == "" {
			return errors.New("--cluster, --s3 and --archived-by need --archive")
		}
		return a.run(func(ctx context.Context, args []string) error {
			opened, err := f.open(a)
			if err != nil {
				return err
			}
			return do(ctx, opened, args)
		})(cmd, args)
	}
}

func (f *archiveFlags) access() (config.S3, error) {
	return config.LoadS3(cmp.Or(f.s3, os.Getenv(s3Variable)))
}

func (f *archiveFlags) open(a *app) (*tallylog.Archive, error) {
	access, err := f.access()
	if err != nil {
		return nil, badInput(err)
	}
	return tallylog.OpenArchive(f.url, f.cluster, tallylog.WithS3(tallylog.S3(access)), tallylog.WithProfile(a.profilePath()), tallylog.ArchivedBy(f.member))
}

func (f *archiveFlags) bucket(url string) (bucket.Bucket, error) {
	access, err := f.access()
	if err != nil {
		return nil, err
	}
	return bucket.Open(url, bucket.Access(access))
}

func (a *app) archiveVerify() *cobra.Command {
	var flags archiveFlags
	through := timeFlag{endOfDay: true}
	cmd := &cobra.Command{
		Use:   "verify URL --cluster FILE",
		Short: "Check a whole archive offline; exits 1 if any object is missing, changed or out of date",
		Long: `Read a whole archive, check every event and record against the brokers' signatures, and build the indexes again.
Each topic must have all its events since the archive was listed, or since its archive_age.

A bucket can show an old copy of a whole archive. So it must reach to ten minutes ago, or to --through.`,
		Example: "  tallylog archive verify s3://bank-0/log --cluster cluster.toml --through 2027-12-31",
		Args:    arguments(1),
		RunE: a.run(func(ctx context.Context, args []string) error {
			flags.url = args[0]
			opened, err := flags.open(a)
			if err != nil {
				return err
			}
			show, stop := counting("verifying", "steps")
			topics, faults := opened.Verify(ctx, cmp.Or(through.Time, time.Now().Add(-2*state.MaxArchiveLag)), show)
			if stop(); ctx.Err() != nil {
				return errors.New("interrupted before the end")
			}
			report := archiveReport{append([]tallylog.ArchivedTopic{}, topics...), []string{}}
			if faults != nil {
				report.Faults = strings.Split(faults.Error(), "\n")
			}
			return cmp.Or(a.print(report, report.print), exitWith(exitFailed, faults))
		}),
	}
	flags.addWithMember(cmd)
	cmd.Flags().Var(&through, "through", "fail unless the archive reaches this "+timeUsage+" (default 10m)")
	return cmd
}

type archiveReport struct {
	Topics []tallylog.ArchivedTopic `json:"topics"`
	Faults []string                 `json:"faults"`
}

func (r archiveReport) print(t *table) {
	t.row("TOPIC", "ARCHIVED BY", "SINCE", "THROUGH", "STEPS", "EVENTS", "STORED")
	for _, topic := range r.Topics {
		since := cmp.Or(when(topic.Since.UnixNano() == 0, "its start"), cellText(topic.Since))
		t.row(topic.Topic, topic.Member, since, topic.Through, topic.Steps, topic.Events, humanize.IBytes(topic.Bytes))
		if topic.GivenUp {
			note("%s: a recovery gave up all its steps, so they were not read", topic.Topic)
		}
		if topic.Unindexed > 0 {
			note("%s: %d steps have no index yet, so searches read them whole", topic.Topic, topic.Unindexed)
		}
		if topic.Unchecked > 0 {
			note("%s: the index of %d steps' encrypted events was not checked, which takes the reading keys that the archiver had", topic.Topic, topic.Unchecked)
		}
	}
}

func (a *app) archiveCopy() *cobra.Command {
	var source, target archiveFlags
	cmd := &cobra.Command{
		Use:   "copy FROM TO",
		Short: "Give an archive all that it lacks of another, or has only damaged",
		Long: `Copy and check what one archive lacks of another, which may be another member's.
If the target has its own head and keeps it, its archiver then takes the new steps in.`,
		Example: "  tallylog archive copy s3://bank-1/log s3://bank-0/log --s3 bank-1.toml --to-s3 bank-0.toml",
		Args:    arguments(2),
		RunE: a.run(func(ctx context.Context, args []string) error {
			target.s3 = cmp.Or(target.s3, source.s3)
			known, _, err := config.LoadOffline(source.cluster, a.profilePath())
			from, fromErr := source.bucket(args[0])
			to, toErr := target.bucket(args[1])
			if err = cmp.Or(err, fromErr, toErr); err != nil {
				return badInput(err)
			}
			show, stop := counting("copying", "steps")
			copied, faults := archive.Copy(ctx, from, to, known.Chain, show)
			if stop(); ctx.Err() != nil {
				return errors.New("interrupted: the next run sends only the rest")
			}
			for _, c := range copied {
				if c.Gap {
					faults = append(faults, fmt.Errorf("%s: neither archive has the steps between the two, so the copied ones cannot be read in the target: keep the source", c.Topic))
				}
			}
			return cmp.Or(a.print(append([]archive.Copied{}, copied...), func(t *table) {
				for _, c := range copied {
					t.row(fmt.Sprintf("%s: copied %d steps, of %s%s.", c.Topic, c.Steps, humanize.IBytes(c.Bytes), when(!c.Head, ", and kept the target's head, to which its archiver adds any that it lacks")))
				}
			}), exitWith(exitFailed, errors.Join(faults...)))
		}),
	}
	source.add(cmd)
	cmd.Flags().StringVar(&target.s3, "to-s3", "", "the target's `FILE`, if that is not the one of --s3")
	return cmd
}

func (a *app) archiveRestore() *cobra.Command {
	var flags archiveFlags
	cmd := &cobra.Command{
		Use:     "restore URL FOLDER --archived-by MEMBER",
		Short:   "Fetch into a new folder the backup that archive run --backup keeps in S3",
		Example: "  tallylog archive restore s3://bank-0/log /backups/tally --cluster cluster.toml --archived-by bank-0",
		Args:    arguments(2),
		RunE: a.run(func(ctx context.Context, args []string) error {
			known, _, err := config.LoadOffline(flags.cluster, a.profilePath())
			from, fromErr := flags.bucket(args[0])
			if err = cmp.Or(err, fromErr); err != nil {
				return badInput(err)
			} else if bucket.IsFolder(args[0]) {
				return badInputf("a folder has its backup ready for use, in %s", filepath.Join(args[0], archive.BackupFolder))
			} else if _, err := os.Lstat(args[1]); err == nil {
				return badInputf("%s exists already", args[1])
			}
			member, err := blocking.MemberNamed(known.Chain.Cluster(), flags.member)
			if err != nil {
				return err
			}
			show, stop := counting("fetching", "pieces")
			defer stop()
			return archive.Restore(ctx, from, known.Chain, member, filepath.Clean(args[1]), show)
		}),
	}
	flags.addWithMember(cmd)
	require(cmd, "archived-by")
	return cmd
}

// counting returns what shows a bar, or with no terminal a line now and then, and what takes the bar away.
func counting(label, unit string) (show func(done, total uint64), stop func()) {
	bar, noted := newProgress(label, percent, false), time.Now()
	return func(done, total uint64) {
		if bar.set(int64(done), int64(total)); bar == nil && time.Since(noted) >= backupNoteEvery {
			noted = time.Now()
			note("%s: %d of %d %s", label, done, total, unit)
		}
	}, bar.finish
}
