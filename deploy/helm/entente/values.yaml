# docs/kubernetes.md gives the steps.

image:
  # Where you have pushed the release's image.
  repository: entente
  # The default is the chart's release.
  tag: ""
  pullSecrets: []

clusterDomain: cluster.local

stores:
  count: 3
  # How many of the last of those are new. They do not run: a Job tells each that it has missed nothing.
  # Set it back to 0 once the Jobs have ended. Never use it for a store that has lost its volumes.
  new: 0
  # Stores take these in turn, as their topology.kubernetes.io/zone when they are new, and as their zone in nodes.toml.
  zones: []
  # The address of each store for people and devices, in order, if they are outside the cluster.
  urls: []
  # A store uses four fifths of its memory limit.
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  data: {size: 100Gi, storageClass: ""}
  # What a store must remember if it loses its data. Put it on other disks.
  state: {size: 1Gi, storageClass: ""}
  nodeSelector: {}
  tolerations: []

gateways:
  count: 1
  # The type of the Service by which partners reach each gateway, such as LoadBalancer. With none, the gateways only dial.
  linkService: ""
  # The gateways to dial, such as {network: norvale, address: "border.norvale.example:7402"}.
  partners: []
  resources:
    requests: {cpu: 500m, memory: 1Gi}
    limits: {memory: 1Gi}
  nodeSelector: {}
  tolerations: []
