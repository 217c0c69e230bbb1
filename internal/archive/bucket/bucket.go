// Package bucket stores named objects in a folder, or in a service that speaks S3.
//
// It promises nothing about what it reads: the caller checks every byte.
package bucket

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// Errors are classed by what the caller should do. Any other may pass by itself.
var (
	// ErrNotFound means that the bucket answered, and has no such object.
	ErrNotFound = errors.New("no such object")
	// ErrUnreadable means that the disk under an object fails, so that it must be stored again.
	ErrUnreadable = errors.New("the object cannot be read")
	// ErrReplaced takes a new look at the object.
	ErrReplaced = errors.New("another writer has replaced the object")
	// ErrRefused takes a change of the settings, or of the bucket's permissions.
	ErrRefused = errors.New("the bucket refuses the request")
	// ErrKeepsVersions takes a lifecycle rule that removes old versions, and no replica.
	ErrKeepsVersions = errors.New("the bucket has versioning")
	// ErrUntold takes a first head, or a key that may ask.
	ErrUntold = errors.New("the bucket does not say whether it has versioning or replicas, and has no head yet to show that")
	// ErrFull takes more space.
	ErrFull = errors.New("the bucket is full")
)

// Bucket is safe for concurrent use, by any number of processes. Names are paths as fs.ValidPath takes them.
type Bucket interface {
	// Put returns once the object is durable. Readers see all of it, or all of what had the name before.
	Put(ctx context.Context, name string, data []byte) error
	// Replace is Put, but fails with ErrReplaced if there is a readable object that is not the old one. Only an
	// S3 service that has no conditional puts leaves a moment between the look and the write.
	Replace(ctx context.Context, name string, old, data []byte) error
	// Get returns length bytes from an offset on, or fewer if the object ends first. It takes
	// memory only for those that there are, so a length may be a mere limit.
	Get(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// Delete succeeds if the object is absent afterwards.
	Delete(ctx context.Context, name string) error
	// List calls visit with the name of each object below a folder, in any order and perhaps twice, until that returns false.
	List(ctx context.Context, folder string, visit func(name string) bool) error
	// Folders returns the names of the folders at the top, in any order.
	Folders(ctx context.Context) ([]string, error)
	// CheckErases fails with ErrKeepsVersions if the bucket or a replica may for ever keep what is deleted from a folder. The witness is an object
	// in it that is written often, which speaks for a bucket that will not show its settings. Without either, it gives ErrUntold.
	// It returns the days for which the bucket's rules keep that.
	CheckErases(ctx context.Context, folder, witness string) (days int, _ error)
	// Sync makes durable the objects that no Put has: those of a writer that was killed, or of a folder that was moved.
	Sync(ctx context.Context) error
}

// Access says how to reach an S3 service. Nothing else is consulted, and a folder needs none of it.
type Access struct {
	Endpoint, Region, AccessKey, SecretKey string
}

// Open takes s3://BUCKET/PREFIX or the path of a folder. It touches neither.
func Open(url string, access Access) (Bucket, error) {
	if location, ok := strings.CutPrefix(url, "s3://"); ok {
		return openS3(location, access)
	}
	if url == "" || strings.Contains(url, "://") || strings.HasPrefix(url, "s3:") {
		return nil, fmt.Errorf("%q is neither s3://BUCKET/PREFIX nor the path of a folder", url)
	}
	return folder(url), nil
}

// IsFolder reports whether a URL that Open takes is a path.
func IsFolder(url string) bool { return !strings.Contains(url, "://") }
