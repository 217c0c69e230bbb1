# docs/kubernetes.md has the steps. The chart makes no secret, and each `secret` names one of the type kubernetes.io/tls.

# This member's name.
member: ""
# The text of cluster.toml: --set-file clusterFile=bank-0/cluster.toml
clusterFile: ""
# It is needed only if the member's CA does not name the cluster.
fingerprint: ""

image:
  # Where you have copied the release's image.
  repository: ""
  # The default is the chart's own release. It may end in @sha256:DIGEST.
  tag: ""
  pullSecrets: []

voter:
  # The address on the member's card. Only its port is used, for the service.
  address: ""
  # It holds broker.crt and broker.key, which the stores use too.
  secret: ""
  # "found" or "mark-restored" runs that once on the voter's volumes, in place of the voter.
  task: ""

# Each of these maps a short name to one server. An entry, like `voter`, may also override anything in `defaults`.
stores: {}    # a: {address: "store-a.bank-0.example:7400"}
relays: {}    # a: {address: "relay-a.bank-0.example:7400", secret: relay-a}
gateways: {}  # a: {address: "kafka.bank-0.example:9092", secret: gateway, tlsSecret: kafka-tls}
archivers: {} # a: {to: "s3://bank-0/log", secret: archiver}, or {secret: archiver, volumes: {archive: {size: 1Ti}}}
# A gateway's tlsSecret has tls.crt, tls.key and clients-ca.crt. With usersSecret, clients sign in by SASL instead.
# That has users.toml, and the three files that `tallylog cert issue` wrote for each user.
# Each relay needs its own certificate. An archiver has no probes, so watch the alerts.
# Its --backup passes through an emptyDir on the way to S3, so give it volumes.cache if a node has too little room.

# A secret with s3.toml and, for HTTPS, the service's CA as ca.crt. Archivers get it, as do the voter and stores if
# the voter's settings name an archive.
s3Secret: ""

# The peers of a NetworkPolicy that may read metrics, which show the names of topics and groups.
metricsFrom: []

# How many pods of a role a node's drain may take. A stopped voter is one of the whole cluster's f faults, which
# Kubernetes cannot count. So a drain waits for you to ask `tallylog broker safe-to-stop` and delete the pod. A
# member's only store is treated as its voter is.
maxUnavailable: {voter: 0, store: 1, relay: 1, gateway: 1, archiver: 1}

defaults:
  all:
    # More lines for the server's TOML file, such as cache_bytes: 1GiB, and more flags for its command.
    # A flag replaces the chart's own of that name.
    # With audit_log: /dev/stdout, the audit log joins the pod's, which the node rotates.
    settings: {}
    flags: []
    # Annotations and more fields for the specs of its pod and service, such as nodeSelector or type: LoadBalancer.
    podAnnotations: {}
    pod: {}
    serviceAnnotations: {}
    service: {}
  # GOMEMLIMIT is nine tenths of limits.memory. An idle voter keeps 512 MiB of heap warm and a store 1 GiB, but at most an eighth of that.
  # Each caches 512 MiB more.
  voter:
    resources:
      requests: {cpu: 2, memory: 4Gi}
      limits: {memory: 8Gi}
    # A volume may also have a storageClass, or name an existingClaim.
    volumes:
      data: {size: 100Gi}
      state: {size: 1Gi}
  store:
    resources:
      requests: {cpu: 2, memory: 4Gi}
      limits: {memory: 8Gi}
    volumes:
      data: {size: 100Gi}
  relay:
    resources:
      requests: {cpu: 1, memory: 1Gi}
      limits: {memory: 2Gi}
  gateway:
    resources:
      requests: {cpu: 1, memory: 1Gi}
      limits: {memory: 4Gi}
  archiver:
    resources:
      requests: {cpu: 1, memory: 3Gi}
      limits: {memory: 4Gi}
