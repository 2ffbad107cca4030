{{- /*
This is no hook, because helm install --wait runs its hooks only once the pods are ready, which needs the log.
An upgrade gets a Job only from bootstrap.notAfter, or in place of one that has not succeeded, with that one's time.
*/ -}}
{{- $layout := "2006-01-02T15:04:05Z07:00" -}}
{{- $notAfter := .Values.bootstrap.notAfter -}}
{{- if and (not $notAfter) .Release.IsInstall -}}
{{- $notAfter = dateInZone $layout (now | dateModify "1h") "UTC" -}}
{{- else if not $notAfter -}}
{{- range (lookup "batch/v1" "Job" .Release.Namespace "").items -}}
{{- if and (hasPrefix (printf "%s-bootstrap-" (include "lodestar.name" $)) .metadata.name) (not (dig "status" "succeeded" 0 .)) -}}
{{- $notAfter = dig "metadata" "annotations" "lodestar/not-after" $notAfter . -}}
{{- end -}}
{{- end -}}
{{- end -}}
{{- if and .Values.bootstrap.enabled $notAfter (now.Before (mustToDate $layout ($notAfter | default "2000-01-01T00:00:00Z"))) -}}
{{- $container := dict "args" (list "bootstrap" (printf "--not-after=%s" $notAfter) "--timeout=1h") -}}
{{- $pod := include "lodestar.pod" (dict "root" . "component" "bootstrap" "values" .Values.statusPage "container" $container
  "spec" (dict "restartPolicy" "Never") "tokens" (dict "operator/token" "operator")) -}}
{{- $name := printf "bootstrap-%d" .Release.Revision -}}
{{- /* A Job's template is immutable, and helm template always renders revision 1. Without a fixed time, that refuses a second Job. */ -}}
{{- if .Values.bootstrap.notAfter -}}{{- $name = printf "%s-%s" $name (sha256sum $pod | trunc 8) -}}{{- end -}}
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "lodestar.metadata" (dict "root" . "name" $name "component" "bootstrap") | nindent 2 }}
  annotations:
    lodestar/not-after: {{ quote $notAfter }}
spec:
  template: {{- $pod | nindent 4 }}
{{- end }}
