image:
  # Required: where you have pushed the image that deploy/Dockerfile builds.
  repository: ""
  # The default is the chart's release.
  tag: ""
  pullSecrets: []

# Required: s3://BUCKET/PREFIX, or the same with gs:// or az://.
store: ""
# None, one or three fast buckets for the WAL, which make appends several times quicker. There are none
# by default, since they must be set up and cost more. Give three where the store's latency is too
# high. See docs/log-buckets.md and journal/decisions/three-zones.md.
logStores: []

# A Secret whose keys become variables: FRESHET_SQL, and the store's credentials unless the
# service account has a role.
secret: freshet
# A ConfigMap with auth-keys.json. To do without, set FRESHET_OIDC_ISSUER or FRESHET_ALLOW_ANONYMOUS.
authConfigMap: freshet-auth
# A Secret with tls.crt, tls.key and ca.crt, for the name SERVICE.NAMESPACE.svc. To do without, set
# FRESHET_ALLOW_PLAINTEXT.
tlsSecret: freshet-tls

# More variables, such as AWS_REGION or any that `freshet serve --help` names. They replace the chart's.
env: {}

# Values of the machines' label topology.kubernetes.io/zone. Each gets a Deployment and an equal share
# of the nodes, rounded up. With none, one Deployment is spread over all zones, and its nodes learn
# theirs only from Kubernetes 1.35 on. The chart cannot know them, so give them on an older one, or a
# zone's loss may take every writer. See journal/decisions/writers.md.
zones: []

# The number of nodes in all zones together. For a fixed number, make the two equal.
autoscaling:
  minNodes: 3
  maxNodes: 12
  # At 50%, the survivors of one zone's loss in three are 75% busy.
  cpuPercent: 50

# For each node. It gets a thread for each CPU, and three quarters of the memory as its budget,
# since the container's limit also counts the kernel's socket buffers.
cpus: 4
memoryGiB: 8

# How many nodes may be evicted at once. No record depends on it, but the others carry their load.
maxUnavailable: 1

service:
  type: ClusterIP
  annotations: {}
serviceAccount:
  # Such as eks.amazonaws.com/role-arn.
  annotations: {}
podAnnotations: {}
podLabels: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
