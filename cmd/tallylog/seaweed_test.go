//go:build seaweedfs

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tallyway/tallylog/internal/archive/bucket/buckettest"
	"github.com/tallyway/tallylog/internal/config"
)

func TestAnArchiveAndItsBackupWorkInSeaweedFS(t *testing.T) {
	s3, _ := buckettest.Seaweed(t)
	settings := fmt.Appendf(nil, "endpoint = %q\nregion = %q\naccess_key = %q\nsecret_key = %q\n", s3.Endpoint, s3.Region, s3.AccessKey, s3.SecretKey)
	testscript.Run(t, testscript.Params{
		Dir: "testdata/seaweedfs", RequireExplicitExec: true,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"durably": durably, "cluster": cluster, "signal": signal, "exits": exits},
		Setup: func(env *testscript.Env) error {
			env.Setenv("URL", buckettest.URL)
			return errors.Join(setUp(env), os.WriteFile(filepath.Join(env.WorkDir, "s3.toml"), settings, 0o600))
		},
	})
}

func TestAnAgeNeedsARuleForOldVersionsInSeaweedFS(t *testing.T) {
	access, _ := buckettest.Seaweed(t)
	admin, p := buckettest.Admin(t, access), scripts()
	p.Dir, p.Files, p.Setup = "", []string{"testdata/seaweedfs/versioned/archive.txtar"}, func(env *testscript.Env) error {
		path := filepath.Join(env.WorkDir, "s3.toml")
		env.Setenv("URL", buckettest.URL)
		env.Setenv("TALLYLOG_S3", path)
		return errors.Join(setUp(env), config.Create(path, config.Encode(config.S3(access)), 0o600), admin.EnableVersioning(t.Context(), buckettest.Name))
	}
	p.Cmds["expire-versions"] = func(ts *testscript.TestScript, _ bool, prefix []string) {
		ts.Check(admin.SetBucketLifecycle(t.Context(), buckettest.Name, &lifecycle.Configuration{Rules: []lifecycle.Rule{{
			ID: "old", Status: "Enabled", RuleFilter: lifecycle.Filter{Prefix: prefix[0]}, NoncurrentVersionExpiration: lifecycle.NoncurrentVersionExpiration{NoncurrentDays: 1},
		}}}))
	}
	testscript.Run(t, p)
}

func TestBrokersMendAndServeFromAnArchiveInSeaweedFS(t *testing.T) {
	access, _ := buckettest.Seaweed(t)
	p := scripts()
	p.Dir, p.Files, p.Setup = "", []string{"testdata/archive-mends.txtar"}, func(env *testscript.Env) error {
		path := filepath.Join(env.WorkDir, "s3.toml")
		env.Setenv("BUCKET", buckettest.URL)
		env.Setenv("TALLYLOG_S3", path)
		return errors.Join(setUp(env), config.Create(path, config.Encode(config.S3(access)), 0o600))
	}
	testscript.Run(t, p)
}
