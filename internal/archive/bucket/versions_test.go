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
