package kafka_test

import (
	"testing"
	"time"

	"github.com/IBM/sarama"

	"github.com/tallyway/tallylog/internal/lab/known"
	"github.com/tallyway/tallylog/tallytest"
)

// The packaged unit restarts the gateway after 5 s.
func TestSaramaSetAsDocumentedOutlastsARestartOfFiveSeconds(t *testing.T) {
	saramaOutlastsRestart(t, saramaIdempotent())
}

// It gives up while nothing listens.
func TestSaramaWithItsDefaultMetadataRetriesOutlastsARestartOfFiveSeconds(t *testing.T) {
	known.Bug(t)
	config := saramaIdempotent()
	config.Metadata.Retry.Max = sarama.NewConfig().Metadata.Retry.Max
	saramaOutlastsRestart(t, config)
}

func saramaOutlastsRestart(t *testing.T, config *sarama.Config) {
	t.Parallel()
	r := newRig(t, tallytest.Config{})
	config.Producer.Return.Successes = true
	producer := must(sarama.NewSyncProducer([]string{r.address}, config))(t)
	defer func() { _ = producer.Close() }()
	failures := make(chan error, 100)
	go func() {
		defer close(failures)
		for range cap(failures) {
			if _, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Key: sarama.StringEncoder("acct-1")}); err != nil {
				failures <- err
			}
			time.Sleep(50 * time.Millisecond)
		}
	}()
	time.Sleep(time.Second)
	r.stop()
	time.Sleep(5 * time.Second)
	r.start()
	failed := 0
	for err := range failures {
		if failed++; failed == 1 {
			t.Log(err)
		}
	}
	if failed > 0 {
		t.Errorf("%d of %d sends failed", failed, cap(failures))
	}
}
