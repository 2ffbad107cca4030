# An application with a sidecar, in the namespace of the release lodestar. Apply it with kubectl,
# after setting the two images and the region. The application needs neither TLS nor a password.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: shop
spec:
  replicas: 1
  selector:
    matchLabels: {app: shop}
  template:
    metadata:
      labels: {app: shop}
    spec:
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: lodestar
          image: localhost/lodestar:dev
          restartPolicy: Always # It starts before the application, and stops after it.
          args:
            - sidecar
            - --region=main
            - --addrs=lodestar:7400
            - --ca-file=/run/secrets/lodestar/ca.crt
            - --password-file=/run/secrets/lodestar/token
            - --trust-local-users
          resources:
            requests: {cpu: 100m}
            limits: {memory: 64Mi}
          securityContext: &restricted
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: lodestar, mountPath: /run/secrets/lodestar, readOnly: true}
      containers:
        - name: shop
          image: localhost/shop:dev
          env:
            - {name: REDIS_URL, value: "redis://127.0.0.1:7380"}
          securityContext: *restricted
      volumes:
        - name: lodestar
          secret: {secretName: lodestar-user-app, defaultMode: 288} # 0440
