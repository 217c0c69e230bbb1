package main

import (
	"archive/zip"
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The fifth release's archive is sound, and as old as that release.
func TestVerifyPassesAnOldArchiveOnlyIfToldHowFarItMustReach(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	packed, err := zip.OpenReader("../../internal/archive/testdata/fifth-release.zip")
	if err != nil || errors.Join(os.CopyFS(dir, packed), packed.Close()) != nil {
		t.Fatal("it cannot be unpacked: ", err)
	}
	for flag, passes := range map[string]bool{"--json": false, "--through=2027-01-08": true} {
		verify := exec.CommandContext(t.Context(), "tallylog", "archive", "verify", "log", "--cluster", "cluster.toml", flag)
		verify.Dir = dir
		if out, err := verify.CombinedOutput(); (err == nil) != passes || strings.Contains(string(out), "an old copy") == passes {
			t.Errorf("with %s it gave %v: %s", flag, err, out)
		}
	}
}
