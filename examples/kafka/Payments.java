// Sends and settles payments through a Tallylog gateway. CLASSPATH needs kafka-clients and slf4j-api.
//
//   tallylog kafka --listen 127.0.0.1:9092 &
//   java Payments.java 127.0.0.1:9092 send acct-1 'pay 10'
//   java Payments.java 127.0.0.1:9092 settle

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

public class Payments {
    static final String TOPIC = "payments", GROUP = "settlement";
    static volatile boolean stopping;

    // The defaults keep each account in its own lane, and store a retry once.
    static void send(String gateway, String account, String payment) throws Exception {
        var settings = Map.<String, Object>of("bootstrap.servers", gateway);
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            var stored = producer.send(new ProducerRecord<>(TOPIC, account, payment)).get();
            System.out.println("lane " + stored.partition() + " offset " + stored.offset());
        }
    }

    static void settle(String gateway) {
        var closed = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            stopping = true;
            try {
                closed.await();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }));
        // An automatic commit would also cover a payment whose settling threw.
        var settings = Map.<String, Object>of("bootstrap.servers", gateway, "group.id", GROUP, "enable.auto.commit", false);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(TOPIC));
            while (!stopping) {
                var settled = new HashMap<TopicPartition, OffsetAndMetadata>();
                var records = consumer.poll(Duration.ofMillis(200));
                for (var lane : records.partitions()) {
                    for (var record : records.records(lane)) {
                        // A payment can come twice. In the transaction that settles it, check that its offset is the lane's
                        // next, and raise that. Pass over a lower one. At a higher one, seek to the next and leave this loop.
                        System.out.printf("%d %d %s %s%n", record.partition(), record.offset(), record.key(), record.value());
                        settled.put(lane, new OffsetAndMetadata(record.offset() + 1));
                    }
                }
                if (!settled.isEmpty()) {
                    consumer.commitAsync(settled, null); // if it fails, the payments come again; closing waits for it
                }
            }
        } finally {
            closed.countDown();
        }
    }

    public static void main(String[] args) throws Exception {
        switch (args.length < 2 ? "" : args[1]) {
            case "send" -> send(args[0], args[2], args[3]);
            case "settle" -> settle(args[0]);
            default -> throw new IllegalArgumentException("give GATEWAY send ACCOUNT PAYMENT, or GATEWAY settle");
        }
    }
}
