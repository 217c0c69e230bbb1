//go:build seaweedfs

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/tallyway/tallylog/internal/archive/bucket/buckettest"
)

func TestAnArchiveAndItsBackupWorkInSeaweedFS(t *testing.T) {
	s3, _ := buckettest.Seaweed(t)
	settings := fmt.Appendf(nil, "endpoint = %q\nregion = %q\naccess_key = %q\nsecret_key = %q\n", s3.Endpoint, s3.Region, s3.AccessKey, s3.SecretKey)
	testscript.Run(t, testscript.Params{
		Dir: "testdata/seaweedfs", RequireExplicitExec: true,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"cluster": cluster, "signal": signal, "exits": exits},
		Setup: func(env *testscript.Env) error {
			env.Setenv("URL", buckettest.URL)
			return errors.Join(setUp(env), os.WriteFile(filepath.Join(env.WorkDir, "s3.toml"), settings, 0o600))
		},
	})
}
