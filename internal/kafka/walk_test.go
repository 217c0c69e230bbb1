package kafka

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAWalkSharesAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w walk
		fresh := func(lane int32, pause time.Duration) bool {
			time.Sleep(pause)
			w.resume()
			defer func() { w.answered = time.Now() }()
			return w.oldest(question{lane: lane}, false).Equal(time.Now())
		}
		asked := 0
		for lane := range int32(512) {
			if fresh(lane, 100*time.Microsecond) {
				asked++
			}
		}
		if asked > walkAfter || !w.underWay() {
			t.Errorf("the cluster was asked %d times", asked)
		}
		if !fresh(512, 2*walkPause) {
			t.Error("an answer was used again after a pause")
		}
		if !fresh(0, time.Microsecond) || w.underWay() {
			t.Error("a repeated question got its old answer")
		}
	})
}

func TestTimeInAFetchIsAPauseInAWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w walk
		request := func(handle func()) {
			time.Sleep(time.Microsecond)
			w.resume()
			handle()
			w.answered = time.Now()
		}
		for lane := range int32(2 * walkAfter) {
			request(func() { w.oldest(question{lane: lane}, false) })
		}
		request(func() { time.Sleep(2 * walkPause) })
		request(func() {
			if !w.oldest(question{lane: 99}, false).Equal(time.Now()) {
				t.Error("an answer was used again after a fetch that left time for an append")
			}
		})
	})
}

func TestConsumerFarFromTheGatewaySharesAnswersAboutItsNewLanes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lanes = 512
		var w walk
		asked := 0
		for lane := range int32(lanes) {
			time.Sleep(5 * walkPause)
			w.resume()
			switch age := time.Since(w.oldest(question{lane: lane}, true)); {
			case age == 0:
				asked++
			case age > walkMaxAge:
				t.Fatalf("an answer was %v old", age)
			}
			w.answered = time.Now()
		}
		if asked > lanes/10 {
			t.Errorf("the cluster was asked %d times", asked)
		}
	})
}
