{{- /*
The fleet's Secret holds the CA and the tokens, and no pod mounts it. Every other Secret
follows from it. Each upgrade reads what is installed, so it replaces only what must change.
*/ -}}
{{- if .Values.secrets.generate -}}
{{- $name := include "lodestar.name" . -}}
{{- /* Without a cluster, lookup returns no list, and each run generates another CA and other tokens. The API server must refuse those. */ -}}
{{- $isImmutable := empty (lookup "v1" "ServiceAccount" .Release.Namespace "") -}}
{{- $copyName := .Values.secrets.fleetSecret -}}
{{- $firstRegion := (first .Values.regions).name -}}
{{- if and (not $copyName) (ne (include "lodestar.region" . | fromYaml).name $firstRegion) -}}
{{- fail (printf "secrets.fleetSecret is empty, expected the name of a copy of the Secret %s-fleet of region %s" $name $firstRegion) -}}
{{- end -}}
{{- $users := dict "operator" "admin" "monitor" "monitor" "lodestar-gateway" "write" -}}
{{- range $user, $settings := .Values.users -}}
{{- if $settings -}}{{- $_ := set $users $user $settings.access -}}{{- end -}}
{{- end -}}

{{- $installed := (lookup "v1" "Secret" .Release.Namespace ($copyName | default (printf "%s-fleet" $name))).data | default dict -}}
{{- $fleet := pick $installed "ca.crt" "ca.key" -}}
{{- if not (or $fleet .Values.certManager.enabled) -}}
{{- $authority := genCAWithKey (printf "Lodestar CA %s" (randAlphaNum 8)) 3650 (genPrivateKey "ecdsa") -}}
{{- $fleet = dict "ca.crt" (b64enc $authority.Cert) "ca.key" (b64enc $authority.Key) -}}
{{- end -}}
{{- range $user, $_ := $users -}}
{{- $key := printf "token-%s" $user -}}
{{- $_ := set $fleet $key (get $installed $key | default (randAlphaNum 32 | b64enc)) -}}
{{- end -}}
{{- if $copyName -}}
{{- range $key, $_ := $fleet -}}
{{- if not (hasKey $installed $key) -}}
{{- fail (printf "the Secret %q of secrets.fleetSecret is absent or has no key %q, expected a current copy of the Secret %s-fleet of region %s" $copyName $key $name $firstRegion) -}}
{{- end -}}
{{- end -}}
{{- else }}
apiVersion: v1
kind: Secret
immutable: {{ $isImmutable }}
metadata:
  {{- include "lodestar.metadata" (dict "root" . "name" "fleet") | nindent 2 }}
  annotations:
    helm.sh/resource-policy: keep # as the volumes are
data: {{- toYaml $fleet | nindent 2 }}
{{- end }}

{{- $credentials := list }}
{{- range $user, $access := $users }}
{{- $token := get $fleet (printf "token-%s" $user) | b64dec | trim }}
{{- $credentials = append $credentials (dict "user" $user "access" $access "sha256" (sha256sum $token)) }}
---
apiVersion: v1
kind: Secret
immutable: {{ $isImmutable }}
metadata:
  {{- include "lodestar.metadata" (dict "root" $ "name" (printf "user-%s" $user)) | nindent 2 }}
data:
  token: {{ b64enc $token }}
  {{- if not $.Values.certManager.enabled }}
  ca.crt: {{ get $fleet "ca.crt" }}
  {{- end }}
{{- end }}
---
apiVersion: v1
kind: Secret
immutable: {{ $isImmutable }}
metadata:
  {{- include "lodestar.metadata" (dict "root" . "name" "credentials") | nindent 2 }}
data:
  credentials.json: {{ dict "format_version" 1 "credentials" $credentials | toJson | b64enc }}

{{- if not .Values.certManager.enabled }}
{{- $authority := buildCustomCert (get $fleet "ca.crt") (get $fleet "ca.key") }}
{{- $validityDays := int .Values.secrets.validityDays }}
{{- range $role := list "origin" "log" "admission" "cache" "gateway" }}
{{- $dnsNames := include "lodestar.dnsNames" (dict "root" $ "role" $role) }}
{{- $inputs := printf "%s %d %s" $dnsNames $validityDays $authority.Cert | sha256sum }}
{{- $secret := lookup "v1" "Secret" $.Release.Namespace (printf "%s-tls-%s" $name $role) }}
{{- $data := $secret.data }}
{{- $renewAt := dig "metadata" "annotations" "lodestar/renew-after-unix-seconds" "0" $secret | int64 }}
{{- if or (ne $inputs (dig "metadata" "annotations" "lodestar/inputs-sha256" "" $secret)) (ge now.Unix $renewAt) }}
{{- $pair := genSignedCertWithKey (printf "Lodestar %s" $role) nil (fromJsonArray $dnsNames) $validityDays $authority (genPrivateKey "ecdsa") }}
{{- $data = dict "ca.crt" (get $fleet "ca.crt") "tls.crt" (b64enc $pair.Cert) "tls.key" (b64enc $pair.Key) }}
{{- $renewAt = add now.Unix (mul $validityDays 43200) }}
{{- end }}
---
apiVersion: v1
kind: Secret
immutable: {{ $isImmutable }}
type: kubernetes.io/tls
metadata:
  {{- include "lodestar.metadata" (dict "root" $ "name" (printf "tls-%s" $role) "component" $role) | nindent 2 }}
  annotations:
    lodestar/inputs-sha256: {{ quote $inputs }}
    lodestar/renew-after-unix-seconds: {{ quote $renewAt }}
data: {{- toYaml $data | nindent 2 }}
{{- end }}
{{- end }}
{{- end }}
