package kafka_test

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallyway/tallylog/tallytest"
)

// dialWith names the client's library, as most do first.
func (r *rig) dialWith(software, version string) *wire {
	w := r.dial("p")
	ask[*kmsg.ApiVersionsResponse](w, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: software, ClientSoftwareVersion: version})
	return w
}

// After a broken connection, sarama 1.45 and 1.46 date anew the records to which the program gave no timestamp.
func TestRetryThatSaramaDatesAnewGetsItsOffsetUntilASendHasFailed(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	w := r.dialWith("sarama", "dev")
	wantOffset(t, w.append(dated(8, inEpoch(0, 0, 0, "first"))), 0)
	wantCode(t, w.append(dated(9, inEpoch(0, 0, 0, "first"))).ErrorCode, kerr.UnknownServerError)
	wantOffset(t, w.append(dated(10, inEpoch(0, 0, 1, "pay 10"))), 1)
	wantOffset(t, r.dialWith("sarama", "dev").append(dated(11, inEpoch(0, 0, 1, "pay 10"))), 1)
	r.crash()
	wantOffset(t, r.dial("sarama").insist(dated(12, inEpoch(0, 0, 1, "pay 10"))), 1)
	wantCode(t, r.dial("p").append(dated(13, inEpoch(0, 0, 1, "pay 10"))).ErrorCode, kerr.UnknownServerError)

	w = r.dialWith("sarama", "dev")
	wantCode(t, w.append(dated(13, inEpoch(0, 0, 1, "pay 20"))).ErrorCode, kerr.OutOfOrderSequenceNumber)
	wantOffset(t, w.append(dated(14, inEpoch(1, 0, 0, "pay 30"))), 2)
	wantOffset(t, w.append(dated(15, inEpoch(1, 0, 1, "pay 40"))), 3)
	wantCode(t, w.append(dated(16, inEpoch(1, 0, 1, "pay 40"))).ErrorCode, kerr.UnknownServerError)
	r.wantStored("first", "pay 10", "pay 30", "pay 40")
}

func TestRetryThatSaramaDatesAnewInANewEpochIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, tallytest.Config{Lanes: 1}, quietly)
	wantOffset(t, r.dialWith("sarama", "dev").append(dated(10, inEpoch(0, 0, 0, "pay 10"))), 0) // this answer is lost
	w := r.dialWith("sarama", "dev")
	wantCode(t, w.append(dated(11, inEpoch(1, 0, 0, "pay 10"))).ErrorCode, kerr.UnknownServerError)
	wantOffset(t, w.append(dated(12, inEpoch(2, 0, 0, "pay 10"))), 1)
}
