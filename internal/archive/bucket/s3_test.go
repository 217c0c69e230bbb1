package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/lab/known"
)

func accessTo(endpoint string) bucket.Access {
	return bucket.Access{Endpoint: endpoint, Region: "us-east-1", AccessKey: "archiver", SecretKey: "not-a-real-secret"}
}

// mock returns a bucket whose requests answer serves, and the count of those.
func mock(t *testing.T, answer func(n int32, w http.ResponseWriter, r *http.Request)) (bucket.Bucket, *atomic.Int32) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Last-Modified", time.Unix(0, 0).UTC().Format(http.TimeFormat))
		answer(requests.Add(1), w, r)
	}))
	t.Cleanup(server.Close)
	b := open(t, "s3://bank/log", accessTo(server.URL))
	bucket.Hurry(b, time.Hour)
	return b, &requests
}

func TestEverySettingMustBeGivenWhateverTheEnvironmentSays(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION", "AWS_ENDPOINT_URL"} {
		t.Setenv(name, "ignored")
	}
	for i := range 4 {
		a := accessTo("http://127.0.0.1:1")
		*[]*string{&a.Endpoint, &a.Region, &a.AccessKey, &a.SecretKey}[i] = ""
		if _, err := bucket.Open("s3://bank/log", a); err == nil {
			t.Errorf("%+v is accepted", a)
		}
	}
	for _, endpoint := range []string{"127.0.0.1:1", "http://127.0.0.1:1/bank", "http://u:p@127.0.0.1:1", "http://"} {
		if _, err := bucket.Open("s3://bank/log", accessTo(endpoint)); err == nil {
			t.Errorf("the endpoint %q is accepted", endpoint)
		}
	}
	for _, url := range []string{"", "s3://", "s3://bank/../other", "gs://bank"} {
		if _, err := bucket.Open(url, accessTo("http://127.0.0.1:1")); err == nil {
			t.Errorf("%q is accepted", url)
		}
	}
}

func TestFailuresAreClassedAndOnlyPassingOnesAreTriedAgain(t *testing.T) {
	for _, c := range []struct {
		status int
		code   string
		want   error // nil if the second attempt is made
	}{
		{503, "SlowDown", nil}, {500, "InternalError", nil}, {400, "RequestTimeout", nil}, {400, "BadDigest", nil},
		{403, "QuotaExceeded", bucket.ErrFull}, {400, "XMinioAdminBucketQuotaExceeded", bucket.ErrFull}, {507, "XMinioStorageFull", bucket.ErrFull},
		{403, "AccessDenied", bucket.ErrRefused}, {403, "SignatureDoesNotMatch", bucket.ErrRefused}, {404, "NoSuchBucket", bucket.ErrRefused},
		{307, "TemporaryRedirect", bucket.ErrRefused},
	} {
		b, requests := mock(t, func(n int32, w http.ResponseWriter, _ *http.Request) {
			if n == 1 {
				w.Header().Set("Location", "/elsewhere")
				w.WriteHeader(c.status)
				_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
			}
		})
		err := b.Put(t.Context(), "step", []byte("bytes"))
		if !errors.Is(err, c.want) || err != nil && (requests.Load() != 1 || !strings.Contains(err.Error(), c.code) || !strings.Contains(err.Error(), "s3://bank/log/step")) {
			t.Errorf("%s gave %v after %d requests", c.code, err, requests.Load())
		}
	}
}

func TestABodyThatBreaksOffOrIsAnotherRangeIsNeverReturned(t *testing.T) {
	b, _ := mock(t, func(n int32, w http.ResponseWriter, _ *http.Request) {
		if w.Header().Set("Content-Length", "4"); n != 2 {
			w.Header().Set("Content-Range", "bytes 3-6/10")
			w.WriteHeader(http.StatusPartialContent)
		}
		_, _ = io.WriteString(w, []string{"34", "0123", "3456"}[n-1])
	})
	if got, err := b.Get(t.Context(), "step", 3, 4); err != nil || string(got) != "3456" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestASilentBucketIsGivenUp(t *testing.T) {
	b, _ := mock(t, func(_ int32, _ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	bucket.Hurry(b, 10*time.Millisecond)
	if _, err := b.Get(t.Context(), "step", 0, 1); err == nil || !strings.Contains(err.Error(), "too slow") {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheBucketsOwnWordMakesAnObjectAbsent(t *testing.T) {
	for body, absent := range map[string]bool{"<Error><Code>NoSuchKey</Code></Error>": true, "": false, "<html>no such route</html>": false} {
		b, _ := mock(t, func(_ int32, w http.ResponseWriter, _ *http.Request) { http.Error(w, body, http.StatusNotFound) })
		if _, err := b.Get(t.Context(), "step", 0, 1); errors.Is(err, bucket.ErrNotFound) != absent || (b.Delete(t.Context(), "step") == nil) != absent {
			t.Errorf("a 404 with %q gave %v", body, err)
		}
	}
}

func TestAServiceWithoutConditionalPutsStillReplacesAnObject(t *testing.T) {
	for _, refusal := range []int{http.StatusNotImplemented, http.StatusPreconditionFailed} {
		b, requests := mock(t, func(_ int32, w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("ETag", `"1"`); r.Header.Get("If-Match") == `"1"` {
				w.WriteHeader(refusal)
			} else if r.Method == http.MethodGet {
				_, _ = io.WriteString(w, "old")
			}
		})
		if err := b.Replace(t.Context(), "head", []byte("old"), []byte("new")); err != nil || requests.Load() != 4 {
			t.Errorf("the status %d gave %v after %d requests", refusal, err, requests.Load())
		}
	}
}

// A rival's put lands between this writer's last look and its own put.
func TestAServiceWithoutConditionalPutsKeepsARivalsLaterHead(t *testing.T) {
	known.Bug(t)
	var overwritten atomic.Bool
	b, _ := mock(t, func(_ int32, w http.ResponseWriter, r *http.Request) {
		switch w.Header().Set("ETag", `"1"`); {
		case r.Header.Get("If-Match") != "":
			w.WriteHeader(http.StatusNotImplemented)
		case r.Method == http.MethodGet:
			_, _ = io.WriteString(w, "old")
		case strings.HasSuffix(r.URL.Path, "/head"):
			overwritten.Store(true)
		}
	})
	if err := b.Replace(t.Context(), "head", []byte("old"), []byte("new")); overwritten.Load() {
		t.Errorf("the put replaced whatever was there by then, and gave %v", err)
	}
}
