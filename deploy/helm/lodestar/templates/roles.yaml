{{- $name := include "lodestar.name" . -}}
{{- $region := include "lodestar.region" . | fromYaml -}}
{{- $host := printf "$(POD_NAME).%s" (include "lodestar.podDomain" .) -}}
{{- $scheme := include "lodestar.scheme" . -}}
{{- range $role, $httpPort := dict "origin" 7411 "log" 7421 "admission" 7431 "cache" 7401 "gateway" 7401 }}
{{- $values := get $.Values $role }}
{{- $servesKeys := has $role (list "cache" "gateway") }}
{{- $replicas := int (ternary $values.replicas (get $region $role) $servesKeys) }}
{{- if $replicas }}
{{- $context := dict "root" $ "name" $role "component" $role }}
{{- $ports := list (dict "name" "http" "containerPort" $httpPort) (dict "name" "rpc" "containerPort" (add1 $httpPort)) }}
{{- $args := list $role (printf "--name=%s" $host) }}
{{- $spec := dict "terminationGracePeriodSeconds" 30 }}
{{- if $servesKeys }}
{{- $ports = append $ports (dict "name" "resp" "containerPort" 7400) }}
{{- $args = list $role (printf "--region=%s" $region.name) (printf "--name=%s-$(POD_NAME)" $region.name) (printf "--host=%s" $host) "--stateful-set-pod=$(POD_NAME)" }}
{{- $_ := set $spec "serviceAccountName" (printf "%s-%s" $name $role) }}
{{- end }}
{{- if $values.storage }}
{{- $args = append $args "--data-dir=/var/lib/lodestar/data" }}
{{- end }}
{{- if eq $role "cache" }}
{{- $args = append $args (printf "--scale-down-timeout=%ds" (int $values.scaleDownTimeoutSeconds)) }}
{{- $_ := set $spec "terminationGracePeriodSeconds" (add $values.scaleDownTimeoutSeconds 30) }}
{{- end }}
{{- /* A peer that has just got the former address dials it for up to 3 s, and then waits up to 250 ms. */}}
{{- $redialSeconds := 5 }}
{{- $health := dict "path" "/healthz" "port" "http" "scheme" $scheme }}
{{- $container := dict "args" $args "ports" $ports
  "startupProbe" (dict "httpGet" $health "periodSeconds" 1 "failureThreshold" 900)
  "livenessProbe" (dict "httpGet" $health "periodSeconds" 10 "timeoutSeconds" 5 "failureThreshold" 6)
  "readinessProbe" (dict "httpGet" (merge (dict "path" "/readyz") $health) "periodSeconds" 1 "failureThreshold" 2 "initialDelaySeconds" (add $.Values.dnsCacheSeconds $redialSeconds)) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "lodestar.metadata" $context | nindent 2 }}
spec:
  {{- if not (dig "autoscaling" "enabled" false $values) }}
  replicas: {{ $replicas }}
  {{- end }}
  serviceName: {{ $name }}-peers
  # No pod is ready before a majority of the log runs. Updates still go one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "lodestar.selectorLabels" $context | nindent 6 }}
  template:
    {{- include "lodestar.pod" (dict "root" $ "component" $role "role" $role "values" $values "container" $container "spec" $spec
      "hasData" (not (empty $values.storage)) "tokens" (ternary (dict "gateway/token" "lodestar-gateway") dict (eq $role "gateway"))) | nindent 4 }}
  {{- with $values.storage }}
  persistentVolumeClaimRetentionPolicy:
    whenDeleted: Retain
    whenScaled: {{ ternary "Delete" "Retain" (eq $role "cache") }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .size }}}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "lodestar.metadata" $context | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "lodestar.selectorLabels" $context | nindent 6 }}
{{- end }}
{{- end }}
