//go:build seaweedfs

package bucket_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/archive/bucket/buckettest"
)

func TestTheContractHoldsInSeaweedFS(t *testing.T) {
	access, stop := buckettest.Seaweed(t)
	b := open(t, buckettest.URL, access)
	checkContract(t, b)
	if got, err := open(t, "s3://bank-0", access).Folders(t.Context()); err != nil || len(got) != 1 || got[0] != "log" {
		t.Errorf("with no prefix, its folders are %q: %v", got, err)
	}

	if _, err := open(t, "s3://misspelt/log", access).Get(t.Context(), "head", 0, 1); !errors.Is(err, bucket.ErrRefused) {
		t.Errorf("a bucket that does not exist gave %v", err)
	}
	access.SecretKey += "x"
	if err := open(t, buckettest.URL, access).Put(t.Context(), "head", []byte("x")); !errors.Is(err, bucket.ErrRefused) {
		t.Errorf("a wrong key gave %v", err)
	}
	stop()
	bucket.Hurry(b, time.Minute)
	if _, err := b.Get(t.Context(), "head", 0, 1); err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrRefused) {
		t.Errorf("a bucket that is down gave %v", err)
	}
}
