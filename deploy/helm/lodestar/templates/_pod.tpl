{{/*
A pod template with one container. Its parameters are:
  root, component  the root context, and the pod's label
  values           the component's values, with resources and pod
  role             the role whose certificate the pod gets, if any
  tokens           maps a path in the secrets directory to a user
  container, spec  further fields of the container and of the pod
  hasData          whether it mounts the claim named data
*/}}
{{- define "lodestar.pod" -}}
{{- $root := .root -}}
{{- $name := include "lodestar.name" $root -}}
{{- $pod := mergeOverwrite (deepCopy $root.Values.pod) (.values.pod | default dict) -}}
{{- /* The scheduler ignores every spread constraint on a machine that has no zone label. */ -}}
{{- $term := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" (dict "matchLabels" (include "lodestar.selectorLabels" . | fromYaml)) -}}
{{- $_ := set $pod "affinity" (merge (deepCopy ($pod.affinity | default dict))
  (dict "podAntiAffinity" (dict "preferredDuringSchedulingIgnoredDuringExecution" (list (dict "weight" 100 "podAffinityTerm" $term))))) -}}
{{- $postgres := ternary $root.Values.postgres dict (eq .component "origin") -}}
metadata:
  labels:
    {{- merge (include "lodestar.selectorLabels" . | fromYaml) $pod.labels | toYaml | nindent 4 }}
  annotations:
    {{- merge (dict "lodestar/config-sha256" (include "lodestar.config" $root | sha256sum)) $pod.annotations | toYaml | nindent 4 }}
spec:
  enableServiceLinks: false
  automountServiceAccountToken: {{ hasKey (.spec | default dict) "serviceAccountName" }}
  {{- with .spec }}{{ toYaml . | nindent 2 }}{{ end }}
  {{- range $field := list "securityContext" "nodeSelector" "tolerations" "affinity" "priorityClassName" }}
  {{- with get $pod $field }}{{ dict $field . | toYaml | nindent 2 }}{{ end }}
  {{- end }}
  {{- with $root.Values.image.pullSecrets }}
  imagePullSecrets: {{- toYaml . | nindent 4 }}
  {{- end }}
  topologySpreadConstraints:
    {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - topologyKey: {{ . }}
      maxSkew: 1
      whenUnsatisfiable: {{ $root.Values.whenSpreadUnsatisfiable }}
      labelSelector:
        matchLabels: {{- include "lodestar.selectorLabels" $ | nindent 10 }}
    {{- end }}
  containers:
    - name: {{ .component }}
      image: {{ printf "%s:%s" $root.Values.image.repository (toRawJson $root.Values.image.tag | trimAll "\"") | quote }}
      imagePullPolicy: {{ $root.Values.image.pullPolicy }}
      {{- toYaml .container | nindent 6 }}
      env:
        - name: POD_NAME
          valueFrom: {fieldRef: {fieldPath: metadata.name}}
        {{- if dig "caSecret" "name" "" $postgres }}
        - {name: PGSSLROOTCERT, value: /run/secrets/lodestar/postgres/ca.crt}
        {{- end }}
        {{- with $pod.env }}{{ toYaml . | nindent 8 }}{{ end }}
      resources: {{- toYaml .values.resources | nindent 8 }}
      terminationMessagePolicy: FallbackToLogsOnError
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL]}
      volumeMounts:
        - {name: config, mountPath: /etc/lodestar, readOnly: true}
        - {name: secrets, mountPath: /run/secrets/lodestar, readOnly: true}
        {{- if .hasData }}
        - {name: data, mountPath: /var/lib/lodestar}
        {{- end }}
  volumes:
    - name: config
      configMap: {name: {{ $name }}-config}
    - name: secrets
      projected:
        defaultMode: 288 # 0440
        sources:
          - secret:
              name: {{ $name }}-tls-{{ .role | default "cache" }}
              items:
                - {key: ca.crt, path: operator/ca.crt}
          {{- with .role }}
                - {key: ca.crt, path: {{ . }}/ca.crt}
                - {key: tls.crt, path: {{ . }}/tls.crt}
                - {key: tls.key, path: {{ . }}/tls.key}
          - secret:
              name: {{ $name }}-credentials
              items: [{key: credentials.json, path: {{ . }}/credentials.json}]
          {{- end }}
          {{- range $path, $user := .tokens }}
          - secret:
              name: {{ $name }}-user-{{ $user }}
              items: [{key: token, path: {{ $path }}}]
          {{- end }}
          {{- range $path, $secret := dict "password" $postgres.passwordSecret "ca.crt" $postgres.caSecret }}
          {{- if and $secret $secret.name }}
          - secret:
              name: {{ quote $secret.name }}
              items: [{key: {{ quote $secret.key }}, path: postgres/{{ $path }}}]
          {{- end }}
          {{- end }}
{{- end -}}

{{/* The scheme of every HTTP port. */}}
{{- define "lodestar.scheme" -}}
{{- ternary "HTTPS" "HTTP" (dig "clients" "tls" true .Values.config) -}}
{{- end -}}
