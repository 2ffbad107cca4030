{{- $name := include "lodestar.name" . -}}
{{- with .Values.monitoring.prometheus }}
{{- if .enabled }}
{{- $scheme := include "lodestar.scheme" $ }}
{{- $access := dict
  "authorization" (dict "credentials" (dict "name" (printf "%s-user-monitor" $name) "key" "token"))
  "tlsConfig" (dict "serverName" "lodestar.internal" "ca" (dict "secret" (dict "name" (printf "%s-tls-cache" $name) "key" "ca.crt"))) }}
---
apiVersion: monitoring.coreos.com/v1alpha1
kind: ScrapeConfig
metadata:
  {{- include "lodestar.metadata" (dict "root" $ "labels" .labels) | nindent 2 }}
spec:
  scheme: {{ $scheme }}
  scrapeInterval: 10s
  scrapeTimeout: 5s
  {{- toYaml $access | nindent 2 }}
  relabelings:
    - {targetLabel: job, replacement: lodestar}
  httpSDConfigs:
    - url: {{ lower $scheme }}://{{ $name }}-status-page.{{ $.Release.Namespace }}.svc:7441/v1/targets
      refreshInterval: 20s
      {{- toYaml $access | nindent 6 }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- include "lodestar.metadata" (dict "root" $ "labels" .labels) | nindent 2 }}
spec: {{- $.Files.Get "files/rules.yml" | nindent 2 }}
{{- end }}
{{- end }}
{{- with .Values.monitoring.grafana }}
{{- if .enabled }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "lodestar.metadata" (dict "root" $ "name" "dashboard" "labels" .labels) | nindent 2 }}
data:
  lodestar.json: {{ $.Files.Get "files/dashboard.json" | toJson }}
{{- end }}
{{- end }}
