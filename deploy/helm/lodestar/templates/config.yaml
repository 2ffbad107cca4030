{{- /* A change of these would give a volume to another replica's name, or make the log refuse its data. */ -}}
{{- $fixed := list (printf "partitions=%d" (int (.Values.config.partitions | default 256))) -}}
{{- range (include "lodestar.regions" . | fromYaml).list -}}
{{- if or .origin .log -}}
{{- $fixed = append $fixed (printf "%s:originReplicas=%d,logReplicas=%d" .name (int .origin) (int .log)) -}}
{{- end -}}
{{- end -}}
{{- $fixed = append $fixed (printf "postgres=%t" (not (empty (dig "origin" "postgres" "" .Values.config)))) | join " " -}}
{{- $installed := lookup "v1" "ConfigMap" .Release.Namespace (printf "%s-config" (include "lodestar.name" .)) -}}
{{- $installedFixed := dig "metadata" "annotations" "lodestar/fixed-settings" $fixed $installed -}}
{{- if ne $fixed $installedFixed -}}
{{- fail (printf "the settings that cannot change after the installation are %q, expected %q" $fixed $installedFixed) -}}
{{- end -}}
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "lodestar.metadata" (dict "root" . "name" "config") | nindent 2 }}
  annotations:
    lodestar/fixed-settings: {{ quote $fixed }}
data:
  lodestar.toml: |
    {{- include "lodestar.config" . | nindent 4 }}
