{{- $context := dict "root" . "name" "status-page" "component" "status-page" -}}
{{- $container := dict
  "args" (list "status-page" "--listen=:7441" "--token-file=/run/secrets/lodestar/monitor/token")
  "ports" (list (dict "name" "http" "containerPort" 7441))
  "readinessProbe" (dict "tcpSocket" (dict "port" "http") "periodSeconds" 5) -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "lodestar.metadata" $context | nindent 2 }}
spec:
  replicas: 1
  selector:
    matchLabels: {{- include "lodestar.selectorLabels" $context | nindent 6 }}
  template:
    {{- include "lodestar.pod" (dict "root" . "component" "status-page" "role" "cache" "values" .Values.statusPage "container" $container
      "tokens" (dict "monitor/token" "monitor" "operator/token" "operator")) | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "lodestar.metadata" $context | nindent 2 }}
spec:
  selector: {{- include "lodestar.selectorLabels" $context | nindent 4 }}
  ports:
    - {name: http, port: 7441, targetPort: http}
