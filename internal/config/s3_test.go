package config_test

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tallyway/tallylog/internal/config"
)

// To open it again would wait for a writer that never comes, and so would every request.
func TestS3KeysFromANamedPipeAreReadOnlyOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s3.toml")
	if err := unix.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = os.WriteFile(path, []byte("endpoint = 'http://127.0.0.1:1'\nregion = 'r'\naccess_key = 'a'\nsecret_key = 's'\n"), 0o600)
	}()
	s, err := config.LoadS3(path)
	if err != nil {
		t.Fatal(err)
	}
	if access, secret, _ := s.Renew(); access != "a" || secret != "s" {
		t.Errorf("the keys are now %q and %q", access, secret)
	}
}
