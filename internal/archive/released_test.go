package archive

import (
	"archive/zip"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/config"
	"github.com/tallyway/tallylog/internal/format/identity"
	"github.com/tallyway/tallylog/internal/host/disk"
	"github.com/tallyway/tallylog/internal/storage/datadir"
)

// fifthRelease returns what that release's archive run --backup stored in S3, of 60 events. Never change the file.
func fifthRelease(t *testing.T) (bucket.Bucket, *identity.Chain) {
	dir := t.TempDir()
	packed, err := zip.OpenReader("testdata/fifth-release.zip")
	must(t, err)
	must(t, errors.Join(os.CopyFS(dir, packed), packed.Close()))
	file, _, err := config.LoadOffline(filepath.Join(dir, "cluster.toml"), "")
	chain := file.Chain
	must(t, err)
	b, err := bucket.Open(filepath.Join(dir, "log"), bucket.Access{})
	must(t, err)
	return b, chain
}

// restoreWhole returns the folder.
func restoreWhole(t *testing.T, b bucket.Bucket, chain *identity.Chain) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "backup")
	must(t, Restore(t.Context(), b, chain, 0, path, func(_, _ uint64) {}))
	dir, err := disk.ReadDir(path)
	must(t, err)
	in, err := datadir.Inspect(dir, func(_, _ int) error { return nil })
	if must(t, errors.Join(err, dir.Close())); len(in.Problems) > 0 || in.Events != 60 {
		t.Fatalf("it has %d events, and %v", in.Events, in.Problems)
	}
	return path
}

func TestWhatTheFifthReleaseStoredOpensWhole(t *testing.T) {
	t.Parallel()
	b, chain := fifthRelease(t)
	copied := newMemory()
	_, faults := Copy(t.Context(), b, copied, chain, nil)
	must(t, errors.Join(faults...))
	for _, b := range []bucket.Bucket{b, copied} {
		if reports, faults := Verify(t.Context(), b, chain, Check{Backup: true}); len(faults) > 0 || reports[0].Events != 60 || reports[0].Unindexed > 0 {
			t.Errorf("it has %+v: %v", reports, faults)
		}
	}
	restoreWhole(t, b, chain)
}

// The test has no key of that cluster's, so it signs the same list for its own.
func TestTheFifthReleasesBackupIsFreshenedEvenFromTheRootOfAVolume(t *testing.T) {
	t.Parallel()
	b, chain := fifthRelease(t)
	c, path := newCluster(t, 1), restoreWhole(t, b, chain)
	a := c.archiver(b, 0)
	old, err := backupsIn(b, chain).newest(t.Context())
	must(t, err)
	_, err = a.putSigned(t.Context(), folder{b, BackupFolder}, recentList, domainBackup, old.ArchiveBackup)
	must(t, errors.Join(err, os.Mkdir(filepath.Join(path, "lost+found"), 0o700), a.PutBackup(t.Context(), path), a.PutBackup(t.Context(), path)))
	if now, err := backupsIn(b, c.chain()).newest(t.Context()); err != nil || now.Turn != 2 || !slices.Equal(now.objects(), old.objects()) {
		t.Errorf("it has %v in place of %v: %v", now.objects(), old.objects(), err)
	}
	restoreWhole(t, b, c.chain())
}

func TestAnotherClustersBackupIsLeftAsItIs(t *testing.T) {
	t.Parallel()
	b, chain := fifthRelease(t)
	wantError(t, newCluster(t, 1).archiver(b, 0).PutBackup(t.Context(), restoreWhole(t, b, chain)), "another cluster's")
	restoreWhole(t, b, chain)
}
