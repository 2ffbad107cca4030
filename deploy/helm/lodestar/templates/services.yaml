apiVersion: v1
kind: Service
metadata:
  {{- include "lodestar.metadata" (dict "root" . "name" "peers") | nindent 2 }}
spec:
  clusterIP: None
  # Roles reach each other before they are ready, and while they drain.
  publishNotReadyAddresses: true
  selector: {{- include "lodestar.selectorLabels" (dict "root" .) | nindent 4 }}
{{- if .Values.gateway.replicas }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "lodestar.metadata" (dict "root" . "component" "gateway") | nindent 2 }}
  {{- with .Values.gateway.service.annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector: {{- include "lodestar.selectorLabels" (dict "root" . "component" "gateway") | nindent 4 }}
  ports:
    - {name: resp, port: 7400, targetPort: resp}
    - {name: http, port: 7401, targetPort: http}
{{- end }}
