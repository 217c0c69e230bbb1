// A KafkaJS client for the tests, with JSON lines in and out.
// Usage: node kafkajs.js ADDRESS TOPIC (produce | report [undated | unnumbered] | consume GROUP NAME | lag GROUP | set GROUP | seek GROUP | commit GROUP)
const readline = require('node:readline')
const { Kafka, CompressionTypes, Partitioners, logLevel } = require('kafkajs')

const [address, topic, mode, groupId, clientId] = process.argv.slice(2)
const kafka = new Kafka({ brokers: [address], clientId, logLevel: logLevel.NOTHING, retry: { retries: 30, maxRetryTime: 1000 } })
const print = value => require('node:fs').writeSync(1, JSON.stringify(value) + '\n')

async function produce() {
  const producer = kafka.producer({ idempotent: true, createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const { Key, Value } = JSON.parse(line)
    const [sent] = await producer.send({ topic, compression: CompressionTypes.GZIP, messages: [{ key: Key, value: Value }] })
      .catch(error => error.type === 'UNKNOWN' ? [{ partition: 0, baseOffset: -1 }] : Promise.reject(error)) // its answer was lost
    print({ Key, Value, Lane: sent.partition, Offset: Number(sent.baseOffset) })
  }
  await producer.disconnect()
}

async function report() {
  const producer = kafka.producer({ idempotent: process.argv[5] !== 'unnumbered', createPartitioner: Partitioners.DefaultPartitioner })
  await producer.connect()
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const { Key, Value } = JSON.parse(line)
    const timestamp = process.argv[5] === 'undated' ? undefined : Date.now()
    await producer.send({ topic, messages: [{ key: Key, value: Value, timestamp }] }).then(
      ([sent]) => print({ Value, Lane: sent.partition, Offset: Number(sent.baseOffset) }),
      error => print({ Value, Error: error.message }))
  }
  await producer.disconnect()
}

async function consume(restarts = 0) {
  const consumer = kafka.consumer({ groupId, heartbeatInterval: 200, maxWaitTimeInMs: 200 })
  process.removeAllListeners('SIGTERM').on('SIGTERM', () => consumer.disconnect().then(() => process.exit(0)))
  // KafkaJS stops for good if its only broker is down just as it looks for the coordinator.
  // The test crashes the gateway once, which explains one such stop and no more.
  consumer.on(consumer.events.CRASH, ({ payload: { error, restart } }) => {
    if (restart) return
    console.error(clientId, 'crashed:', error.message)
    if (error.message !== 'Failed to find group coordinator' || restarts > 0) process.exit(1)
    consume(restarts + 1)
  })
  await consumer.connect()
  await consumer.subscribe({ topic })
  await consumer.run({
    eachMessage: async ({ partition, message }) => print({
      Key: String(message.key), Value: String(message.value), Lane: partition, Offset: Number(message.offset),
      Member: String(message.headers['tallylog-member']),
    }),
  })
}

async function lag() {
  const admin = kafka.admin()
  await admin.connect()
  const sum = partitions => partitions.reduce((total, p) => total + Number(p.offset), 0)
  const [committed] = await admin.fetchOffsets({ groupId, topics: [topic] })
  print({
    Topics: await admin.listTopics(),
    Groups: (await admin.listGroups()).groups.map(g => g.groupId),
    Lag: sum(await admin.fetchTopicOffsets(topic)) - sum(committed.partitions),
  })
  await admin.disconnect()
}

async function set() {
  const admin = kafka.admin()
  await admin.connect()
  await admin.setOffsets({ groupId, topic, partitions: [{ partition: 0, offset: '1' }] }).then(() => print('set'), error => print(error.message))
  await admin.disconnect()
}

// It commits each record by itself, and goes back once to the second.
async function seek() {
  const consumer = kafka.consumer({ groupId, heartbeatInterval: 200, maxWaitTimeInMs: 200 })
  let sought = false
  await consumer.connect()
  await consumer.subscribe({ topic })
  await consumer.run({
    eachMessage: async ({ partition, message: { offset } }) => {
      print(Number(offset))
      if (offset === '1' && !sought) {
        sought = true
        consumer.seek({ topic, partition, offset })
      }
    },
  })
}

// It commits each record once it gets a line, and catches no error.
async function commit() {
  const consumer = kafka.consumer({ groupId, heartbeatInterval: 200, maxWaitTimeInMs: 200, retry: { retries: 5 } })
  const lines = readline.createInterface({ input: process.stdin })[Symbol.asyncIterator]()
  await consumer.connect()
  await consumer.subscribe({ topic })
  await consumer.run({
    autoCommit: false,
    eachMessage: async ({ partition, message: { offset } }) => {
      print(Number(offset))
      await lines.next()
      await consumer.commitOffsets([{ topic, partition, offset: String(Number(offset) + 1) }])
    },
  })
}

({ produce, report, consume, lag, set, seek, commit })[mode]()
