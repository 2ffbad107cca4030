{{- $gateway := .Values.gateway -}}
{{- if and $gateway.replicas $gateway.autoscaling.enabled -}}
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  {{- include "lodestar.metadata" (dict "root" . "name" "gateway" "component" "gateway") | nindent 2 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ include "lodestar.name" . }}-gateway}
  minReplicas: {{ $gateway.replicas }}
  maxReplicas: {{ max $gateway.replicas $gateway.autoscaling.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $gateway.autoscaling.targetCPUUtilizationPercentage }}}
  behavior:
    # The clients of a removed gateway reconnect to the others.
    scaleDown:
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
{{- end }}
