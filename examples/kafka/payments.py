"""Sends and settles payments through a Tallylog gateway, with confluent-kafka.

    tallylog kafka --listen 127.0.0.1:9092 &
    python3 payments.py 127.0.0.1:9092 send acct-1 'pay 10'
    python3 payments.py 127.0.0.1:9092 settle
"""

import os
import signal
import sys
import threading

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

TOPIC, GROUP = "payments", "settlement"


def send(gateway, account, payment):
    producer = Producer({
        "bootstrap.servers": gateway,
        "partitioner": "murmur2_random",  # keeps each account in its own lane
        "enable.idempotence": True,  # stores a retry once
    })

    def delivered(error, record):
        if error:
            raise KafkaException(error)
        print("lane", record.partition(), "offset", record.offset())

    producer.produce(TOPIC, key=account, value=payment, on_delivery=delivered)
    producer.flush()


def settle(gateway):
    stopping = threading.Event()
    for stop in signal.SIGINT, signal.SIGTERM:
        signal.signal(stop, lambda *_: stopping.set())
    consumer = Consumer({
        "bootstrap.servers": gateway,
        "group.id": GROUP,
        "client.id": f"settle-{os.getpid()}",  # tells its fetches from other programs'
        "enable.auto.offset.store": False,  # commits only what has been settled
        "auto.commit.interval.ms": 1000,  # well within the group's stall age
    })
    consumer.subscribe([TOPIC])
    try:
        while not stopping.is_set():
            record = consumer.poll(0.2)
            if record is None:
                continue
            if record.error():
                raise KafkaException(record.error())
            epoch = dict(record.headers()).get("tallylog-epoch." + GROUP)
            if epoch is None:
                # The lane may no longer be ours. Go back, or a later commit could pass this payment.
                consumer.seek(TopicPartition(TOPIC, record.partition(), record.offset()))
                stopping.wait(0.2)
                continue
            # A payment can come twice. Store the lane's epoch and next offset with its effect, to refuse a repeat.
            # If the epoch is lower than the stored one, seek back as above. If the offset is above the next, seek to that.
            print(record.partition(), int(epoch), record.offset(), record.key(), record.value(), flush=True)
            consumer.store_offsets(record)
    finally:
        consumer.close()  # commits, and hands the lanes over


if __name__ == "__main__":
    gateway, command, *arguments = sys.argv[1:]
    {"send": send, "settle": settle}[command](gateway, *arguments)
