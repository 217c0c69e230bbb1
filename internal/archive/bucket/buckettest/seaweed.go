// Package buckettest runs a real SeaweedFS for a test. Its program, weed, must be on the PATH.
package buckettest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/tool/devnet/devnettest"
)

// Name is that of the bucket that Seaweed makes, and URL names an archive in it.
const (
	Name = "bank-0"
	URL  = "s3://" + Name + "/log"
)

// Admin returns a client with which to change the bucket's settings.
func Admin(t testing.TB, access bucket.Access) *minio.Client {
	t.Helper()
	client, err := minio.New(strings.TrimPrefix(access.Endpoint, "http://"),
		&minio.Options{Creds: credentials.NewStaticV4(access.AccessKey, access.SecretKey, ""), Region: access.Region, MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

// Seaweed serves S3 on loopback, with no telemetry, until stop is called or the test ends.
func Seaweed(t testing.TB) (access bucket.Access, stop func()) {
	t.Helper()
	dir, port := t.TempDir(), devnettest.Ports(t)
	host := fmt.Sprint("127.0.0.1:", port)
	access = bucket.Access{Endpoint: "http://" + host, Region: "us-east-1", AccessKey: "archiver", SecretKey: "not-a-real-secret"}
	users := fmt.Appendf(nil, `{"identities":[{"name":"test","actions":["Admin"],"credentials":[{"accessKey":%q,"secretKey":%q}]}]}`, access.AccessKey, access.SecretKey)
	weed := exec.CommandContext(t.Context(), "weed", "-logtostderr", "server", "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-dir=.", "-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=users.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock")
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		weed.Args = append(weed.Args, fmt.Sprintf("-%s.port=%d", part, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", part, port+2*i+1))
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, port+2*i+1)) }) // no flag moves these
	}
	weed.Dir, weed.Env, weed.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, t.Output()
	client, err := Admin(t, access), os.WriteFile(filepath.Join(dir, "users.json"), users, 0o600)
	if err == nil {
		err = weed.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	stop = func() { _, _ = weed.Process.Kill(), weed.Wait() }
	t.Cleanup(stop)
	for end := time.Now().Add(3 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		if err = client.MakeBucket(t.Context(), Name, minio.MakeBucketOptions{}); err == nil {
			return access, stop
		} else if time.Now().After(end) {
			t.Fatal(err)
		}
	}
}
