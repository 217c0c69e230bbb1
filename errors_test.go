package tallylog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyway/tallylog/internal/client"
)

func TestAFailedReadBeforeAWriteHasOneOutcome(t *testing.T) {
	err := client.Unasked(fmt.Errorf("%w: %w", ErrUnknown, context.DeadlineExceeded))
	if !errors.Is(err, ErrRefused) || errors.Is(err, ErrUnknown) || strings.Contains(err.Error(), ErrUnknown.Error()) {
		t.Errorf("got %v", err)
	}
}

func TestABadClusterFileIsNotBlamedOnTheProfile(t *testing.T) {
	dir := t.TempDir()
	own, cluster := filepath.Join(dir, "own.toml"), filepath.Join(dir, "cluster.toml")
	if err := errors.Join(os.WriteFile(own, []byte("cluster = 'cluster.toml'"), 0o600), os.WriteFile(cluster, []byte("="), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := Dial(t.Context(), own); !errors.Is(err, ErrInvalid) || !strings.HasPrefix(err.Error(), cluster+":1: ") {
		t.Errorf("got %v", err)
	}
}
