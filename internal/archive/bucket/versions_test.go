package bucket_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"github.com/tallyway/tallylog/internal/archive/bucket"
)

func TestAVersionedBucketErasesOnlyByARuleForAllOfAFoldersOldVersions(t *testing.T) {
	const (
		denied, none = "AccessDenied", "NoSuchLifecycleConfiguration"
		on, expiry   = "<Status>Enabled</Status>", "<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration>"
	)
	for name, c := range map[string]struct {
		versioning, version, rule string
		erases                    bool
	}{
		"never versioned":           {"", "", denied, true},
		"no rule":                   {"Enabled", "", none, false},
		"suspended":                 {"Suspended", "", none, false},
		"hidden rules":              {"Enabled", "", denied, false},
		"hidden, with no version":   {denied, "", denied, true},
		"hidden, with the null one": {denied, "null", denied, false},
		"hidden, with a version":    {denied, "3HL4kqtJ", none, false},
		"a rule for all":            {"Enabled", "", on + "<Filter></Filter>" + expiry, true},
		"one for the folder":        {"Enabled", "", on + "<Filter><Prefix>log/payments/</Prefix></Filter>" + expiry, true},
		"one for a part of it":      {"Enabled", "", on + "<Filter><Prefix>log/payments/index</Prefix></Filter>" + expiry, false},
		"one in the older form":     {"Enabled", "", on + "<Prefix>other/</Prefix>" + expiry, false},
		"one for a tag":             {"Enabled", "", on + "<Filter><And><Prefix>log/</Prefix><Tag><Key>k</Key><Value>v</Value></Tag></And></Filter>" + expiry, false},
		"one for a size":            {"Enabled", "", on + "<Filter><ObjectSizeGreaterThan>9</ObjectSizeGreaterThan></Filter>" + expiry, false},
		"one that is off":           {"Enabled", "", "<Status>Disabled</Status>" + expiry, false},
		"one for current objects":   {"Enabled", "", on + "<Expiration><Days>7</Days></Expiration>", false},
		"one that spares the last": {"Enabled", "", on +
			"<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays><NewerNoncurrentVersions>1</NewerNoncurrentVersions></NoncurrentVersionExpiration>", false},
	} {
		b, _ := mock(t, func(_ int32, w http.ResponseWriter, r *http.Request) {
			answer := func(format, setting string) {
				if status, fails := map[string]int{denied: http.StatusForbidden, none: http.StatusNotFound}[setting]; fails {
					w.WriteHeader(status)
					format = "<Error><Code>%s</Code></Error>"
				}
				_, _ = fmt.Fprintf(w, format, setting)
			}
			switch q := r.URL.Query(); {
			case q.Has("versioning"):
				answer("<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", c.versioning)
			case q.Has("lifecycle"):
				answer("<LifecycleConfiguration><Rule>%s</Rule></LifecycleConfiguration>", c.rule)
			case q.Has("replication"):
				answer("<ReplicationConfiguration>%s</ReplicationConfiguration>", "")
			case r.URL.Path == "/bank/log/payments/head":
				w.Header().Set("X-Amz-Version-Id", c.version)
			}
		})
		days, err := b.CheckErases(t.Context(), "payments", "head")
		if (days == 7) != (c.erases && c.versioning == "Enabled") {
			t.Errorf("%s: old versions stay for %d days", name, days)
		}
		if c.erases && err != nil || !c.erases && !errors.Is(err, bucket.ErrKeepsVersions) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABucketThatHidesItsVersioningAndHasNoWitnessDoesNotPass(t *testing.T) {
	b, _ := mock(t, func(_ int32, w http.ResponseWriter, r *http.Request) {
		status, code := http.StatusNotFound, "NoSuchKey"
		if r.URL.Query().Has("versioning") {
			status, code = http.StatusForbidden, "AccessDenied"
		}
		w.WriteHeader(status)
		_, _ = fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	})
	if _, err := b.CheckErases(t.Context(), "payments", "head"); !errors.Is(err, bucket.ErrUntold) {
		t.Errorf("it gives %v", err)
	}
}

func TestAReplicatedBucketErasesNothingWhateverItsOwnRules(t *testing.T) {
	rule := func(status, prefix string) string {
		return fmt.Sprintf("<ReplicationConfiguration><Rule><Status>%s</Status><Filter><Prefix>%s</Prefix></Filter></Rule></ReplicationConfiguration>", status, prefix)
	}
	const denied = "<Error><Code>AccessDenied</Code></Error>"
	for name, c := range map[string]struct {
		status       int
		answer, head string
		want         error
	}{
		"no replica":               {http.StatusNotFound, "<Error><Code>ReplicationConfigurationNotFoundError</Code></Error>", "", nil},
		"one of all":               {http.StatusOK, rule("Enabled", ""), "", bucket.ErrKeepsVersions},
		"one of a part":            {http.StatusOK, rule("Enabled", "log/payments/index"), "", bucket.ErrKeepsVersions},
		"one of another folder":    {http.StatusOK, rule("Enabled", "log/fees/"), "", nil},
		"one that is off":          {http.StatusOK, rule("Disabled", ""), "", nil},
		"hidden, and not copied":   {http.StatusForbidden, denied, "", nil},
		"hidden, and being copied": {http.StatusForbidden, denied, "PENDING", bucket.ErrKeepsVersions},
		"not implemented":          {http.StatusNotImplemented, "<Error><Code>NotImplemented</Code></Error>", "", nil},
		"taken for a listing":      {http.StatusOK, "<ListBucketResult></ListBucketResult>", "", nil},
	} {
		b, _ := mock(t, func(_ int32, w http.ResponseWriter, r *http.Request) {
			switch q := r.URL.Query(); {
			case q.Has("versioning"):
				_, _ = fmt.Fprint(w, "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
			case q.Has("lifecycle"):
				_, _ = fmt.Fprint(w, "<LifecycleConfiguration><Rule><Status>Enabled</Status>",
					"<NoncurrentVersionExpiration><NoncurrentDays>7</NoncurrentDays></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>")
			case q.Has("replication"):
				w.WriteHeader(c.status)
				_, _ = fmt.Fprint(w, c.answer)
			default:
				w.Header().Set("X-Amz-Replication-Status", c.head)
			}
		})
		if _, err := b.CheckErases(t.Context(), "payments", "head"); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
