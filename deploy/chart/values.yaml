# Built from deploy/Containerfile, with its tag.
image: ""
imagePullSecrets: []

# Three or more values of zoneLabel. A shard's replicas are kept in different ones.
zones: []
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local

# The name that `leasehold init` prints. With it, a node whose volume is replaced rejoins without `add-node`.
cluster: ""

node:
  perZone: 1
  # Holds the files of certs/node.
  tlsSecret: leasehold-node
  storage: 100Gi
  storageClass: ""
  # The node sizes its threads and its memory by the limits.
  resources:
    limits:
      cpu: 4
      memory: 16Gi
  flags: []
  tolerations: []

gateway:
  replicas: 3
  # Holds the files of a gateway's certificate, for the host RELEASE-gateway.NAMESPACE.svc.
  tlsSecret: leasehold-gateway
  resources:
    limits:
      cpu: 2
      memory: 4Gi
  flags: []
  tolerations: []
