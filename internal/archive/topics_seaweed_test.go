//go:build seaweedfs

package archive

import (
	"testing"

	"github.com/tallyway/tallylog/internal/archive/bucket"
	"github.com/tallyway/tallylog/internal/archive/bucket/buckettest"
)

func TestTopicsThatAreListedAtOnceAllStayInSeaweedFS(t *testing.T) {
	access, _ := buckettest.Seaweed(t)
	b, err := bucket.Open(buckettest.URL, access)
	must(t, err)
	wantAllListed(t, b)
}
