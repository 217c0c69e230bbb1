{{- range $name, $s := include "tallylog.servers" . | fromJson }}
{{- range $use, $volume := $s.volumes }}
{{- if not $volume.existingClaim }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $name }}-{{ $use }}
  labels: {{- toYaml $s.labels | nindent 4 }}
    {{- if eq $use "state" }}
    {{- /* It shows that the data was restored only if it is not restored too. */}}
    velero.io/exclude-from-backup: "true"
    {{- end }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  accessModes: [ReadWriteOnce]
  {{- with $volume.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests:
      storage: {{ required (printf "%s needs the value volumes.%s.size" $name $use) $volume.size | quote }}
{{- end }}
{{- end }}
{{- end }}
