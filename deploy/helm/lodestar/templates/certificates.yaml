{{- if .Values.certManager.enabled }}
{{- $_ := required "certManager.issuerRef.name is empty, expected the name of an issuer" .Values.certManager.issuerRef.name }}
{{- range $role := list "origin" "log" "admission" "cache" "gateway" }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  {{- include "lodestar.metadata" (dict "root" $ "name" $role "component" $role) | nindent 2 }}
spec:
  secretName: {{ include "lodestar.name" $ }}-tls-{{ $role }}
  issuerRef: {{- toYaml $.Values.certManager.issuerRef | nindent 4 }}
  dnsNames: {{ include "lodestar.dnsNames" (dict "root" $ "role" $role) }}
  duration: {{ mul $.Values.secrets.validityDays 24 }}h
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
{{- end }}
{{- end }}
