// Settles each payment exactly once through a Tallylog gateway, however often workers are killed. The result of settling is
// a record in the topic "settled". CLASSPATH needs kafka-clients and slf4j-api.
//
//   tallylog topic create settled
//   tallylog kafka --listen 127.0.0.1:9092 &
//   java Settlement.java 127.0.0.1:9092 worker-1 payments

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

public class Settlement {
    static final String GROUP = "settlement", RESULTS = "settled";

    // Each worker has a name of its own, and keeps it when it restarts. The new process then fences the old one.
    static void work(String gateway, String name, List<String> topics) {
        var reading = Map.<String, Object>of("bootstrap.servers", gateway, "group.id", GROUP, "client.id", name,
            "enable.auto.commit", false, "heartbeat.interval.ms", 500);
        var writing = Map.<String, Object>of("bootstrap.servers", gateway, "transactional.id", name);
        try (var consumer = new KafkaConsumer<>(reading, new StringDeserializer(), new StringDeserializer());
             var producer = new KafkaProducer<>(writing, new StringSerializer(), new StringSerializer())) {
            producer.initTransactions();
            consumer.subscribe(topics);
            while (true) {
                var payments = consumer.poll(Duration.ofSeconds(1));
                if (payments.isEmpty()) {
                    continue;
                }
                try {
                    settle(payments, consumer, producer);
                } catch (ProducerFencedException e) {
                    throw e;
                } catch (KafkaException e) {
                    System.err.println("Aborting: " + e);
                    untilAnswered(producer::abortTransaction); // it throws if the producer cannot go on
                    for (var lane : payments.partitions()) {
                        consumer.seek(lane, payments.records(lane).get(0).offset());
                    }
                }
            }
        }
    }

    static void settle(ConsumerRecords<String, String> payments, KafkaConsumer<String, String> consumer, KafkaProducer<String, String> producer) {
        var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
        producer.beginTransaction();
        for (var payment : payments) {
            producer.send(new ProducerRecord<>(RESULTS, payment.key(), "settled " + payment.value()));
            offsets.put(new TopicPartition(payment.topic(), payment.partition()), new OffsetAndMetadata(payment.offset() + 1));
        }
        untilAnswered(() -> producer.sendOffsetsToTransaction(offsets, consumer.groupMetadata()));
        untilAnswered(producer::commitTransaction);
    }

    // A timeout says nothing of the outcome, so the same call must be made again.
    static void untilAnswered(Runnable call) {
        while (true) {
            try {
                call.run();
                return;
            } catch (TimeoutException e) {
                System.err.println("Still waiting: " + e);
            }
        }
    }

    public static void main(String[] args) {
        if (args.length < 3) {
            throw new IllegalArgumentException("give GATEWAY NAME TOPIC...");
        }
        work(args[0], args[1], List.of(args).subList(2, args.length));
    }
}
