package bucket

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/lifecycle"
	"github.com/minio/minio-go/v7/pkg/replication"
)

func (b *s3) CheckErases(ctx context.Context, folder, witness string) (days int, _ error) {
	if versioned, err := b.isVersioned(ctx, path.Join(folder, witness)); err != nil || !versioned {
		return 0, err
	}
	var rules []lifecycle.Rule
	err := b.retry(ctx, folder, func(ctx context.Context, _ string, _ *watchdog) error {
		config, err := b.client.GetBucketLifecycle(ctx, b.bucket)
		if err == nil {
			rules = config.Rules
		} else if minio.ToErrorResponse(err).Code == "NoSuchLifecycleConfiguration" {
			return nil
		}
		return err
	})
	prefix := path.Join(b.prefix, folder) + "/"
	for _, r := range rules {
		if after := int(r.NoncurrentVersionExpiration.NoncurrentDays); removesOldVersions(r, prefix) {
			days = min(cmp.Or(days, after), after)
		}
	}
	switch {
	case isUntold(err):
		return 0, fmt.Errorf("%w, and will not show this key its lifecycle rules, which takes s3:GetLifecycleConfiguration", ErrKeepsVersions)
	case err == nil && days == 0:
		return 0, fmt.Errorf("%w, and no lifecycle rule removes all noncurrent versions under %s", ErrKeepsVersions, prefix)
	case err != nil:
		return 0, err
	}
	// Only a versioned bucket can be replicated, and its lifecycle rules remove nothing from a replica.
	replicated, err := b.isReplicated(ctx, prefix, path.Join(folder, witness))
	if replicated {
		return 0, fmt.Errorf("%w, and replicates objects under %s to another, which its lifecycle rules do not reach", ErrKeepsVersions, prefix)
	}
	return days, err
}

// isReplicated reports whether any object under a prefix may be copied to another bucket.
func (b *s3) isReplicated(ctx context.Context, prefix, witness string) (replicated bool, err error) {
	err = b.retry(ctx, witness, func(ctx context.Context, _ string, _ *watchdog) error {
		config, err := b.client.GetBucketReplication(ctx, b.bucket)
		replicated = slices.ContainsFunc(config.Rules, func(r replication.Rule) bool {
			return r.Status == replication.Enabled && (strings.HasPrefix(prefix, r.Prefix()) || strings.HasPrefix(r.Prefix(), prefix))
		})
		if errors.As(err, new(xml.UnmarshalError)) { // a service that knows of no replication may list the bucket instead
			return nil
		}
		return err
	})
	if !isUntold(err) {
		return replicated, err
	}
	info, err := b.askWitness(ctx, witness)
	return info.ReplicationStatus != "", err
}

// isVersioned also holds if versioning is suspended, since the versions from before that stay.
func (b *s3) isVersioned(ctx context.Context, witness string) (versioned bool, err error) {
	err = b.retry(ctx, witness, func(ctx context.Context, _ string, _ *watchdog) error {
		config, err := b.client.GetBucketVersioning(ctx, b.bucket)
		versioned = config.Enabled() || config.Suspended()
		return err
	})
	if !isUntold(err) {
		return versioned, err
	}
	info, err := b.askWitness(ctx, witness)
	return info.VersionID != "", err // which is "null" while versioning is suspended
}

// askWitness returns what the service says of an object, or ErrUntold if there is none.
func (b *s3) askWitness(ctx context.Context, witness string) (info minio.ObjectInfo, err error) {
	var firstByte minio.GetObjectOptions
	firstByte.Set("Range", "bytes=0-0")
	err = b.retry(ctx, witness, func(ctx context.Context, key string, _ *watchdog) error {
		body, told, _, err := b.client.GetObject(ctx, b.bucket, key, firstByte)
		if err != nil {
			return err
		}
		info = told
		return body.Close()
	})
	if errors.Is(err, ErrNotFound) {
		return info, ErrUntold
	}
	return info, err
}

// isUntold reports whether a service will not show a setting to this key, or has no such setting.
func isUntold(err error) bool { return errors.Is(err, ErrRefused) || errors.Is(err, ErrNotFound) }

// removesOldVersions reports whether a rule does so for every object under a prefix, and spares none.
func removesOldVersions(r lifecycle.Rule, prefix string) bool {
	f, old := r.RuleFilter, r.NoncurrentVersionExpiration
	picks := !f.Tag.IsEmpty() || len(f.And.Tags) > 0 || max(f.ObjectSizeLessThan, f.ObjectSizeGreaterThan, f.And.ObjectSizeLessThan, f.And.ObjectSizeGreaterThan) > 0
	return r.Status == "Enabled" && old.NoncurrentDays > 0 && old.NewerNoncurrentVersions == 0 && !picks &&
		strings.HasPrefix(prefix, r.Prefix) && strings.HasPrefix(prefix, f.Prefix) && strings.HasPrefix(prefix, f.And.Prefix)
}
