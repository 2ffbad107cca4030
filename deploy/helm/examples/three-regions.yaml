# A fleet that survives the loss of any region. Install it once for each region, with --set region=NAME.
# These domains are namespaces of one cluster. With a cluster for each region, give each
# a domain that the others resolve, and a pod network that they reach.
regions:
  - {name: us, domain: lodestar-us.svc.cluster.local, originReplicas: 1, logReplicas: 1, admissionReplicas: 2}
  - {name: eu, domain: lodestar-eu.svc.cluster.local, originReplicas: 1, logReplicas: 1, admissionReplicas: 2}
  - {name: ap, domain: lodestar-ap.svc.cluster.local, originReplicas: 1, logReplicas: 1, admissionReplicas: 2}

config:
  families:
    price: {weight: 4}
    stock: {weight: 4}
    catalog: {max_stale: 10m}
