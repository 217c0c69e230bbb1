package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5" //nolint:gosec // S3 checks uploads by it
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	attempts = 4
	// maxObject is the most that S3 takes in one PUT.
	maxObject = 5 << 30
	// maxBelieved bounds the memory that is taken on a bucket's word for a size.
	maxBelieved = 64 << 20
	idleConns   = 256
)

var errSlow = errors.New("the bucket is too slow")

// s3 is the objects under one prefix.
type s3 struct {
	client         *minio.Core
	bucket, prefix string
	patience       time.Duration // for each progressBytes of an attempt
	firstPause     time.Duration
}

func openS3(location string, a Access) (Bucket, error) {
	b := &s3{patience: 20 * time.Second, firstPause: 200 * time.Millisecond}
	b.bucket, b.prefix, _ = strings.Cut(strings.TrimSuffix(location, "/"), "/")
	endpoint, err := url.Parse(a.Endpoint)
	switch {
	case s3utils.CheckValidBucketName(b.bucket) != nil || !fs.ValidPath(cmp.Or(b.prefix, ".")):
		return nil, fmt.Errorf("s3://%s must be s3://BUCKET or s3://BUCKET/PREFIX", location)
	case a.Endpoint == "" || a.Region == "" || a.AccessKey == "" || a.SecretKey == "":
		return nil, fmt.Errorf("s3://%s needs an s3 file with endpoint, region, access_key and secret_key", location)
	case err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.TrimSuffix(a.Endpoint, "/") != endpoint.Scheme+"://"+endpoint.Host:
		return nil, errors.New("the S3 endpoint must be https://HOST[:PORT], or the same with http")
	}
	b.client, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(a.AccessKey, a.SecretKey, ""), Region: a.Region, Secure: endpoint.Scheme == "https",
		Transport:  &http.Transport{MaxIdleConnsPerHost: idleConns, IdleConnTimeout: b.patience, DisableCompression: true},
		MaxRetries: 1, // the library would not try again a body that breaks off
	})
	if err != nil {
		return nil, fmt.Errorf("the S3 endpoint: %w", err)
	}
	b.client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return b, nil
}

func (b *s3) Put(ctx context.Context, name string, data []byte) error {
	return b.put(ctx, name, data, minio.PutObjectOptions{})
}

func (b *s3) Replace(ctx context.Context, name string, old, data []byte) error {
	for refused := false; ; refused = true {
		var condition minio.PutObjectOptions
		switch stored, tag, err := b.get(ctx, name, 0, int64(max(len(old), len(data)))+1); {
		case errors.Is(err, ErrNotFound):
			condition.SetMatchETagExcept("*")
		case err != nil || bytes.Equal(stored, data): // an attempt may have landed unanswered
			return err
		case !bytes.Equal(stored, old):
			return ErrReplaced
		case tag != "":
			condition.SetMatchETag(tag)
		}
		if refused { // though the condition holds, so the service does not know of any
			return b.Put(ctx, name, data)
		} else if err := b.put(ctx, name, data, condition); !errors.Is(err, ErrRefused) {
			return err
		}
	}
}

func (b *s3) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	options.DisableContentSha256 = true
	sum := md5.Sum(data) //nolint:gosec // a bucket with Object Lock refuses an object without it
	return b.retry(ctx, name, func(ctx context.Context, key string, w *watchdog) error {
		_, err := b.client.PutObject(ctx, b.bucket, key, io.TeeReader(bytes.NewReader(data), w), int64(len(data)),
			base64.StdEncoding.EncodeToString(sum[:]), "", options)
		return err
	})
}

func (b *s3) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, _, err := b.get(ctx, name, offset, length)
	return data, err
}

// get also returns the object's tag, unless it has no byte in the range.
func (b *s3) get(ctx context.Context, name string, offset, length int64) (data []byte, tag string, err error) {
	if offset < 0 || offset > maxObject || length < 0 {
		return nil, "", fs.ErrInvalid
	}
	var options minio.GetObjectOptions
	options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+min(max(length, 1), maxObject)-1))
	err = b.retry(ctx, name, func(ctx context.Context, key string, w *watchdog) error {
		body, info, header, err := b.client.GetObject(ctx, b.bucket, key, options)
		if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil // the object ends before the offset
		} else if err != nil {
			return err
		}
		defer func() { _ = body.Close() }()
		if offset > 0 && info.Size != 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", offset)) {
			return errors.New("the bucket sent another range than was asked for")
		}
		got := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), length, maxBelieved)+bytes.MinRead))
		if _, err = got.ReadFrom(io.TeeReader(io.LimitReader(body, min(length, maxObject)), w)); err == nil {
			data, tag = got.Bytes(), info.ETag
		}
		return err
	})
	return data, tag, err
}

func (b *s3) Delete(ctx context.Context, name string) error {
	err := b.retry(ctx, name, func(ctx context.Context, key string, _ *watchdog) error {
		return b.client.RemoveObject(ctx, b.bucket, key, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

func (b *s3) List(ctx context.Context, folder string, visit func(string) bool) error {
	return b.list(ctx, folder, true, func(name string) bool { return visit(folder + "/" + name) })
}

func (b *s3) Folders(ctx context.Context) (names []string, _ error) {
	err := b.list(ctx, ".", false, func(name string) bool {
		if name, ok := strings.CutSuffix(name, "/"); ok {
			names = append(names, name)
		}
		return true
	})
	return slices.Compact(slices.Sorted(slices.Values(names))), err
}

// list gives names within a folder. Unless it is deep, it gives each inner folder's, with a slash, in place of its objects'.
func (b *s3) list(ctx context.Context, folder string, deep bool, visit func(string) bool) error {
	return b.retry(ctx, folder, func(ctx context.Context, key string, w *watchdog) error {
		prefix := strings.TrimPrefix(key+"/", "./")
		for o := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: deep}) {
			if w.timer.Reset(w.patience); o.Err != nil || !visit(strings.TrimPrefix(o.Key, prefix)) {
				return o.Err
			}
		}
		return ctx.Err() // with which the library only stops
	})
}

func (*s3) Sync(context.Context) error { return nil }

// retry makes a few attempts at a request, unless the bucket gives an answer that another would not change.
func (b *s3) retry(ctx context.Context, name string, attempt func(ctx context.Context, key string, w *watchdog) error) error {
	if !fs.ValidPath(name) {
		return fmt.Errorf("object %q: %w", name, fs.ErrInvalid)
	}
	key := path.Join(b.prefix, name)
	for n, pause := 1, b.firstPause; ; n, pause = n+1, 3*pause {
		watched, cancel := context.WithCancelCause(ctx)
		w := &watchdog{patience: b.patience, timer: time.AfterFunc(b.patience, func() { cancel(errSlow) })}
		err := attempt(watched, key, w)
		cause := context.Cause(watched)
		w.timer.Stop()
		if cancel(nil); err == nil {
			return nil
		}
		lasting, err := classify(cmp.Or(cause, err))
		if lasting || n == attempts || ctx.Err() != nil {
			return fmt.Errorf("s3://%s/%s: %w", b.bucket, key, err)
		}
		select {
		case <-time.After(pause/2 + rand.N(pause)): //nolint:gosec // it only spreads retries out
		case <-ctx.Done():
		}
	}
}

func classify(err error) (lasting bool, _ error) {
	r := minio.ToErrorResponse(err)
	said := fmt.Errorf("%d %.40q, %.200q", r.StatusCode, r.Code, r.Message)
	switch {
	case r.StatusCode < http.StatusMultipleChoices:
		return false, err
	// The library gives this code to any 404 that it cannot parse, such as a proxy's.
	case r.Code == minio.NoSuchKey && r.XMLName.Local == "":
		return false, errors.New("the bucket is failing: a 404 came that is no answer of S3's")
	case r.Code == minio.NoSuchKey:
		return true, ErrNotFound
	// Amazon has no quotas, and the other services differ.
	case r.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(r.Code, "QuotaExceeded"):
		return true, fmt.Errorf("%w: %w", ErrFull, said)
	case r.StatusCode >= http.StatusInternalServerError && r.StatusCode != http.StatusNotImplemented || r.StatusCode == http.StatusTooManyRequests || r.StatusCode == http.StatusRequestTimeout ||
		r.StatusCode == http.StatusConflict || r.Code == "RequestTimeout" || r.Code == "BadDigest":
		return false, fmt.Errorf("the bucket is failing: %w", said)
	case r.Code == minio.AccessDenied:
		return true, fmt.Errorf("%w: %w: the key needs to get, put and delete objects, and to list the bucket", ErrRefused, said)
	}
	return true, fmt.Errorf("%w: %w", ErrRefused, said)
}

const progressBytes = 256 << 10

// watchdog is shown an attempt's bytes, and lets it go on for as long as they keep moving.
type watchdog struct {
	timer    *time.Timer
	patience time.Duration
	moved    int
}

func (w *watchdog) Write(b []byte) (int, error) {
	if w.moved += len(b); w.moved >= progressBytes {
		w.moved = 0
		w.timer.Reset(w.patience)
	}
	return len(b), nil
}
