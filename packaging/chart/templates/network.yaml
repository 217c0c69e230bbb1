{{- range $name, $s := include "tallylog.servers" . | fromJson }}
{{- if ne $s.role "archiver" }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{ toJson $s.labels }}
  annotations: {{ toJson $s.serviceAnnotations }}
spec:
  selector: {{ toJson $s.labels }}
  {{- /* A server becomes ready only by talking to its peers. */}}
  publishNotReadyAddresses: true
  ports:
    - {name: server, port: {{ $s.address | splitList ":" | last }}, targetPort: server}
  {{- /* Servers tell callers apart by their addresses, which other nodes would hide. */}}
  {{- if has $s.service.type (list "LoadBalancer" "NodePort") }}{{ $_ := merge $s.service (dict "externalTrafficPolicy" "Local") }}{{ end }}
  {{- with $s.service }}{{ toYaml . | nindent 2 }}{{ end }}
{{- end }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-metrics
  labels: {{- include "tallylog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- include "tallylog.labels" . | nindent 4 }}
  publishNotReadyAddresses: true
  ports:
    - {name: metrics, port: 7450, targetPort: metrics}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ quote .Release.Name }}
  labels: {{- include "tallylog.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "tallylog.labels" . | nindent 6 }}
  ingress:
    - ports: [{port: 7400}]
    {{- with .Values.metricsFrom }}
    - ports: [{port: 7450}]
      from: {{ toJson . }}
    {{- end }}
