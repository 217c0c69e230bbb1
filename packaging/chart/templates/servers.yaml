{{- range $name, $s := include "tallylog.servers" . | fromJson }}
{{- $context := dict "Values" $.Values "Chart" $.Chart "server" $s }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{ toJson $s.labels }}
data: {{- include "tallylog.files" $context | nindent 2 }}
---
{{- if $s.task }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-{{ $s.task }}
  labels: {{ toJson $s.labels }}
spec:
  template: {{- include "tallylog.pod" $context | nindent 4 }}
{{- else }}
{{- /* Unlike a Deployment, it never runs two pods under one identity. */}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{ toJson $s.labels }}
spec:
  replicas: 1
  serviceName: {{ $.Release.Name }}-metrics
  {{- /* Otherwise a pod that is not ready could not be given better settings. */}}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ toJson $s.labels }}
  template: {{- include "tallylog.pod" $context | nindent 4 }}
{{- end }}
{{- end }}
