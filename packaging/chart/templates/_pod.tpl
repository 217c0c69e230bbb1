{{/* These take the chart's context, with the server as .server. */}}

{{- define "tallylog.arguments" -}}
{{- $s := .server }}
{{- if eq $s.task "found" }}
- setup
- finish
- --dir=/founding
- /settings/draft.toml
{{- range $name, $_ := include "tallylog.files" . | fromYaml }}{{ if hasPrefix "signature-" $name }}
- /settings/{{ $name }}
{{- end }}{{ end }}
{{- else if $s.task }}
[broker, mark-restored, --config=/settings/settings.toml]
{{- else if eq $s.role "gateway" }}
- kafka
- --profile=/settings/settings.toml
- --listen=:7400
- --metrics=0.0.0.0:7450
- {{ print "--advertise=" $s.address | quote }}
- --tls-cert=/tls/tls.crt
- --tls-key=/tls/tls.key
- {{ empty $s.usersSecret | ternary "--tls-client-ca=/tls/clients-ca.crt" "--users=/users/users.toml" }}
{{- else if eq $s.role "archiver" }}
{{- if not (or $s.to ($s.volumes).archive) }}{{ fail (printf "%s needs the value to, or volumes.archive" $s.name) }}{{ end }}
- archive
- run
- --profile=/settings/settings.toml
- {{ print "--to=" ($s.to | default "/archive/tallylog") | quote }}
{{- if $s.to }}
- --s3=/s3/s3.toml
{{- end }}
{{- else }}
[{{ eq $s.role "voter" | ternary "broker" $s.role }}, --config=/settings/settings.toml]
{{- end }}
{{- end }}

{{- /* A command refuses a repeated flag, so each of the server's flags replaces the chart's of that name. */}}
{{- define "tallylog.commandLine" -}}
{{- $given := list }}
{{- range .server.flags }}{{ $given = append $given (splitList "=" (toString .) | first) }}{{ end }}
{{- $own := list }}
{{- range include "tallylog.arguments" . | fromYamlArray }}
{{- if not (and (hasPrefix "--" .) (has (splitList "=" . | first) $given)) }}{{ $own = append $own . }}{{ end }}
{{- end }}
{{- concat $own .server.flags | toJson }}
{{- end }}

{{- /* It takes a container's limit, which also counts the program's code and the kernel's buffers. Go gets nine tenths. */}}
{{- define "tallylog.heapLimit" -}}
{{- $unit := regexFind "[A-Za-z]+$" . }}
{{- $size := get (dict "" 1 "k" 1e3 "M" 1e6 "G" 1e9 "T" 1e12 "Ki" 1024 "Mi" 1048576 "Gi" 1073741824 "Ti" 1099511627776) $unit }}
{{- $bytes := mulf (trimSuffix $unit .) $size 0.9 | int64 }}
{{- if le $bytes 0 }}{{ fail (printf "the memory limit %s must be a size such as 8Gi" .) }}{{ end }}
{{- $bytes }}
{{- end }}

{{- define "tallylog.podSpec" -}}
{{- $s := .server }}
{{- $secrets := dict "identity" $s.secret "tls" $s.tlsSecret "s3" (include "tallylog.s3Secret" .) }}
{{- $scratch := dict }}
{{- if eq $s.task "found" }}{{ $_ := set $scratch "founding" true }}{{ end }}
{{- if and $s.to (not ($s.volumes).cache) }}{{ $_ := set $scratch "cache" true }}{{ end }}
automountServiceAccountToken: false
enableServiceLinks: false
restartPolicy: {{ empty $s.task | ternary "Always" "Never" }}
# A gateway takes up to 30 s to answer what it has read.
terminationGracePeriodSeconds: 60
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{ omit $s.labels "tallylog/server" | toJson }}
containers:
  - name: tallylog
    image: {{ print (required "give the value image.repository" .Values.image.repository) ":" (.Values.image.tag | default .Chart.AppVersion) | quote }}
    args: {{ include "tallylog.commandLine" . }}
    env:
      - {name: XDG_CACHE_HOME, value: /cache}
      {{- with (($s.resources).limits).memory }}
      - {name: GOMEMLIMIT, value: {{ include "tallylog.heapLimit" (toString .) | quote }}}
      {{- end }}
      {{- if $secrets.s3 }}
      - {name: SSL_CERT_FILE, value: /s3/ca.crt}
      {{- end }}
    resources: {{ toJson $s.resources }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    terminationMessagePolicy: FallbackToLogsOnError
    {{- if not (or $s.task (eq $s.role "archiver")) }}
    ports:
      - {name: server, containerPort: 7400}
      - {name: metrics, containerPort: 7450}
    livenessProbe:
      httpGet: {path: /alive, port: metrics}
      timeoutSeconds: 5
      failureThreshold: 6
    readinessProbe:
      httpGet: {path: /ready, port: metrics}
      timeoutSeconds: 5
      periodSeconds: 5
    {{- end }}
    volumeMounts:
      - {name: settings, mountPath: /settings, readOnly: true}
      {{- range $name, $secret := $secrets }}{{ if $secret }}
      - {name: {{ $name }}, mountPath: /{{ $name }}, readOnly: true}
      {{- end }}{{ end }}
      {{- range keys $scratch ($s.volumes | default dict) | sortAlpha }}
      - {name: {{ . }}, mountPath: /{{ . }}}
      {{- end }}
      {{- if $s.usersSecret }}
      - {name: users, mountPath: /users, readOnly: true}
      {{- end }}
      {{- if eq $s.task "found" }}
      - {name: settings, mountPath: /founding/broker.toml, subPath: settings.toml, readOnly: true}
      {{- end }}
volumes:
  - name: settings
    configMap: {name: {{ $s.name }}}
  {{- range $name, $secret := $secrets }}{{ if $secret }}
  - name: {{ $name }}
    secret: {secretName: {{ quote $secret }}, defaultMode: 288} # 0440, or the keys are refused
  {{- end }}{{ end }}
  {{- range $name, $volume := $s.volumes }}
  - name: {{ $name }}
    persistentVolumeClaim: {claimName: {{ $volume.existingClaim | default (print $s.name "-" $name) | quote }}}
  {{- end }}
  {{- range $name, $_ := $scratch }}
  - {name: {{ $name }}, emptyDir: {}}
  {{- end }}
  {{- with $s.usersSecret }}
  - name: users
    projected:
      defaultMode: 288
      sources:
        - secret: {name: {{ quote . }}}
        - configMap: {name: {{ $s.name }}, items: [{key: cluster.toml, path: cluster.toml}]}
  {{- end }}
{{- end }}

{{- define "tallylog.pod" -}}
metadata:
  labels: {{ toJson .server.labels }}
  {{- /* A server reads its settings only when it starts. */}}
  annotations: {{ merge (dict "tallylog/settings" (include "tallylog.files" . | sha256sum)) .server.podAnnotations | toJson }}
spec: {{- mergeOverwrite (include "tallylog.podSpec" . | fromYaml) .server.pod | toYaml | nindent 2 }}
{{- end }}
