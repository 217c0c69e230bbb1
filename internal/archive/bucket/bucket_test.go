package bucket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
)

func open(t *testing.T, url string, access bucket.Access) bucket.Bucket {
	t.Helper()
	b, err := bucket.Open(url, access)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestAFolderKeepsTheContract(t *testing.T) {
	checkContract(t, open(t, filepath.Join(t.TempDir(), "not yet", "made"), bucket.Access{}))
}

func TestAFolderDropsOnlyTheFilesOfWritersThatAreLongDead(t *testing.T) {
	dir := t.TempDir()
	b, dead, live := open(t, dir, bucket.Access{}), filepath.Join(dir, "_unfinished", "dead"), filepath.Join(dir, "_unfinished", "live")
	err := errors.Join(b.Put(t.Context(), "a", nil), os.WriteFile(dead, nil, 0o600), os.WriteFile(live, nil, 0o600),
		os.Chtimes(dead, time.Time{}, time.Now().Add(-2*time.Hour)), b.Put(t.Context(), "b", nil))
	if left, _ := os.ReadDir(filepath.Dir(live)); err != nil || len(left) != 1 || left[0].Name() != "live" {
		t.Errorf("%v are left: %v", left, err)
	}
}

func checkContract(t *testing.T, b bucket.Bucket) {
	const name = "payments/era 1/step+0"
	ctx := t.Context()
	if _, err := b.Get(ctx, name, 0, 1); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("an absent object gave %v", err)
	}
	if err := errors.Join(b.Put(ctx, name, []byte("an earlier, longer one")), b.Put(ctx, name, []byte("0123456789"))); err != nil {
		t.Fatal(err)
	}
	for span, want := range map[[2]int64]string{
		{0, 1}: "0", {3, 4}: "3456", {8, 5}: "89", {0, math.MaxInt64}: "0123456789", {1, math.MaxInt64}: "123456789", {10, 1}: "", {99, 1}: "", {0, 0}: "", {4, 0}: "",
	} {
		if got, err := b.Get(ctx, name, span[0], span[1]); err != nil || string(got) != want {
			t.Errorf("%d bytes from %d are %q, %v; want %q", span[1], span[0], got, err, want)
		}
	}
	if got, err := b.Get(ctx, name, -3, 2); err == nil {
		t.Errorf("a negative offset gave %q", got)
	}
	if err := b.Put(ctx, "../outside", nil); err == nil {
		t.Error("a name led out of the bucket")
	}
	for folder, want := range map[string]string{"payments": name, "pay": "", "refunds/steps": ""} {
		got := ""
		if err := b.List(ctx, folder, func(name string) bool { got += name; return true }); err != nil || got != want {
			t.Errorf("%s has %q: %v", folder, got, err)
		}
	}

	if err := b.Put(ctx, "_topics", []byte("x")); err != nil {
		t.Fatal(err)
	}
	if got, err := b.Folders(ctx); err != nil || !slices.Equal(slices.DeleteFunc(got, func(name string) bool { return name == "_unfinished" }), []string{"payments"}) {
		t.Errorf("its folders are %q: %v", got, err)
	}

	var writers sync.WaitGroup
	for i := range byte(4) {
		writers.Go(func() {
			const size = 1 << 20
			err := b.Put(ctx, name, bytes.Repeat([]byte{i}, size))
			got, getErr := b.Get(ctx, name, 0, size)
			if err != nil || getErr != nil || len(got) != size || bytes.Count(got, got[:1]) != size {
				t.Errorf("writers of one name left a mixture of %d bytes: %v, %v", len(got), err, getErr)
			}
		})
	}
	writers.Wait()

	var replaced atomic.Int64
	for range 4 {
		writers.Go(func() {
			for range 20 {
				old, _ := b.Get(ctx, "head", 0, math.MaxInt32)
				if err := b.Replace(ctx, "head", old, fmt.Appendln(bytes.Clone(old), rand.Text())); err == nil {
					replaced.Add(1)
				} else if !errors.Is(err, bucket.ErrReplaced) {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	if got, err := b.Get(ctx, "head", 0, math.MaxInt32); err != nil || int64(bytes.Count(got, []byte("\n"))) != replaced.Load() {
		t.Errorf("%d writers each added a line, which left %q: %v", replaced.Load(), got, err)
	}

	if err := errors.Join(b.Delete(ctx, name), b.Delete(ctx, name)); err != nil {
		t.Error(err)
	}
	if _, err := b.Get(ctx, name, 0, 1); !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("a deleted object gave %v", err)
	}
}
