{{/* The prefix of every object's name. Each region derives the others' hosts from it. */}}
{{- define "lodestar.name" -}}
{{- $name := ternary .Release.Name (printf "%s-lodestar" .Release.Name) (contains "lodestar" .Release.Name) -}}
{{- if or (gt (len $name) 32) (not (regexMatch "^[a-z][-a-z0-9]*$" $name)) -}}
{{- fail (printf "the release name gives the prefix %q, expected at most 32 letters, digits or hyphens that start with a letter" $name) -}}
{{- end -}}
{{- $name -}}
{{- end -}}

{{/* The values' regions as YAML under the key list, with their defaults. */}}
{{- define "lodestar.regions" -}}
{{- $regions := list -}}
{{- range .Values.regions -}}
{{- if and (not .domain) (gt (len $.Values.regions) 1) -}}
{{- fail (printf "region %q has no domain, expected one for each of several regions, such as NAMESPACE.svc.cluster.local" .name) -}}
{{- end -}}
{{- $regions = append $regions (dict
  "name" .name "domain" (.domain | default (printf "%s.svc.%s" $.Release.Namespace $.Values.clusterDomain))
  "origin" (int .originReplicas) "log" (int .logReplicas) "admission" (int .admissionReplicas)) -}}
{{- end -}}
{{- toYaml (dict "list" $regions) -}}
{{- end -}}

{{/* This release's element of lodestar.regions, as YAML. */}}
{{- define "lodestar.region" -}}
{{- $regions := (include "lodestar.regions" . | fromYaml).list -}}
{{- $names := list -}}
{{- $own := dict -}}
{{- range $regions -}}
{{- $names = append $names .name -}}
{{- if or (eq .name $.Values.region) (and (not $.Values.region) (eq (len $regions) 1)) -}}{{- $own = . -}}{{- end -}}
{{- end -}}
{{- if not $own -}}{{- fail (printf "region is %q, expected one of %v" .Values.region $names) -}}{{- end -}}
{{- toYaml $own -}}
{{- end -}}

{{/* The domain of this release's pods. */}}
{{- define "lodestar.podDomain" -}}
{{ include "lodestar.name" . }}-peers.{{ (include "lodestar.region" . | fromYaml).domain }}
{{- end -}}

{{/* These take the root context, and optionally a component. */}}
{{- define "lodestar.selectorLabels" -}}
app.kubernetes.io/name: lodestar
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
{{- with .component }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end -}}

{{/* name is the suffix of the object's name. */}}
{{- define "lodestar.metadata" -}}
name: {{ include "lodestar.name" .root }}{{ with .name }}-{{ . }}{{ end }}
namespace: {{ .root.Release.Namespace | quote }}
labels:
  {{- include "lodestar.selectorLabels" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ .root.Release.Service }}
  {{- with .labels }}{{ toYaml . | nindent 2 }}{{ end }}
{{- end -}}

{{/* The names in the certificate of .role, as a JSON array. */}}
{{- define "lodestar.dnsNames" -}}
{{- $root := .root -}}
{{- $name := include "lodestar.name" $root -}}
{{- $names := list (printf "%s.role.lodestar.internal" .role) "lodestar.internal" "localhost" (printf "*.%s" (include "lodestar.podDomain" $root)) -}}
{{- with get (dict "gateway" $name "cache" (printf "%s-status-page" $name)) .role -}}
{{- $service := printf "%s.%s" . $root.Release.Namespace -}}
{{- $names = concat $names (list . $service (printf "%s.svc" $service) (printf "%s.svc.%s" $service $root.Values.clusterDomain)) -}}
{{- end -}}
{{- if eq .role "gateway" -}}{{- $names = concat $names $root.Values.gateway.service.dnsNames -}}{{- end -}}
{{- toJson $names -}}
{{- end -}}
