// Client.java GATEWAY TOPIC produce IDEMPOTENT: sends each line KEY:VALUE, and prints its outcome as JSON.
// Client.java GATEWAY TOPIC,...|^PATTERN consume GROUP NAME ASSIGNOR: prints each record as JSON, until its input ends.

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

public class Client {
    public static void main(String[] args) {
        var lines = new BufferedReader(new InputStreamReader(System.in)).lines();
        if (args[2].equals("produce")) {
            try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", args[0], "enable.idempotence", args[3]), new StringSerializer(), new StringSerializer())) {
                lines.map(line -> line.split(":")).forEach(p -> producer.send(new ProducerRecord<>(args[1], p[0], p[1]), (stored, error) ->
                    print(p[0], p[1], stored.partition(), stored.offset(), "\"Error\":\"" + (error == null ? "" : error.getClass().getName()) + "\"")));
            }
            return;
        }
        var ended = CompletableFuture.supplyAsync(lines::count);
        var settings = Map.<String, Object>of("bootstrap.servers", args[0], "group.id", args[3], "client.id", args[4],
            "partition.assignment.strategy", "org.apache.kafka.clients.consumer." + args[5], "heartbeat.interval.ms", 200, "auto.commit.interval.ms", 200);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            if (args[1].startsWith("^")) {
                consumer.subscribe(Pattern.compile(args[1]));
            } else {
                consumer.subscribe(List.of(args[1].split(",")));
            }
            while (!ended.isDone()) {
                for (var r : consumer.poll(Duration.ofMillis(100))) {
                    print(r.key(), r.value(), r.partition(), r.offset(), String.format("\"Topic\":\"%s\",\"Member\":\"%s\"", r.topic(), text(r.headers().lastHeader("tallylog-member"))));
                }
            }
        } catch (KafkaException e) { // Java's launcher of source files can hide one that it is left to print
            System.err.println(e);
            System.exit(1);
        }
    }

    static String text(Header h) { return h == null ? "" : new String(h.value()); }

    static void print(String key, String value, int lane, long offset, String more) {
        System.out.println(String.format("{\"Key\":\"%s\",\"Value\":\"%s\",\"Lane\":%d,\"Offset\":%d,%s}", key, value, lane, offset, more));
    }
}
