{{/* A value in TOML's inline form. toToml would print a whole number of the values as a float. */}}
{{- define "lodestar.tomlValue" -}}
{{- $items := list -}}
{{- if kindIs "map" . -}}
{{- range $key, $value := . -}}
{{- if not (kindIs "invalid" $value) -}}
{{- $items = append $items (printf "%s = %s" (include "lodestar.tomlKey" $key) (include "lodestar.tomlValue" $value)) -}}
{{- end -}}
{{- end -}}
{ {{ join ", " $items }} }
{{- else if kindIs "slice" . -}}
{{- range . -}}{{- $items = append $items (include "lodestar.tomlValue" .) -}}{{- end -}}
[{{ join ", " $items }}]
{{- else -}}
{{- toRawJson . -}}
{{- end -}}
{{- end -}}

{{- define "lodestar.tomlKey" -}}
{{- ternary . (toRawJson .) (regexMatch "^[A-Za-z0-9_-]+$" .) -}}
{{- end -}}

{{/* The TOML table .table, with one line for each setting, and then its tables. .path is a list of keys. */}}
{{- define "lodestar.tomlTable" -}}
{{- with .path }}

[{{ join "." . }}]
{{- end }}
{{- range $key, $value := .table }}
{{- if not (or (kindIs "map" $value) (kindIs "invalid" $value)) }}
{{ include "lodestar.tomlKey" $key }} = {{ include "lodestar.tomlValue" $value }}
{{- end }}
{{- end }}
{{- range $key, $value := .table }}
{{- if kindIs "map" $value }}
{{- include "lodestar.tomlTable" (dict "path" (append $.path (include "lodestar.tomlKey" $key)) "table" $value) }}
{{- end }}
{{- end }}
{{- end -}}

{{/* lodestar.toml. It has nothing that scaling changes, so scaling restarts no pod. */}}
{{- define "lodestar.config" -}}
{{- $name := include "lodestar.name" . -}}
{{- $regionNames := list -}}
{{- $servers := dict "origin" list "log" list "admission" list -}}
{{- range $region := (include "lodestar.regions" . | fromYaml).list -}}
{{- $regionNames = append $regionNames $region.name -}}
{{- range $role := keys $servers -}}
{{- range until (int (get $region $role)) -}}
{{- $server := dict "region" $region.name "host" (printf "%s-%s-%d.%s-peers.%s" $name $role . $name $region.domain) -}}
{{- $_ := set $servers $role (append (get $servers $role) $server) -}}
{{- end -}}
{{- end -}}
{{- end -}}
{{- range $role, $list := $servers -}}
{{- if not $list -}}{{- fail (printf "the sum of %sReplicas over regions is 0, expected at least 1" $role) -}}{{- end -}}
{{- end -}}
{{- $config := mergeOverwrite (deepCopy .Values.config) (dict
  "regions" $regionNames "secrets_directory" "/run/secrets/lodestar"
  "origin" (dict "replicas" $servers.origin) "log" (dict "replicas" $servers.log) "admission" (dict "servers" $servers.admission)) -}}
{{- if $config.origin.postgres -}}
{{- $_ := unset $config.origin "simulated" -}}
{{- if .Values.postgres.passwordSecret.name -}}
{{- $_ := set $config.origin.postgres "password_file" "/run/secrets/lodestar/postgres/password" -}}
{{- end -}}
{{- end -}}
{{- include "lodestar.tomlTable" (dict "path" list "table" $config) | trim -}}
{{- end -}}
