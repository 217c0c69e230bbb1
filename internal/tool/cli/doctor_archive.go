package cli

import (
	"context"
	"errors"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallyway/tallylog/internal/archive"
	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/sdk/blocking"
)

// archiveCheck is what the doctor is told of the member's archive, of which the cluster knows no URL.
type archiveCheck struct {
	archiveFlags
	keepOldVersions bool
}

func (f *archiveCheck) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.url, "archive", "", "also check that archive_age can erase events in the member's archive at this `URL`")
	f.addS3(cmd)
	addKeepOldVersions(cmd, &f.keepOldVersions)
	cmd.MarkFlagsMutuallyExclusive("archive", "disk")
}

func (f *archiveCheck) examine(ctx context.Context, conn *blocking.Conn) ([]checkup, error) {
	if f.url == "" {
		if *f != (archiveCheck{}) {
			return nil, badInputf("--s3 and --keep-old-versions need --archive")
		}
		return nil, nil
	}
	b, err := f.bucket(f.url)
	if err != nil {
		return nil, badInput(err)
	}
	c := checkup{Check: "archive", Subject: thisMachine, Found: "it keeps nothing past an archive_age"}
	if f.keepOldVersions {
		c.Found = "it may keep old versions, as you have said"
		return []checkup{c.passes(true, "")}, nil
	}
	days, err := checkErases(ctx, conn, b)
	if err != nil {
		c.Found = err.Error()
	} else if days > 0 {
		c.Found = "its lifecycle rules keep old versions for up to " + english.Plural(days, "day", "") + " past an archive_age"
	}
	if errors.Is(err, bucket.ErrKeepsVersions) {
		return []checkup{c.passes(false, "until then, an archiver refuses it")}, nil
	} else if errors.Is(err, bucket.ErrUntold) {
		return []checkup{c.passes(false, "give the key s3:GetBucketVersioning and s3:GetReplicationConfiguration, or ask again once the archiver has run")}, nil
	}
	return []checkup{c.passes(err == nil, "see that a quorum and the bucket answer")}, nil
}

func checkErases(ctx context.Context, conn *blocking.Conn, b bucket.Bucket) (days int, _ error) {
	if _, err := conn.Describe(ctx); err != nil {
		return 0, err
	}
	names, err := archive.Folders(ctx, b, conn.Cluster(), conn.Core.Credential.Member)
	if err != nil {
		return 0, err
	}
	return archive.CheckErases(ctx, b, conn.Cluster(), names...)
}
