{{- /* On SIGTERM, a cache node or gateway reads its StatefulSet's scale, to tell a scale-down from a restart. */ -}}
{{- range $role := list "cache" "gateway" }}
{{- $metadata := include "lodestar.metadata" (dict "root" $ "name" $role "component" $role) }}
{{- $name := printf "%s-%s" (include "lodestar.name" $) $role }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- $metadata | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- $metadata | nindent 2 }}
rules:
  - apiGroups: [apps]
    resources: [statefulsets/scale]
    resourceNames: [{{ $name }}]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- $metadata | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote $.Release.Namespace }}}
{{- end }}
