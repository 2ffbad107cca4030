# docs/operate/kubernetes.md describes the installation. values.schema.json has each value's type.

image:
  repository: localhost/lodestar
  tag: dev # may end with @sha256:DIGEST
  pullPolicy: IfNotPresent
  pullSecrets: []

# The whole fleet. Every region's release has the same list, and the same release name.
# The first region holds the preferred origin replica and the preferred log leader.
# The counts of origin and log replicas cannot change after the installation.
regions:
  - name: main
    # The suffix under which every region resolves this region's Services. With one
    # region, the default is NAMESPACE.svc.CLUSTER_DOMAIN.
    domain: ""
    originReplicas: 2
    logReplicas: 3
    admissionReplicas: 2
# The element of regions that this release runs. With one region, it can be empty.
region: ""
clusterDomain: cluster.local
# The longest time for which any region's DNS returns a pod's former address. A new pod
# is unready for this long and 5 s more, so that its peers reach it before the next pod stops.
dnsCacheSeconds: 30

# The content of lodestar.toml, without the regions and hosts. A change restarts the pods.
config:
  partitions: 256
  origin:
    budget: 40000
    simulated: # ignored if config.origin.postgres is set
      items: 100000

postgres:
  # A Secret with the password of the role in config.origin.postgres.url.
  passwordSecret: {name: "", key: password}
  # A Secret with the server's CA, unless that is a public one.
  caSecret: {name: "", key: ca.crt}

bootstrap:
  # False never creates the fleet's log.
  enabled: true
  # An RFC 3339 time until which the release has a Job that may create the log. If it is
  # empty, only an installation has that Job, and the time is an hour later.
  notAfter: ""

# Each user gets the Secret RELEASE-user-NAME, with token and ca.crt.
# The access is monitor, read, write or admin. Set a user to null to remove it.
users:
  app: {access: write}

secrets:
  # False creates none, for tools that render without a cluster. You then supply them.
  generate: true
  # The copy of the first region's Secret RELEASE-fleet, which each other region needs.
  fleetSecret: ""
  # An upgrade renews a certificate that has less than half of this left.
  validityDays: 365

certManager:
  # True takes the certificates from this issuer, which must be a CA of the fleet's own.
  enabled: false
  issuerRef: {name: "", kind: Issuer, group: cert-manager.io}

# DoNotSchedule makes the spread of each role over zones and machines a requirement.
whenSpreadUnsatisfiable: ScheduleAnyway

# For every pod. Each role can override these.
pod:
  annotations: {}
  labels: {}
  nodeSelector: {}
  tolerations: []
  affinity: {}
  priorityClassName: ""
  env: []
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}

# No role has a CPU limit, because throttling delays requests.
origin:
  resources:
    requests: {cpu: 250m, memory: 512Mi}
  storage: {size: 10Gi, className: ""}
  pod: {}

log:
  resources:
    requests: {cpu: 250m, memory: 256Mi}
  storage: {size: 12Gi, className: ""}
  pod: {}

admission:
  resources:
    requests: {cpu: 100m, memory: 128Mi}
  pod: {}

cache:
  replicas: 3
  # The memory limit sizes the cache.
  resources:
    requests: {cpu: 250m}
    limits: {memory: 1Gi}
  storage: {size: 2Gi, className: ""} # twice the memory
  # How long a node that a scale-down removes may take to hand over its partitions.
  scaleDownTimeoutSeconds: 600
  pod: {}

gateway:
  replicas: 2 # the minimum, with autoscaling
  autoscaling:
    enabled: true
    maxReplicas: 10
    # Of the CPU request. A region needs room for the clients of a lost gateway.
    targetCPUUtilizationPercentage: 50
  resources:
    requests: {cpu: 500m}
    limits: {memory: 512Mi}
  service:
    type: ClusterIP
    annotations: {}
    # Further names for the gateways' certificate, such as a load balancer's.
    dnsNames: []
  pod: {}

# It also runs the operator's commands, through kubectl exec.
statusPage:
  resources:
    requests: {cpu: 50m, memory: 64Mi}
  pod: {}

monitoring:
  # A ScrapeConfig for all regions and a PrometheusRule, for the Prometheus Operator.
  prometheus:
    enabled: false
    labels: {}
  # A ConfigMap for the sidecar that loads Grafana's dashboards.
  grafana:
    enabled: false
    labels: {grafana_dashboard: "1"}
