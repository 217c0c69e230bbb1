{{- range $role, $entries := dict "voter" .Values.voter "store" .Values.stores "relay" .Values.relays "gateway" .Values.gateways "archiver" .Values.archivers }}
{{- if $entries }}
{{- $onlyStore := and (eq $role "store") (eq (len $entries) 1) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- include "tallylog.labels" $ | nindent 4 }}
spec:
  maxUnavailable: {{ get $.Values.maxUnavailable (ternary "voter" $role $onlyStore) }}
  selector:
    matchLabels: {{- include "tallylog.labels" $ | nindent 6 }}
      app.kubernetes.io/component: {{ $role }}
{{- end }}
{{- end }}
