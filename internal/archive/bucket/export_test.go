package bucket

import "time"

// Hurry shortens the waits of a bucket in S3.
func Hurry(b Bucket, patience time.Duration) {
	if b, ok := b.(*s3); ok {
		b.patience, b.firstPause = patience, time.Millisecond
	}
}
