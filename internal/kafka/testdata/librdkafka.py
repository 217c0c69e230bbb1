"""A librdkafka producer for the tests, with JSON lines in and out.

Usage: librdkafka.py TOPIC SETTING=VALUE...
"""
import json
import sys

from confluent_kafka import Producer


def report(error, message):
    offset = message.offset()
    print(json.dumps({
        "Key": (message.key() or b"").decode(), "Value": message.value().decode(), "Lane": message.partition(),
        "Offset": -1 if offset is None else offset, "Error": error.str() if error else "",
    }), flush=True)


topic, *settings = sys.argv[1:]
settings = dict(setting.split("=") for setting in settings)
producer = Producer({"log_level": 2, **settings})
room = int(settings.get("queue.buffering.max.messages", sys.maxsize))
for line in sys.stdin:
    payment = json.loads(line)
    while len(producer) >= room:
        producer.poll(0.1)
    producer.produce(topic, payment["Value"], payment["Key"] or None, on_delivery=report)
    producer.poll(0)
producer.flush()
