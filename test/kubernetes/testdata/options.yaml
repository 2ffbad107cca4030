image: {tag: 20300131, pullSecrets: [{name: registry}]}
certManager: {enabled: true, issuerRef: {name: lodestar}}
monitoring:
  prometheus: {enabled: true, labels: {release: prometheus}}
  grafana: {enabled: true}
whenSpreadUnsatisfiable: DoNotSchedule
pod:
  annotations: {example.com/owner: "shop: \"prices\""}
  labels: {team: shop}
  tolerations: [{key: dedicated, operator: Exists}]
  env: [{name: LODESTAR_LOG_FORMAT, value: json}]
cache:
  storage: {className: local}
  pod:
    nodeSelector: {pool: memory}
gateway:
  service: {type: LoadBalancer, annotations: {example.com/internal: "true"}, dnsNames: [cache.example.com]}
